// Package boardpdf renders a class's board as a PDF: each page's slide, and its strokes as vector paths.
package boardpdf

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"

	"codeberg.org/go-pdf/fpdf"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"

	"zuhra.academy/classroom/internal/class"
)

const (
	// pageLength is the longer side of every page in points, as on A4.
	pageLength  = 842
	blankAspect = 16.0 / 9
	// maxEncoderCount pages have their strokes encoded at a time, on at most half of the CPUs.
	maxEncoderCount = 8
)

// Document is a PDF in preparation. Its slides can be converted while EncodeStrokes runs.
type Document struct {
	pages []page
}

type page struct {
	slide   class.Slide
	hasGrid bool
	// EncodeStrokes replaces strokes with form, which is a result of encodeForm.
	strokes []*class.Stroke
	form    []byte
}

// NewDocument returns the pages of board with pageIndexes.
func NewDocument(board *class.Board, pageIndexes []uint16) *Document {
	d := &Document{}
	for _, index := range pageIndexes {
		strokes := slices.Collect(board.GetStrokes(index))
		d.pages = append(d.pages, page{slide: board.GetSlide(index), hasGrid: board.HasGrid(index), strokes: strokes})
	}
	return d
}

// ListSlides returns each slide of d once.
func (d *Document) ListSlides() (ids []class.SlideID) {
	for index := range d.pages {
		if id := d.pages[index].slide.ID; id != 0 && !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// EncodeStrokes must precede Render. Afterward d no longer refers to the board.
func (d *Document) EncodeStrokes() error {
	var encoders errgroup.Group
	encoders.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxEncoderCount))
	for index := range d.pages {
		if p := &d.pages[index]; len(p.strokes) > 0 {
			encoders.Go(func() (err error) {
				p.form, err = encodeForm(p.strokes, getPageSize(p.slide))
				p.strokes = nil
				return err
			})
		}
	}
	return encoders.Wait()
}

// Render returns the PDF. slides has a result of ConvertSlide for each of ListSlides. Render empties it, because the PDF makes copies.
func (d *Document) Render(title string, slides map[class.SlideID]Slide) ([]byte, error) {
	document := fpdf.New("P", "pt", "A4", "")
	// fpdf's own conversion garbles the characters above U+FFFF.
	encodedTitle, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(title)
	if err != nil {
		return nil, err
	}
	document.SetTitle(encodedTitle, false)
	for _, id := range d.ListSlides() {
		options := fpdf.ImageOptions{ImageType: slides[id].format}
		document.RegisterImageOptionsReader(fmt.Sprint(id), options, bytes.NewReader(slides[id].file))
		delete(slides, id)
	}
	for index, p := range d.pages {
		size := getPageSize(p.slide)
		document.AddPageFormat("P", size)
		if p.slide.ID != 0 {
			document.ImageOptions(fmt.Sprint(p.slide.ID), 0, 0, size.Wd, size.Ht, false, fpdf.ImageOptions{}, 0, "")
		}
		if p.hasGrid {
			drawGrid(document, size)
		}
		if name := fmt.Sprint("/Strokes", index); p.form != nil {
			document.ImportObjects(map[string][]byte{name: p.form})
			document.ImportTemplates(map[string]string{name: name})
			document.RawWriteStr(name + " Do")
		}
	}
	var file bytes.Buffer
	err = document.Output(&file)
	return file.Bytes(), err
}

func getPageSize(slide class.Slide) fpdf.SizeType {
	aspect := blankAspect
	if slide.Height != 0 {
		aspect = float64(slide.Width) / float64(slide.Height)
	}
	return fpdf.SizeType{Wd: pageLength * min(aspect, 1), Ht: pageLength / max(aspect, 1)}
}

func drawGrid(document *fpdf.Fpdf, size fpdf.SizeType) {
	spacing := class.GridSpacing * size.Wd / class.PageWidth
	document.SetDrawColor(class.GridColor>>16, class.GridColor>>8&0xFF, class.GridColor&0xFF)
	document.SetLineWidth(class.GridLineWidth * size.Wd / class.PageWidth)
	for offset := spacing; offset < pageLength; offset += spacing {
		document.Line(offset, 0, offset, size.Ht)
		document.Line(0, offset, size.Wd, offset)
	}
}
