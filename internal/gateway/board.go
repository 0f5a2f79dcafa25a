package gateway

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"mime"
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
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/boardpdf"
)

const (
	boardPDFPath = api.ClassesPath + "/{name}/board.pdf"
	// boardPDFTimeout covers reading and converting the most slides that a class can have.
	boardPDFTimeout = 4 * time.Minute
	// maxHeldSlideCount bounds the converted slides of all exports. The largest board leaves a third of it to others.
	maxHeldSlideCount = class.MaxPageCount * 3 / 2
	// An export reads maxSlideReadCount slides at a time. All exports together convert maxConversionCount, on at most half of the CPUs.
	maxSlideReadCount, maxConversionCount = 8, 2
)

// exportLimits is safe for concurrent use.
type exportLimits struct {
	classes                 *classLimiter
	heldSlides, conversions *semaphore.Weighted
	// notesReads bounds the boards that are being read for students' notes.
	notesReads *semaphore.Weighted
}

func newExportLimits() exportLimits {
	conversions := semaphore.NewWeighted(int64(min(max(runtime.GOMAXPROCS(0)/2, 1), maxConversionCount)))
	return exportLimits{newClassLimiter(1), semaphore.NewWeighted(maxHeldSlideCount), conversions, semaphore.NewWeighted(maxNotesReadCount)}
}

// pdfReply is a reply that is sent as a file to save, not as JSON.
type pdfReply struct {
	fileName string
	data     []byte
}

func (r pdfReply) writeReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", "application/pdf")
	w.Header().Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": r.fileName}))
	// Writing fails only if the client has gone.
	_, _ = w.Write(r.data)
}

func (g *Gateway) getBoardPDF(ctx context.Context, request *http.Request) (any, error) {
	pages := request.URL.Query()["pages"]
	isShownOnly := slices.Equal(pages, []string{"shown"})
	if pages != nil && !isShownOnly && !slices.Equal(pages, []string{"all"}) {
		return nil, newError(http.StatusBadRequest, api.CodeInvalidRequest, `parameter "pages" is %q, expected "all" or "shown"`, pages)
	}
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := g.renderBoard(ctx, record, isShownOnly)
	if err != nil {
		return nil, err
	}
	return newPDFReply(record, data), nil
}

func newPDFReply(record directory.ClassRecord, data []byte) pdfReply {
	date := time.Unix(int64(record.Route.StartUnixSeconds), 0).UTC().Format(time.DateOnly)
	return pdfReply{fileName: record.Name + " " + date + ".pdf", data: data}
}

// renderBoard takes turns with other classes for each slide.
func (g *Gateway) renderBoard(ctx context.Context, record directory.ClassRecord, isShownOnly bool) ([]byte, error) {
	release, err := g.exports.classes.acquireSlot(ctx, record.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	slides, err := runLimited(ctx, g.renderings, 1, func() (map[class.SlideID][]byte, error) {
		return g.listSlides(ctx, record, isShownOnly)
	})
	if err != nil {
		return nil, err
	}
	return runLimited(ctx, g.exports.heldSlides, int64(len(slides)), func() ([]byte, error) {
		if err := g.convertSlides(ctx, record, slides); err != nil {
			return nil, err
		}
		return runLimited(ctx, g.renderings, 1, func() ([]byte, error) { return g.assemblePDF(ctx, record, isShownOnly, slides) })
	})
}

// convertSlides sets each value of slides to the JPEG image of its key.
func (g *Gateway) convertSlides(ctx context.Context, record directory.ClassRecord, slides map[class.SlideID][]byte) error {
	ids, images := slices.Collect(maps.Keys(slides)), make([][]byte, len(slides))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxSlideReadCount)
	for index := range ids {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return newUnavailableError(err)
			}
			file, err := g.readSlide(ctx, record, ids[index])
			if err == nil {
				convertFile := func() ([]byte, error) { return boardpdf.ConvertToJPEG(file) }
				images[index], err = runLimited(ctx, g.exports.conversions, 1, convertFile)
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
	return err
}

// selectPages returns the board and the indexes of the pages to export, in ascending order.
// isShownOnly omits the blank pages, and those that students never saw.
func (g *Gateway) selectPages(ctx context.Context, record directory.ClassRecord, isShownOnly bool) (*class.State, []uint16, error) {
	state, err := g.readBoard(ctx, record)
	if err != nil {
		return nil, nil, err
	}
	var shown board.ShownPages
	if isShownOnly {
		// This read follows the board's, so that a page whose slide is replaced between them is omitted.
		data, err := g.config.Directory.ReadFile(ctx, record.Route, floor.ShownPagesFile)
		if errors.Is(err, floorclient.ErrNoFile) {
			return nil, nil, newError(http.StatusConflict, api.CodeRefused,
				"class %q started under a version that did not record which pages were shown", record.Name)
		} else if err != nil {
			return nil, nil, newUnavailableError(err)
		}
		if err := floor.DecodeBody(data, &shown); err != nil {
			return nil, nil, fmt.Errorf("decode the shown pages of class %d: %w", record.Route.ID, err)
		}
	}
	var pageIndexes []uint16
	for _, page := range state.Board.ListPages() {
		if !isShownOnly || shown.Contains(page, state.Index) && hasContent(&state.Board, page) {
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

// listSlides returns a key for each slide on the exported pages.
func (g *Gateway) listSlides(ctx context.Context, record directory.ClassRecord, isShownOnly bool) (map[class.SlideID][]byte, error) {
	state, pageIndexes, err := g.selectPages(ctx, record, isShownOnly)
	if err != nil {
		return nil, err
	}
	slides := make(map[class.SlideID][]byte)
	for _, page := range pageIndexes {
		if id := state.Board.GetSlide(page).ID; id != 0 {
			slides[id] = nil
		}
	}
	return slides, nil
}

// assemblePDF empties converted, of which the PDF makes copies. The board of a running class can have newer slides.
func (g *Gateway) assemblePDF(
	ctx context.Context, record directory.ClassRecord, isShownOnly bool, converted map[class.SlideID][]byte,
) ([]byte, error) {
	state, pageIndexes, err := g.selectPages(ctx, record, isShownOnly)
	if err != nil {
		return nil, err
	}
	return boardpdf.Render(ConvertRecord(record).GetTitle(), &state.Board, pageIndexes, func(id class.SlideID) ([]byte, error) {
		file, isConverted := converted[id]
		if !isConverted {
			return g.readSlide(ctx, record, id)
		}
		delete(converted, id)
		return file, nil
	})
}
