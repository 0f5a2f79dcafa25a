// Package boardpdf renders a class's board as a PDF: each page's slide, and its strokes as vector paths.
package boardpdf

import (
	"bytes"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	"math"
	"slices"
	"strconv"

	"codeberg.org/go-pdf/fpdf"
	"github.com/disintegration/imaging"
	"golang.org/x/text/encoding/unicode"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/slideimage"
)

const (
	// pageLength is the longer side of every page in points, as on A4.
	pageLength  = 842
	blankAspect = 16.0 / 9
	jpegQuality = 80
	// pathUnit is the resolution of strokes in points, which is 1,440 dots an inch. The operators for one point take maxPointSize bytes.
	pathUnit, maxPointSize = 0.05, 40
)

// Render returns a PDF of the pages of board with pageIndexes. readSlide returns a JPEG, PNG or WebP image.
func Render(title string, board *class.Board, pageIndexes []uint16, readSlide func(class.SlideID) ([]byte, error)) ([]byte, error) {
	document := fpdf.New("P", "pt", "A4", "")
	// fpdf's own conversion garbles the characters above U+FFFF.
	encodedTitle, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(title)
	if err != nil {
		return nil, err
	}
	document.SetTitle(encodedTitle, false)
	document.SetLineCapStyle("round")
	document.SetLineJoinStyle("round")
	for _, pageIndex := range pageIndexes {
		slide, strokes := board.GetSlide(pageIndex), slices.Collect(board.GetStrokes(pageIndex))
		size := getPageSize(slide)
		document.AddPageFormat("P", size)
		if slide.ID != 0 {
			if err := drawSlide(document, slide.ID, size, readSlide); err != nil {
				return nil, err
			}
		}
		if board.HasGrid(pageIndex) {
			drawGrid(document, size)
		}
		for _, isHighlight := range []bool{true, false} {
			for _, stroke := range strokes {
				if stroke.IsHighlight == isHighlight {
					drawStroke(document, stroke, size)
				}
			}
		}
	}
	var file bytes.Buffer
	err = document.Output(&file)
	return file.Bytes(), err
}

func getPageSize(slide class.Slide) fpdf.SizeType {
	aspect := blankAspect
	if slide.ID != 0 {
		aspect = float64(slide.Width) / float64(slide.Height)
	}
	return fpdf.SizeType{Wd: pageLength * min(aspect, 1), Ht: pageLength / max(aspect, 1)}
}

func drawSlide(document *fpdf.Fpdf, id class.SlideID, size fpdf.SizeType, readSlide func(class.SlideID) ([]byte, error)) error {
	name, options := strconv.Itoa(int(id)), fpdf.ImageOptions{ImageType: "JPEG"}
	if document.GetImageInfo(name) == nil {
		file, err := readSlide(id)
		if err != nil {
			return err
		}
		if file, err = ConvertToJPEG(file); err != nil {
			return fmt.Errorf("convert slide %d: %w", id, err)
		}
		document.RegisterImageOptionsReader(name, options, bytes.NewReader(file))
	}
	document.ImageOptions(name, 0, 0, size.Wd, size.Ht, false, options, 0, "")
	return document.Error()
}

// ConvertToJPEG puts the image on white, as the board does. A PDF cannot hold WebP, and fpdf refuses a JPEG in RGB.
func ConvertToJPEG(file []byte) ([]byte, error) {
	config, err := jpeg.DecodeConfig(bytes.NewReader(file))
	if err == nil && (config.ColorModel == color.YCbCrModel || config.ColorModel == color.GrayModel) {
		return file, nil
	}
	decoded, err := slideimage.Decode(file)
	if err != nil {
		return nil, err
	}
	size := decoded.Bounds().Size()
	var encoded bytes.Buffer
	opaque := imaging.Overlay(imaging.New(size.X, size.Y, color.White), decoded, image.Point{}, 1)
	err = jpeg.Encode(&encoded, opaque, &jpeg.Options{Quality: jpegQuality})
	return encoded.Bytes(), err
}

func setDrawColor(document *fpdf.Fpdf, rgb uint32) {
	document.SetDrawColor(int(rgb>>16), int(rgb>>8&0xFF), int(rgb&0xFF))
}

func drawGrid(document *fpdf.Fpdf, size fpdf.SizeType) {
	spacing := class.GridSpacing * size.Wd / class.PageWidth
	setDrawColor(document, class.GridColor)
	document.SetLineWidth(class.GridLineWidth * size.Wd / class.PageWidth)
	for offset := spacing; offset < pageLength; offset += spacing {
		document.Line(offset, 0, offset, size.Ht)
		document.Line(0, offset, size.Wd, offset)
	}
}

// drawStroke draws one path for a highlight, and otherwise one for each run of points with the same width. It writes the operators
// itself, with integers in path units, because formatting each number through fpdf took most of a large board's time.
func drawStroke(document *fpdf.Fpdf, stroke *class.Stroke, size fpdf.SizeType) {
	setDrawColor(document, stroke.Color)
	if stroke.IsHighlight {
		document.SetAlpha(class.HighlightOpacityPercent/100.0, "Normal")
		defer document.SetAlpha(1, "Normal")
	}
	content := fmt.Appendf(make([]byte, 0, maxPointSize*(len(stroke.Points)+1)), "q %g 0 0 %[1]g 0 0 cm\n", pathUnit)
	appendPoint := func(point class.Point, operator string) {
		// The vertical axis of a PDF points up.
		for _, length := range [2]float64{float64(point.X) * size.Wd, float64(math.MaxUint16-point.Y) * size.Ht} {
			content = append(strconv.AppendInt(content, convertToPathUnits(length/math.MaxUint16), 10), ' ')
		}
		content = append(content, operator...)
	}
	getWidth := func(index int) int64 {
		width := class.GetLineWidth(float64(stroke.Width), stroke.Points[index].Pressure, stroke.IsHighlight)
		return convertToPathUnits(width * size.Wd / class.PageWidth)
	}
	for index := 0; index < len(stroke.Points); {
		width := getWidth(index)
		content = append(strconv.AppendInt(content, width, 10), " w "...)
		appendPoint(stroke.Points[max(index-1, 0)], "m ")
		for ; index < len(stroke.Points) && getWidth(index) == width; index++ {
			appendPoint(stroke.Points[index], "l ")
		}
		content = append(content, "S\n"...)
	}
	document.RawWriteBuf(bytes.NewReader(append(content, 'Q')))
}

func convertToPathUnits(points float64) int64 { return int64(math.Round(points / pathUnit)) }
