package reports

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"mime"
	"net/http"
	"os"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// maxPDFCacheSize bytes of disk hold the notes of an evening's classes.
	maxPDFCacheSize = 4 << 30
	// maxPDFMemorySize bounds the PDFs that a gateway with a full disk holds.
	maxPDFMemorySize = 256 << 20
)

// pdfReply is a reply that is sent as a file to save. Slow downloads of many classes would exhaust the memory, so it is a file on disk
// without a name, unless the disk refuses it. Its owner must close it.
type pdfReply struct {
	fileName string
	content  io.ReaderAt
	size     int
	release  func() error
}

func (s *Service) newPDFReply(record directory.ClassRecord, data []byte) (pdfReply, error) {
	date := store.ConvertRecord(record).GetPlannedStart().Format(time.DateOnly)
	reply, size := pdfReply{fileName: record.Name + " " + date + ".pdf", size: len(data)}, int64(len(data))
	switch file, err := writeUnnamedFile(cmp.Or(s.spoolDirectory, os.TempDir()), data); {
	case err == nil:
		reply.content, reply.release = file, file.Close
	case s.exports.pdfMemory.TryAcquire(size):
		reply.content, reply.release = bytes.NewReader(data), func() error {
			s.exports.pdfMemory.Release(size)
			return nil
		}
	default:
		return pdfReply{}, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"the gateway's disk cannot store a PDF of %d bytes; repeat the request", size)
	}
	return reply, nil
}

func writeUnnamedFile(directoryPath string, data []byte) (*os.File, error) {
	// Any failure recurs at the creation of the file.
	_ = os.MkdirAll(directoryPath, 0o750)
	file, err := os.CreateTemp(directoryPath, "pdf-")
	if err != nil {
		return nil, err
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// WriteReply implements httpapi.FileWriter.
func (r pdfReply) WriteReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/pdf")
	w.Header().Set("Content-Length", strconv.Itoa(r.size))
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": r.fileName}))
	// After a failure, the client misses a part of Content-Length.
	_, _ = io.Copy(w, io.NewSectionReader(r.content, 0, int64(r.size)))
}

// Close implements io.Closer.
func (r pdfReply) Close() error { return r.release() }
