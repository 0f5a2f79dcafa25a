package reports

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/boardpdf"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/readcache"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// BoardPDFTimeout covers reading and converting the most slides that a class can have.
	BoardPDFTimeout = 4 * time.Minute
	// maxHeldSlideCount bounds the converted slides of all exports. The largest board leaves a third of it to others.
	maxHeldSlideCount = class.MaxPageCount * 3 / 2
	// maxHeldBoardCount exports hold their compressed strokes while they wait for slides. A full board has 75 MB.
	maxHeldBoardCount = 6
	// An export reads maxSlideReadCount slides at a time. All exports together convert maxConversionCount, on at most half of the CPUs.
	maxSlideReadCount, maxConversionCount = 8, 4
)

// pageSelection says which pages an export has.
type pageSelection string

const (
	allPages pageSelection = "all"
	// shownPages omits the blank pages, and those that students never saw.
	shownPages pageSelection = "shown"
	// preparedPages are those of floor.PreparedBoardFile.
	preparedPages pageSelection = "prepared"
)

// exportLimits is safe for concurrent use.
type exportLimits struct {
	classes                             *httpapi.ClassLimiter
	heldBoards, heldSlides, conversions *semaphore.Weighted
	// pdfMemory counts the bytes of the PDFs that the disk has refused.
	pdfMemory *semaphore.Weighted
}

func newExportLimits() exportLimits {
	conversions := semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxConversionCount)))
	return exportLimits{
		classes: httpapi.NewClassLimiter(1), conversions: conversions,
		heldBoards: semaphore.NewWeighted(maxHeldBoardCount), heldSlides: semaphore.NewWeighted(maxHeldSlideCount),
		pdfMemory: semaphore.NewWeighted(maxPDFMemorySize),
	}
}

// GetBoardPDF renders the pages that the parameter "pages" selects.
func (s *Service) GetBoardPDF(ctx context.Context, request *http.Request) (any, error) {
	selection := allPages
	if query := request.URL.Query(); query.Has("pages") {
		selection = pageSelection(query.Get("pages"))
	}
	if !slices.Contains([]pageSelection{allPages, shownPages, preparedPages}, selection) {
		return nil, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`parameter "pages" is %q, expected "all", "shown" or "prepared"`, selection)
	}
	record, err := s.store.FindReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := s.renderBoard(ctx, record, selection)
	if err != nil {
		return nil, err
	}
	reply, err := s.newPDFReply(record, data)
	if err == nil {
		context.AfterFunc(request.Context(), func() { readcache.CloseValue(reply) })
	}
	return reply, err
}

// renderBoard takes turns with other classes for each slide.
func (s *Service) renderBoard(ctx context.Context, record directory.ClassRecord, selection pageSelection) ([]byte, error) {
	release, err := s.exports.classes.AcquireSlot(ctx, record.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	return httpapi.RunLimited(ctx, s.exports.heldBoards, 1, func() ([]byte, error) {
		document, encoding, err := s.startDocument(ctx, record, selection)
		if err != nil {
			return nil, err
		}
		ids := document.ListSlides()
		return httpapi.RunLimited(ctx, s.exports.heldSlides, int64(len(ids)), func() ([]byte, error) {
			slides, err := s.convertSlides(ctx, record, ids)
			if err = cmp.Or(err, encoding.Wait()); err != nil {
				return nil, err
			}
			title := store.ConvertRecord(record).GetTitle()
			return httpapi.RunLimited(ctx, s.renderings, 1, func() ([]byte, error) { return document.Render(title, slides) })
		})
	})
}

// startDocument reads the board, and starts the encoding of its strokes. It holds g.renderings until that has ended.
func (s *Service) startDocument(
	ctx context.Context, record directory.ClassRecord, selection pageSelection,
) (document *boardpdf.Document, encoding *errgroup.Group, err error) {
	if s.renderings.Acquire(ctx, 1) != nil {
		return nil, nil, httpapi.ErrBusy
	}
	state, pageIndexes, err := s.selectPages(ctx, record, selection)
	if err != nil {
		s.renderings.Release(1)
		return nil, nil, err
	}
	document, encoding = boardpdf.NewDocument(&state.Board, pageIndexes), &errgroup.Group{}
	encoding.Go(func() error {
		defer s.renderings.Release(1)
		return document.EncodeStrokes()
	})
	return document, encoding, nil
}

func (s *Service) convertSlides(
	ctx context.Context, record directory.ClassRecord, ids []class.SlideID,
) (map[class.SlideID]boardpdf.Slide, error) {
	slides, images := map[class.SlideID]boardpdf.Slide{}, make([]boardpdf.Slide, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSlideReadCount)
	for index := range ids {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return httpapi.NewUnavailableError(err)
			}
			file, err := s.store.ReadSlide(ctx, record, ids[index])
			if err == nil {
				convertFile := func() (boardpdf.Slide, error) { return boardpdf.ConvertSlide(file) }
				images[index], err = httpapi.RunLimited(ctx, s.exports.conversions, 1, convertFile)
			}
			if err != nil {
				return fmt.Errorf("slide %d: %w", ids[index], err)
			}
			return nil
		})
	}
	err := group.Wait()
	for index, id := range ids {
		slides[id] = images[index]
	}
	return slides, err
}

// selectPages returns the board and the indexes of the pages to export, in ascending order.
// If students saw one of shownPages with another slide, its slide gets the ID 0 and keeps its size, so that the strokes keep their shape.
func (s *Service) selectPages(ctx context.Context, record directory.ClassRecord, selection pageSelection) (*class.State, []uint16, error) {
	file, description, isShownOnly := floor.BoardFile, "the board", selection == shownPages
	if selection == preparedPages {
		file, description = floor.PreparedBoardFile, "the writing from before the start"
	}
	state, err := s.store.ReadState(ctx, record, file, description)
	if err != nil {
		return nil, nil, err
	}
	var shown board.ShownPages
	if isShownOnly {
		if shown, err = s.store.ReadShownPages(ctx, record); err != nil {
			return nil, nil, err
		}
	}
	var pageIndexes []uint16
	for _, page := range state.Board.ListPages() {
		isShown := shown.Contains(page, state.Index)
		if slide := state.Board.GetSlide(page); !isShown && shown.HasBeenCurrent(page) {
			slide.ID, isShown = 0, true
			state.Board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: page, Slide: slide})
		}
		if !isShownOnly || isShown && hasContent(&state.Board, page) {
			pageIndexes = append(pageIndexes, page)
		}
	}
	return state, pageIndexes, nil
}

// hasContent reports whether the page has a slide or a stroke.
func hasContent(board *class.Board, pageIndex uint16) bool {
	for range board.GetStrokes(pageIndex) {
		return true
	}
	return board.GetSlide(pageIndex).ID != 0
}
