package gateway

import (
	"context"
	"mime"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/boardpdf"
)

const (
	boardPDFPath = api.ClassesPath + "/{name}/board.pdf"
	// boardPDFTimeout covers reading and converting the most slides that a class can have.
	boardPDFTimeout = 4 * time.Minute
)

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
	data, err := runLimited(ctx, g.renderings, 1, func() ([]byte, error) {
		state, err := g.readBoard(ctx, record)
		if err != nil {
			return nil, err
		}
		readSlide := func(id class.SlideID) ([]byte, error) { return g.readSlide(ctx, record, id) }
		return boardpdf.Render(ConvertRecord(record).GetTitle(), &state.Board, readSlide)
	})
	if err != nil {
		return nil, err
	}
	date := time.Unix(int64(record.Route.StartUnixSeconds), 0).UTC().Format(time.DateOnly)
	return pdfReply{fileName: record.Name + " " + date + ".pdf", data: data}, nil
}
