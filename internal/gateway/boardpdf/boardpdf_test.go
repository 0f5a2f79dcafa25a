package boardpdf

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io/fs"
	"math"
	"slices"
	"testing"

	"codeberg.org/go-pdf/fpdf"

	"zuhra.academy/classroom/internal/class"
)

// whiteWebP is a lossy image of 32 by 16 white pixels.
var whiteWebP, _ = base64.StdEncoding.DecodeString("UklGRjAAAABXRUJQVlA4ICQAAACwAgCdASogABAAPpE6l0eloyIhMAgAsBIJaQAAeyAA/vhNAAA=")

func newBoard() *class.Board {
	board, slide := &class.Board{}, class.Slide{ID: 1, Width: 32, Height: 16}
	board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: 0, Slide: slide})
	board.Apply(&class.BoardOperation{Kind: class.BoardDraw, Page: 2, StrokeID: 1, Points: []class.Point{{X: 1}, {X: 9, Pressure: 9}}})
	board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: 3, Slide: slide})
	board.Apply(&class.BoardOperation{Kind: class.BoardSetSlide, Page: 4, Slide: slide})
	return board
}

func TestRenderHasTheSelectedPagesAndStoresASlideOnce(t *testing.T) {
	for expectedPageCount, pageIndexes := range map[int][]uint16{1: nil, 4: {0, 1, 2, 3}} {
		file, err := Render("الفيزياء", newBoard(), pageIndexes, func(class.SlideID) ([]byte, error) { return whiteWebP, nil })
		pageCount, imageCount := bytes.Count(file, []byte("/Type /Page\n")), bytes.Count(file, []byte("/Subtype /Image"))
		if err != nil || pageCount != expectedPageCount || imageCount > 1 {
			t.Errorf("%d pages and %d images, expected %d and at most 1: %v", pageCount, imageCount, expectedPageCount, err)
		}
	}
}

func TestRenderFailsWithoutAReadableSlide(t *testing.T) {
	_, err := Render("", newBoard(), []uint16{0}, func(class.SlideID) ([]byte, error) { return nil, fs.ErrNotExist })
	if !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("err = %v, expected that of readSlide", err)
	}
	if _, err := Render("", newBoard(), []uint16{0}, func(class.SlideID) ([]byte, error) { return whiteWebP[:24], nil }); err == nil {
		t.Error("a truncated slide causes no error")
	}
}

func TestWhiteWebPStaysWhite(t *testing.T) {
	file, err := ConvertToJPEG(whiteWebP)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := jpeg.Decode(bytes.NewReader(file))
	if err != nil {
		t.Fatal(err)
	}
	if red, green, blue, _ := decoded.At(8, 8).RGBA(); min(red, green, blue)>>8 < 253 {
		t.Errorf("the color is %v, expected white", decoded.At(8, 8))
	}
}

func TestRenderAcceptsAJPEGInRGB(t *testing.T) {
	var plain bytes.Buffer
	if err := jpeg.Encode(&plain, image.NewRGBA(image.Rect(0, 0, 32, 16)), nil); err != nil {
		t.Fatal(err)
	}
	// Transform 0 of the Adobe segment declares the components to be red, green and blue.
	slide := slices.Insert(plain.Bytes(), 2, []byte("\xFF\xEE\x00\x0EAdobe\x00\x64\x00\x00\x00\x00\x00")...)
	file, err := Render("", newBoard(), []uint16{0}, func(class.SlideID) ([]byte, error) { return slide, nil })
	if err != nil || !bytes.Contains(file, []byte("/Subtype /Image")) {
		t.Errorf("the PDF has no image: %v", err)
	}
}

func TestTitleKeepsSupplementaryCharacters(t *testing.T) {
	if file, err := Render("\U0001F4D0", &class.Board{}, nil, nil); !bytes.Contains(file, []byte("/Title (\xFE\xFF\xD8\x3D\xDC\xD0)")) {
		t.Errorf("the PDF lacks the title in UTF-16: %v", err)
	}
}

func TestStrokeHasOnePathForEachWidth(t *testing.T) {
	document, size := fpdf.New("P", "pt", "A4", ""), fpdf.SizeType{Wd: 800, Ht: 400}
	document.SetCompression(false)
	document.AddPageFormat("P", size)
	points := []class.Point{{}, {X: math.MaxUint16}, {X: math.MaxUint16 / 2, Y: math.MaxUint16, Pressure: math.MaxUint8}}
	drawStroke(document, &class.Stroke{Width: 10, Points: points}, size)
	getWidth := func(pressure uint8) float64 { return class.GetLineWidth(10, pressure, false) * 16000 / class.PageWidth }
	expected := fmt.Sprintf("q 0.05 0 0 0.05 0 0 cm\n%.0f w 0 8000 m 0 8000 l 16000 8000 l S\n%.0f w 16000 8000 m 8000 0 l S\nQ\n",
		getWidth(0), getWidth(math.MaxUint8))
	var file bytes.Buffer
	if err := document.Output(&file); err != nil || !bytes.Contains(file.Bytes(), []byte(expected)) {
		t.Errorf("the PDF is %q, expected it to contain %q: %v", &file, expected, err)
	}
}
