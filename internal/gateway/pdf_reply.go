package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"strconv"
	"time"

	"zuhra.academy/classroom/internal/floor/directory"
)

// maxPDFCacheSize bytes of disk hold the notes of an evening's classes.
const maxPDFCacheSize = 4 << 30

// pdfReply is a reply that is sent as a file to save. Slow downloads of many classes would exhaust the memory, so it is a file on disk
// without a name. Its owner must close it.
type pdfReply struct {
	fileName string
	file     *os.File
	size     int
}

func (g *Gateway) newPDFReply(record directory.ClassRecord, data []byte) (pdfReply, error) {
	path := cmp.Or(g.config.SpoolDirectory, os.TempDir())
	// Any failure recurs at the creation of the file.
	_ = os.MkdirAll(path, 0o750)
	file, err := os.CreateTemp(path, "pdf-")
	if err != nil {
		return pdfReply{}, fmt.Errorf("store the PDF: %w", err)
	}
	if err = os.Remove(file.Name()); err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		return pdfReply{}, fmt.Errorf("store the PDF: %w", errors.Join(err, file.Close()))
	}
	date := ConvertRecord(record).GetPlannedStart().Format(time.DateOnly)
	return pdfReply{fileName: record.Name + " " + date + ".pdf", file: file, size: len(data)}, nil
}

func (r pdfReply) writeReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/pdf")
	w.Header().Set("Content-Length", strconv.Itoa(r.size))
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": r.fileName}))
	// After a failure, the client misses a part of Content-Length.
	_, _ = io.Copy(w, io.NewSectionReader(r.file, 0, int64(r.size)))
}

// Close implements io.Closer.
func (r pdfReply) Close() error { return r.file.Close() }
