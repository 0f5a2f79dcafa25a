package slideimage

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"image"
	"image/color"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

// newPage returns a transparent image whose top left quarter is black.
func newPage(width, height int) *image.NRGBA {
	page := image.NewNRGBA(image.Rect(0, 0, width, height))
	draw.Draw(page, image.Rect(0, 0, width/2, height/2), image.Black, image.Point{}, draw.Src)
	return page
}

func encodeFile(t *testing.T, encode func(io.Writer, image.Image) error, source image.Image) []byte {
	var file bytes.Buffer
	if err := encode(&file, source); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

// encodePhoto encodes on white, with the EXIF orientation 6: rotate clockwise by 90 degrees.
func encodePhoto(w io.Writer, source image.Image) error {
	opaque := image.NewRGBA(source.Bounds())
	draw.Draw(opaque, opaque.Rect, image.White, image.Point{}, draw.Src)
	draw.Draw(opaque, opaque.Rect, source, image.Point{}, draw.Over)
	var plain bytes.Buffer
	if err := jpeg.Encode(&plain, opaque, nil); err != nil {
		return err
	}
	const segment = "\xFF\xE1\x00\x22Exif\x00\x00MM\x00\x2A\x00\x00\x00\x08" +
		"\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	_, err := w.Write(slices.Concat(plain.Bytes()[:2], []byte(segment), plain.Bytes()[2:]))
	return err
}

// convertFile returns the result, and which of its quarters are dark, in reading order.
func convertFile(t *testing.T, file []byte) (Image, [4]bool) {
	t.Helper()
	converted, err := Convert(file)
	if err != nil {
		t.Fatal(err)
	}
	decoded, _, err := image.Decode(bytes.NewReader(converted.Data))
	if err != nil || decoded.Bounds().Size() != image.Pt(int(converted.Width), int(converted.Height)) ||
		len(converted.Data) > class.MaxSlideSize {
		t.Fatalf("the result of %d bytes is not an image of %d x %d pixels: %v", len(converted.Data), converted.Width,
			converted.Height, err)
	}
	var isDark [4]bool
	for index := range isDark {
		gray, _ := color.GrayModel.Convert(decoded.At(int(converted.Width)*(1+index%2*2)/4,
			int(converted.Height)*(1+index/2*2)/4)).(color.Gray)
		isDark[index] = gray.Y < 128
	}
	return converted, isDark
}

func TestSmallImageIsStoredUnchanged(t *testing.T) {
	file := encodeFile(t, png.Encode, newPage(320, 180))
	if converted, _ := convertFile(t, file); !bytes.Equal(converted.Data, file) {
		t.Error("the file was changed")
	}
}

func TestPhotoIsTurnedUprightAndLosesItsMetadata(t *testing.T) {
	converted, isDark := convertFile(t, encodeFile(t, encodePhoto, newPage(400, 300)))
	if converted.Width != 300 || converted.Height != 400 || isDark != [4]bool{false, true, false, false} ||
		bytes.Contains(converted.Data, []byte("Exif")) {
		t.Errorf("result has %d x %d pixels and the dark quarters %v, or it has EXIF data", converted.Width, converted.Height, isDark)
	}
}

func TestLongTransparentImageIsScaledOntoWhite(t *testing.T) {
	converted, isDark := convertFile(t, encodeFile(t, png.Encode, newPage(40, 8192)))
	if converted.Width != 20 || converted.Height != class.MaxSlideLength || isDark != [4]bool{true, false, false, false} {
		t.Errorf("result has %d x %d pixels and the dark quarters %v", converted.Width, converted.Height, isDark)
	}
}

func TestNoisyScanShrinksUntilItFits(t *testing.T) {
	scan := image.NewGray(image.Rect(0, 0, 1100, 1100))
	_, _ = rand.NewChaCha8([32]byte{}).Read(scan.Pix) // It never fails.
	if converted, _ := convertFile(t, encodeFile(t, png.Encode, scan)); converted.Width >= 1100 || converted.Width < 700 {
		t.Errorf("result is %d pixels wide, expected 700 to 1,099", converted.Width)
	}
}

func TestBadFileGetsAMessageThatNamesTheCause(t *testing.T) {
	page, photo := encodeFile(t, png.Encode, newPage(320, 180)), encodeFile(t, encodePhoto, newPage(320, 180))
	huge := slices.Clone(page)
	binary.BigEndian.PutUint64(huge[16:], 10_000<<32|6000)
	binary.BigEndian.PutUint32(huge[29:], crc32.ChecksumIEEE(huge[12:29]))
	animation := encodeFile(t, func(w io.Writer, source image.Image) error { return gif.Encode(w, source, nil) }, newPage(8, 8))
	for _, bad := range []struct{ file, expected string }{
		{"", "not a JPEG, PNG or WebP"},
		{`<svg xmlns="http://www.w3.org/2000/svg"/>`, "not a JPEG, PNG or WebP"},
		{string(animation), "not a JPEG, PNG or WebP"},
		{"%PDF-1.7\n", "is a PDF"},
		{string(page[:len(page)/2]), "damaged png"},
		{string(photo[:len(photo)-200]), "damaged jpeg"},
		{string(huge), "10000 x 6000 pixels"},
	} {
		if _, err := Convert([]byte(bad.file)); err == nil || !strings.Contains(err.Error(), bad.expected) {
			t.Errorf("error = %v, expected %q", err, bad.expected)
		}
	}
}
