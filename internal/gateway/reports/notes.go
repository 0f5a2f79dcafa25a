package reports

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"image"
	"image/color"
	"image/png"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

// The notes are what a student can read of a class's board: the pages that were shown.
const ()

// classNotes is a class's state at one time. Requests share it, and must not modify it.
type classNotes struct {
	record directory.ClassRecord
	state  *class.State
	// pageIndexes holds the shown pages with content, in the board's order.
	pageIndexes []uint16
}

// loadAuditCount returns the version of the files of an ended class, which each erasure raises.
func (s *Service) loadAuditCount(ctx context.Context, notes *classNotes) (uint32, error) {
	if !notes.state.Ended {
		return 0, nil
	}
	return readcache.Load(ctx, s.store.Reads, s.store.GetCacheKey(notes.record, "audit", s.store.GetRecordVersion()),
		httpapi.DirectoryTimeout,
		func(ctx context.Context) (readcache.Result[uint32], error) {
			report, err := s.store.Directory.ReadLifecycle(ctx, notes.record.Route)
			if err != nil {
				err = httpapi.NewUnavailableError(err)
			}
			return readcache.Result[uint32]{Value: report.AuditCount, Lifetime: store.ChangingNotesLifetime}, err
		})
}

// loadNotes returns the notes of the class that request names, unless the request is from a student whom that class has banned.
func (s *Service) loadNotes(ctx context.Context, request *http.Request) (*classNotes, error) {
	record, err := s.store.LoadClassRecord(ctx, request)
	if err != nil {
		return nil, err
	} else if record.IsDeleted {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound,
			"class %q with ID %d has been deleted", record.Name, record.Route.ID)
	}
	if err := s.store.CheckCourseBan(new(httpapi.GetClaims(ctx)), record.Schedule.Course); err != nil {
		return nil, err
	}
	notes, err := readcache.Load(ctx, s.store.Reads, s.store.GetCacheKey(record, "board"), store.BoardReadTimeout,
		func(ctx context.Context) (readcache.Result[*classNotes], error) { return s.readNotes(ctx, record) })
	if actor := httpapi.GetActor(ctx); err == nil && actor.Role == string(auth.RoleStudent) && notes.state.Exclusions[actor.User].IsBan {
		return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "student %q is banned from class %q", actor.User, record.Name)
	}
	return notes, err
}

func (s *Service) readNotes(ctx context.Context, record directory.ClassRecord) (readcache.Result[*classNotes], error) {
	return httpapi.RunLimited(ctx, s.store.BoardReads, 1, func() (result readcache.Result[*classNotes], err error) {
		state, pageIndexes, err := s.selectPages(ctx, record, shownPages)
		if err != nil {
			return result, err
		}
		result = readcache.Result[*classNotes]{Value: &classNotes{record, state, pageIndexes}, Size: state.Board.GetSize(),
			Lifetime: store.ChangingNotesLifetime}
		if state.Ended {
			result.Lifetime = store.FinalNotesLifetime
		}
		return result, nil
	})
}

// loadFinalNotes is loadNotes for a class that has ended. A student can learn of the end before the cache does, so it looks twice.
func (s *Service) loadFinalNotes(ctx context.Context, request *http.Request) (*classNotes, error) {
	notes, err := s.loadNotes(ctx, request)
	if err == nil && !notes.state.Ended {
		store.WaitForRecordExpiry()
		notes, err = s.loadNotes(ctx, request)
	}
	if err == nil && !notes.state.Ended {
		return nil, httpapi.NewError(http.StatusConflict, api.CodeRefused,
			"class %q is running; repeat the request after its end", notes.record.Name)
	}
	return notes, err
}

// loadNotesPage is loadNotes that also returns the index of the shown page that request names.
func (s *Service) loadNotesPage(ctx context.Context, request *http.Request) (*classNotes, uint16, error) {
	notes, err := s.loadNotes(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	page, err := strconv.ParseUint(request.PathValue("page"), 10, 16)
	if err != nil || !slices.Contains(notes.pageIndexes, uint16(page)) {
		return nil, 0, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "the notes have no page %q", request.PathValue("page"))
	}
	return notes, uint16(page), nil
}

// ListNotes lists the pages that a student can read.
func (s *Service) ListNotes(ctx context.Context, request *http.Request) (any, error) {
	notes, err := s.loadNotes(ctx, request)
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

// GetNotesPage returns the strokes and the slide's size of one shown page.
func (s *Service) GetNotesPage(ctx context.Context, request *http.Request) (any, error) {
	notes, page, err := s.loadNotesPage(ctx, request)
	if err != nil {
		return nil, err
	}
	acceptsGzip := strings.Contains(request.Header.Get("Accept-Encoding"), "gzip")
	return readcache.Load(ctx, s.store.Reads, s.store.GetCacheKey(notes.record, "page", notes.state.Index, page, acceptsGzip),
		store.NotesTimeout,
		func(context.Context) (readcache.Result[httpapi.EncodedReply], error) {
			data, err := encodeJSON(convertPage(&notes.state.Board, page), acceptsGzip)
			return readcache.Result[httpapi.EncodedReply]{Value: httpapi.EncodedReply{ContentType: "application/json",
				IsCompressed: acceptsGzip, Data: data}, Size: len(data), Lifetime: store.ChangingNotesLifetime}, err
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
func encodeWhiteSlide() (httpapi.EncodedReply, error) {
	var data bytes.Buffer
	err := png.Encode(&data, image.NewPaletted(image.Rect(0, 0, 1, 1), color.Palette{color.White}))
	return httpapi.EncodedReply{ContentType: "image/png", Data: data.Bytes()}, err
}

// GetNotesSlide returns the image of one shown page.
func (s *Service) GetNotesSlide(ctx context.Context, request *http.Request) (any, error) {
	notes, page, err := s.loadNotesPage(ctx, request)
	if err != nil {
		return nil, err
	}
	slide := notes.state.Board.GetSlide(page)
	id := slide.ID
	if slide.Height == 0 || strconv.Itoa(int(id)) != request.PathValue("slide") {
		return nil, httpapi.NewError(http.StatusNotFound, api.CodeNotFound, "page %d has no slide %q", page, request.PathValue("slide"))
	} else if id == 0 {
		return encodeWhiteSlide()
	}
	return readcache.Load(ctx, s.store.Reads, s.store.GetCacheKey(notes.record, "slide", id), store.NotesTimeout,
		func(ctx context.Context) (readcache.Result[httpapi.EncodedReply], error) {
			file, err := s.store.ReadSlide(ctx, notes.record, id)
			reply := httpapi.EncodedReply{ContentType: http.DetectContentType(file), Data: file}
			return readcache.Result[httpapi.EncodedReply]{Value: reply, Size: len(file), Lifetime: store.FinalNotesLifetime}, err
		})
}

// GetNotesPDF returns the shown pages of an ended class as one file, which all its students share.
func (s *Service) GetNotesPDF(ctx context.Context, request *http.Request) (any, error) {
	notes, err := s.loadFinalNotes(ctx, request)
	if err != nil {
		return nil, err
	}
	return readcache.Load(ctx, s.pdfs, s.store.GetCacheKey(notes.record, "pdf"), BoardPDFTimeout,
		func(ctx context.Context) (readcache.Result[pdfReply], error) {
			data, err := s.renderBoard(ctx, notes.record, shownPages)
			var reply pdfReply
			if err == nil {
				reply, err = s.newPDFReply(notes.record, data)
			}
			return readcache.Result[pdfReply]{Value: reply, Size: len(data), Lifetime: store.FinalNotesLifetime}, err
		})
}
