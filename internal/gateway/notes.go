package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/png"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
)

// The notes are what a student can read of a class's board: the pages that were shown.
const (
	notesPath      = classPath + "/notes"
	notesPagePath  = notesPath + "/{page}"
	notesSlidePath = notesPagePath + "/slides/{slide}"
	notesPDFPath   = notesPath + ".pdf"

	// changingNotesLifetime bounds the age of a running class's notes, and the delay of a ban or a deletion.
	changingNotesLifetime = 2 * time.Second
	// finalNotesLifetime applies to what no longer changes.
	finalNotesLifetime = 10 * time.Minute
	maxNotesCacheSize  = 256 << 20
	maxNotesReadCount  = 4
	// notesTimeout bounds a request. The read of a board that it has started goes on for boardReadTimeout, and serves its repetition.
	notesTimeout, boardReadTimeout = 30 * time.Second, 2 * time.Minute
)

// classNotes is a class's state at one time. Requests share it, and must not modify it.
type classNotes struct {
	record directory.ClassRecord
	state  *class.State
	// pageIndexes holds the shown pages with content, in the board's order.
	pageIndexes []uint16
}

// getCacheKey includes the log epoch of the class's shard, because a restore can take the class back to an earlier state.
func (g *Gateway) getCacheKey(record directory.ClassRecord, parts ...any) string {
	epoch, _ := g.getLogEpoch(record.Route.Shard)
	return fmt.Sprint(record.Route.ID, record.Route.StartUnixSeconds, epoch, parts)
}

// loadAuditCount returns the version of the files of an ended class, which each erasure raises.
func (g *Gateway) loadAuditCount(ctx context.Context, notes *classNotes) (uint32, error) {
	if !notes.state.Ended {
		return 0, nil
	}
	return loadCached(ctx, g.notes, g.getCacheKey(notes.record, "audit", g.recordChangeCount.Load()), directoryTimeout,
		func(ctx context.Context) (readResult[uint32], error) {
			report, err := g.config.Directory.ReadLifecycle(ctx, notes.record.Route)
			if err != nil {
				err = newUnavailableError(err)
			}
			return readResult[uint32]{value: report.AuditCount, lifetime: changingNotesLifetime}, err
		})
}

// loadClassRecord is findReportedClass for requests that a whole audience makes.
func (g *Gateway) loadClassRecord(ctx context.Context, request *http.Request) (directory.ClassRecord, error) {
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err != nil {
		return directory.ClassRecord{}, err
	}
	return g.loadRecord(ctx, request.PathValue("name"), class.ID(id))
}

// loadRecord is lookUpRecord for requests that a whole audience makes.
func (g *Gateway) loadRecord(ctx context.Context, name string, id class.ID) (directory.ClassRecord, error) {
	key := fmt.Sprint("class/", g.recordChangeCount.Load(), id, "/", name)
	return loadCached(ctx, g.notes, key, directoryTimeout,
		func(ctx context.Context) (readResult[directory.ClassRecord], error) {
			record, err := g.lookUpRecord(ctx, name, id)
			return readResult[directory.ClassRecord]{value: record, lifetime: changingNotesLifetime}, err
		})
}

// waitForRecordExpiry outlasts the records and the changing notes that are cached now.
func waitForRecordExpiry() { time.Sleep(changingNotesLifetime + changingNotesLifetime/10) }

// loadNotes returns the notes of the class that request names, unless the request is from a student whom that class has banned.
func (g *Gateway) loadNotes(ctx context.Context, request *http.Request) (*classNotes, error) {
	record, err := g.loadClassRecord(ctx, request)
	if err != nil {
		return nil, err
	} else if record.IsDeleted {
		return nil, newError(http.StatusNotFound, api.CodeNotFound, "class %q with ID %d has been deleted", record.Name, record.Route.ID)
	}
	notes, err := loadCached(ctx, g.notes, g.getCacheKey(record, "board"), boardReadTimeout,
		func(ctx context.Context) (readResult[*classNotes], error) { return g.readNotes(ctx, record) })
	if actor := GetActor(ctx); err == nil && actor.Role == string(auth.RoleStudent) && notes.state.Exclusions[actor.User].IsBan {
		return nil, newError(http.StatusForbidden, api.CodeForbidden, "student %q is banned from class %q", actor.User, record.Name)
	}
	return notes, err
}

func (g *Gateway) readNotes(ctx context.Context, record directory.ClassRecord) (readResult[*classNotes], error) {
	return runLimited(ctx, g.exports.notesReads, 1, func() (result readResult[*classNotes], err error) {
		state, pageIndexes, err := g.selectPages(ctx, record, shownPages)
		if err != nil {
			return result, err
		}
		result = readResult[*classNotes]{&classNotes{record, state, pageIndexes}, state.Board.GetSize(), changingNotesLifetime}
		if state.Ended {
			result.lifetime = finalNotesLifetime
		}
		return result, nil
	})
}

// loadFinalNotes is loadNotes for a class that has ended. A student can learn of the end before the cache does, so it looks twice.
func (g *Gateway) loadFinalNotes(ctx context.Context, request *http.Request) (*classNotes, error) {
	notes, err := g.loadNotes(ctx, request)
	if err == nil && !notes.state.Ended {
		waitForRecordExpiry()
		notes, err = g.loadNotes(ctx, request)
	}
	if err == nil && !notes.state.Ended {
		return nil, newError(http.StatusConflict, api.CodeRefused,
			"class %q is running; repeat the request after its end", notes.record.Name)
	}
	return notes, err
}

