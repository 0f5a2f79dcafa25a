package boardpdf

import (
	"bytes"
	"compress/zlib"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"io"
	"math"
	"slices"
	"testing"

	"codeberg.org/go-pdf/fpdf"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/slideimage"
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

func renderPages(pageIndexes []uint16, upload []byte) ([]byte, error) {
	document := NewDocument(newBoard(), pageIndexes)
	slide, err := ConvertSlide(upload)
	if err = errors.Join(err, document.EncodeStrokes()); err != nil {
		return nil, err
	}
	return document.Render("الفيزياء", map[class.SlideID]Slide{1: slide})
}

func TestRenderHasTheSelectedPagesAndStoresASlideOnce(t *testing.T) {
	for expectedPageCount, pageIndexes := range map[int][]uint16{1: nil, 4: {0, 1, 2, 3}} {
		file, err := renderPages(pageIndexes, whiteWebP)
		pageCount, imageCount := bytes.Count(file, []byte("/Type /Page\n")), bytes.Count(file, []byte("/Subtype /Image"))
		if err != nil || pageCount != expectedPageCount || imageCount > 1 {
			t.Errorf("%d pages and %d images, expected %d and at most 1: %v", pageCount, imageCount, expectedPageCount, err)
		}
	}
}

func TestMissingOrTruncatedSlideIsAnError(t *testing.T) {
	if _, err := NewDocument(newBoard(), []uint16{0}).Render("", nil); err == nil {
		t.Error("a missing slide causes no error")
	}
	if _, err := ConvertSlide(whiteWebP[:24]); err == nil {
		t.Error("a truncated slide causes no error")
	}
}

func encodePNG(t testing.TB, source draw.Image, fill color.Color) []byte {
	var file bytes.Buffer
	draw.Draw(source, source.Bounds(), image.NewUniform(fill), image.Point{}, draw.Src)
	if err := png.Encode(&file, source); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestOnlyAnOpaquePNGIsEmbeddedUnchanged(t *testing.T) {
	bounds, palette := image.Rect(0, 0, 32, 16), color.Palette{color.White}
	for _, source := range []draw.Image{image.NewRGBA(bounds), image.NewGray(bounds), image.NewPaletted(bounds, palette)} {
		// The decoder of an upload ignores an empty pHYs chunk.
		expected := encodePNG(t, source, color.White)
		upload := slices.Concat(expected[:33], []byte("\x00\x00\x00\x00pHYs"),
			binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte("pHYs"))), expected[33:])
		slide, _ := ConvertSlide(upload)
		if _, err := renderPages([]uint16{0}, upload); err != nil || !bytes.Equal(slide.file, expected) {
			t.Errorf("the slide of a %T is %q, expected %q: %v", source, slide.file, expected, err)
		}
	}
	for _, upload := range [][]byte{
		encodePNG(t, image.NewRGBA64(bounds), color.White), encodePNG(t, image.NewNRGBA(bounds), color.Transparent),
		encodePNG(t, image.NewPaletted(bounds, color.Palette{color.Transparent}), color.Transparent),
	} {
		requireWhiteJPEG(t, upload)
	}
}

func FuzzAcceptedSlideIsRendered(f *testing.F) {
	f.Add(encodePNG(f, image.NewPaletted(image.Rect(0, 0, 2, 2), color.Palette{color.White}), color.White))
	f.Add(whiteWebP)
	f.Fuzz(func(t *testing.T, upload []byte) {
		stripOpaquePNG(upload)
		if stored, err := slideimage.Convert(upload); err == nil {
			if _, err := renderPages([]uint16{0}, stored.Data); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestWhiteWebPStaysWhite(t *testing.T) { requireWhiteJPEG(t, whiteWebP) }

func requireWhiteJPEG(t *testing.T, upload []byte) {
	t.Helper()
	slide, err := ConvertSlide(upload)
	if err != nil {
		t.Fatal(err)
	}
	decoded, err := jpeg.Decode(bytes.NewReader(slide.file))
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
	file, err := renderPages([]uint16{0}, slide)
	if err != nil || !bytes.Contains(file, []byte("/Subtype /Image")) {
		t.Errorf("the PDF has no image: %v", err)
	}
}

func TestTitleKeepsSupplementaryCharacters(t *testing.T) {
	if file, err := (&Document{}).Render("\U0001F4D0", nil); !bytes.Contains(file, []byte("/Title (\xFE\xFF\xD8\x3D\xDC\xD0)")) {
		t.Errorf("the PDF lacks the title in UTF-16: %v", err)
	}
}

func TestStrokeHasOnePathForEachWidthAndLiesAboveHighlights(t *testing.T) {
	points := []class.Point{{}, {X: math.MaxUint16}, {X: math.MaxUint16 / 2, Y: math.MaxUint16, Pressure: math.MaxUint8}}
	strokes := []*class.Stroke{{Width: 10, Points: points}, {Color: 0xFF3300, Width: 40, Points: points, IsHighlight: true}}
	form, err := encodeForm(strokes, fpdf.SizeType{Wd: 800, Ht: 400})
	_, compressed, _ := bytes.Cut(form, []byte("stream\n"))
	reader, readerErr := zlib.NewReader(bytes.NewReader(compressed))
	if err = errors.Join(err, readerErr); err != nil {
		t.Fatal(err)
	}
	getWidth := func(pressure uint8) float64 { return class.GetLineWidth(10, pressure, false) * 16000 / class.PageWidth }
	expected := fmt.Sprintf("1 J 1 j 0.05 0 0 0.05 0 0 cm\n"+
		"/Highlight gs\n1.000 0.200 0.000 RG\n%.0f w 0 8000 m 0 8000 l 16000 8000 l 8000 0 l S\n"+
		"/Pen gs\n0.000 0.000 0.000 RG\n%.0f w 0 8000 m 0 8000 l 16000 8000 l S\n%.0f w 16000 8000 m 8000 0 l S\n",
		40.0*16000/class.PageWidth, getWidth(0), getWidth(math.MaxUint8))
	if content, err := io.ReadAll(reader); err != nil || string(content) != expected {
		t.Errorf("the content is %q, expected %q: %v", content, expected, err)
	}
}

func TestWidestStrokeInTheCornersFitsEveryPageShape(t *testing.T) {
	points := []class.Point{{Pressure: math.MaxUint8}, {X: math.MaxUint16, Y: math.MaxUint16}}
	for _, slide := range []class.Slide{{}, {ID: 1, Width: 1, Height: class.MaxSlideLength}, {ID: 1, Width: 1, Height: 1}} {
		content := appendStroke(nil, &class.Stroke{Width: math.MaxUint8, Points: points}, getPageSize(slide))
		if !bytes.Contains(content, []byte(" 16840 ")) {
			t.Errorf("on the slide %+v the stroke is %q, expected it to reach the page's edge", slide, content)
		}
	}
}
