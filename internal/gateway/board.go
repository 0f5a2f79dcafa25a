package gateway

import (
	"context"
	"fmt"
	"mime"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/boardpdf"
)

const (
	boardPDFPath = api.ClassesPath + "/{name}/board.pdf"
	// boardPDFTimeout covers reading and converting the most slides that a class can have.
	boardPDFTimeout = 4 * time.Minute
	// maxHeldSlideCount bounds the converted slides of all exports. The largest board leaves a third of it to others.
	maxHeldSlideCount = class.MaxPageCount * 3 / 2
)

// exportLimits is safe for concurrent use.
type exportLimits struct {
	classes                 *classLimiter
	heldSlides, conversions *semaphore.Weighted
}

func newExportLimits() exportLimits {
	return exportLimits{newClassLimiter(1), semaphore.NewWeighted(maxHeldSlideCount), semaphore.NewWeighted(1)}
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
	record, err := g.findReportedClass(ctx, request)
	if err != nil {
		return nil, err
	}
	data, err := g.renderBoard(ctx, record)
	if err != nil {
		return nil, err
	}
	date := time.Unix(int64(record.Route.StartUnixSeconds), 0).UTC().Format(time.DateOnly)
	return pdfReply{fileName: record.Name + " " + date + ".pdf", data: data}, nil
}

// renderBoard takes turns with other classes for each slide, because converting the slides is nearly all of the work.
func (g *Gateway) renderBoard(ctx context.Context, record floor.ClassRecord) ([]byte, error) {
	release, err := g.exports.classes.acquireSlot(ctx, record.Name)
	if err != nil {
		return nil, err
	}
	defer release()
	slides, err := runLimited(ctx, g.renderings, 1, func() (map[class.SlideID][]byte, error) { return g.listSlides(ctx, record) })
	if err != nil {
		return nil, err
	}
	return runLimited(ctx, g.exports.heldSlides, int64(len(slides)), func() ([]byte, error) {
		for id := range slides {
			file, err := g.readSlide(ctx, record, id)
			if err == nil {
				slides[id], err = runLimited(ctx, g.exports.conversions, 1, func() ([]byte, error) { return boardpdf.ConvertToJPEG(file) })
			}
			if err != nil {
				return nil, fmt.Errorf("slide %d: %w", id, err)
			}
		}
		return runLimited(ctx, g.renderings, 1, func() ([]byte, error) { return g.assemblePDF(ctx, record, slides) })
	})
}

// listSlides returns a key for each slide on the board.
func (g *Gateway) listSlides(ctx context.Context, record floor.ClassRecord) (map[class.SlideID][]byte, error) {
	state, err := g.readBoard(ctx, record)
	if err != nil {
		return nil, err
	}
	slides := make(map[class.SlideID][]byte)
	for page := range uint16(state.Board.GetPageCount()) {
		if id := state.Board.GetSlide(page).ID; id != 0 && !state.Board.IsPageDeleted(page) {
			slides[id] = nil
		}
	}
	return slides, nil
}

// assemblePDF empties converted, of which the PDF makes copies. The board of a running class can have newer slides.
func (g *Gateway) assemblePDF(ctx context.Context, record floor.ClassRecord, converted map[class.SlideID][]byte) ([]byte, error) {
	state, err := g.readBoard(ctx, record)
	if err != nil {
		return nil, err
	}
	return boardpdf.Render(ConvertRecord(record).GetTitle(), &state.Board, func(id class.SlideID) ([]byte, error) {
		file, isConverted := converted[id]
		if !isConverted {
			return g.readSlide(ctx, record, id)
		}
		delete(converted, id)
		return file, nil
	})
}