// loadNotesPage is loadNotes that also returns the index of the shown page that request names.
func (g *Gateway) loadNotesPage(ctx context.Context, request *http.Request) (*classNotes, uint16, error) {
	notes, err := g.loadNotes(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	page, err := strconv.ParseUint(request.PathValue("page"), 10, 16)
	if err != nil || !slices.Contains(notes.pageIndexes, uint16(page)) {
		return nil, 0, newError(http.StatusNotFound, api.CodeNotFound, "the notes have no page %q", request.PathValue("page"))
	}
	return notes, uint16(page), nil
}

func (g *Gateway) listNotes(ctx context.Context, request *http.Request) (any, error) {
	notes, err := g.loadNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	reply := api.Notes{Pages: []api.NotesEntry{}}
	for position, page := range notes.state.Board.ListPages() {
		if listedCount := len(reply.Pages); listedCount < len(notes.pageIndexes) && notes.pageIndexes[listedCount] == page {
			reply.Pages = append(reply.Pages, api.NotesEntry{Page: page, Number: position + 1})
		}
	}
	return reply, nil
}

// encodedReply is a reply whose bytes many requests share.
type encodedReply struct {
	contentType  string
	isCompressed bool
	data         []byte
}

func (r encodedReply) writeReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", r.contentType)
	w.Header().Add("Vary", "Accept-Encoding")
	if r.isCompressed {
		w.Header().Set("Content-Encoding", "gzip")
	}
	// Writing fails only if the client has gone.
	_, _ = w.Write(r.data)
}

func (g *Gateway) getNotesPage(ctx context.Context, request *http.Request) (any, error) {
	notes, page, err := g.loadNotesPage(ctx, request)
	if err != nil {
		return nil, err
	}
	acceptsGzip := strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")
	return loadCached(ctx, g.notes, g.getCacheKey(notes.record, "page", notes.state.Index, page, acceptsGzip), notesTimeout,
		func(context.Context) (readResult[encodedReply], error) {
			data, err := encodeJSON(convertPage(&notes.state.Board, page), acceptsGzip)
			return readResult[encodedReply]{encodedReply{"application/json", acceptsGzip, data}, len(data), changingNotesLifetime}, err
		})
}

func encodeJSON(value any, isCompressed bool) ([]byte, error) {
	if !isCompressed {
		return json.Marshal(value)
	}
	var data bytes.Buffer
	compressor := gzip.NewWriter(&data)
	err := errors.Join(json.NewEncoder(compressor).Encode(value), compressor.Close())
	return data.Bytes(), err
}

func convertPage(board *class.Board, pageIndex uint16) api.NotesPage {
	page := api.NotesPage{Strokes: []api.NotesStroke{}, HasGrid: board.HasGrid(pageIndex)}
	if slide := board.GetSlide(pageIndex); slide.Height != 0 {
		page.Slide = &api.NotesSlide{ID: uint16(slide.ID), Width: slide.Width, Height: slide.Height}
	}
	for stroke := range board.GetStrokes(pageIndex) {
		converted := api.NotesStroke{ID: strconv.FormatUint(stroke.ID, 10), Color: stroke.Color, Width: stroke.Width}
		converted.IsHighlight, converted.Points = stroke.IsHighlight, make([][3]uint16, len(stroke.Points))
		for index, point := range stroke.Points {
			converted.Points[index] = [3]uint16{point.X, point.Y, uint16(point.Pressure)}
		}
		page.Strokes = append(page.Strokes, converted)
	}
	return page
}

// encodeWhiteSlide returns the image that stands for a slide which students have not been shown.
func encodeWhiteSlide() (encodedReply, error) {
	var data bytes.Buffer
	err := png.Encode(&data, image.NewPaletted(image.Rect(0, 0, 1, 1), color.Palette{color.White}))
	return encodedReply{contentType: "image/png", data: data.Bytes()}, err
}

func (g *Gateway) getNotesSlide(ctx context.Context, request *http.Request) (any, error) {
	notes, page, err := g.loadNotesPage(ctx, request)
	if err != nil {
		return nil, err
	}
	slide := notes.state.Board.GetSlide(page)
	id := slide.ID
	if slide.Height == 0 || strconv.Itoa(int(id)) != request.PathValue("slide") {
		return nil, newError(http.StatusNotFound, api.CodeNotFound, "page %d has no slide %q", page, request.PathValue("slide"))
	} else if id == 0 {
		return encodeWhiteSlide()
	}
	return loadCached(ctx, g.notes, g.getCacheKey(notes.record, "slide", id), notesTimeout,
		func(ctx context.Context) (readResult[encodedReply], error) {
			file, err := g.readSlide(ctx, notes.record, id)
			reply := encodedReply{contentType: http.DetectContentType(file), data: file}
			return readResult[encodedReply]{reply, len(file), finalNotesLifetime}, err
		})
}

func (g *Gateway) getNotesPDF(ctx context.Context, request *http.Request) (any, error) {
	notes, err := g.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	return loadCached(ctx, g.pdfs, g.getCacheKey(notes.record, "pdf"), boardPDFTimeout,
		func(ctx context.Context) (readResult[pdfReply], error) {
			data, err := g.renderBoard(ctx, notes.record, shownPages)
			var reply pdfReply
			if err == nil {
				reply, err = g.newPDFReply(notes.record, data)
			}
			return readResult[pdfReply]{reply, len(data), finalNotesLifetime}, err
		})
}
