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

// drawStroke draws one path for a highlight, and otherwise one for each run of points with the same pressure.
func drawStroke(document *fpdf.Fpdf, stroke *class.Stroke, size fpdf.SizeType) {
	convertPoint := func(point class.Point) (x, y float64) {
		return float64(point.X) * size.Wd / math.MaxUint16, float64(point.Y) * size.Ht / math.MaxUint16
	}
	setDrawColor(document, stroke.Color)
	if stroke.IsHighlight {
		document.SetAlpha(class.HighlightOpacityPercent/100.0, "Normal")
		defer document.SetAlpha(1, "Normal")
	}
	getWidth := func(index int) float64 {
		return class.GetLineWidth(float64(stroke.Width), stroke.Points[index].Pressure, stroke.IsHighlight)
	}
	for index := 0; index < len(stroke.Points); {
		width := getWidth(index)
		document.SetLineWidth(width * size.Wd / class.PageWidth)
		document.MoveTo(convertPoint(stroke.Points[max(index-1, 0)]))
		for ; index < len(stroke.Points) && getWidth(index) == width; index++ {
			document.LineTo(convertPoint(stroke.Points[index]))
		}
		document.DrawPath("S")
	}
}
