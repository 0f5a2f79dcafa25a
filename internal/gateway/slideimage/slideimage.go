// Package slideimage turns an uploaded file into the image that a class stores and sends to every student.
package slideimage

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"image/jpeg"
	_ "image/png" // Registers the decoder.
	"math"
	"slices"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // Registers the decoder.

	"zuhra.academy/classroom/internal/class"
)

// Limits of an uploaded file. They admit a photo of 50 megapixels.
const (
	MaxFileSize   = 25 << 20
	MaxPixelCount = 52_000_000
	// maxSideLength is JPEG's own limit. Scaling allocates filter weights for each row and column.
	maxSideLength = 65_535
	// maxScanCount is three times the count of a usual progressive JPEG.
	maxScanCount = 32
)

const (
	// A converted image starts at convertedPixelCount, which is A4 at 150 dpi, and shrinks by shrinkFactor
	// in area until it fits class.MaxSlideSize.
	convertedPixelCount = 2_200_000
	shrinkFactor        = 0.7
	jpegQuality         = 75
)

// ErrTooLarge is wrapped by the error for an image above MaxPixelCount, maxSideLength or maxScanCount.
var ErrTooLarge = errors.New("image is too large")

// Image is an upright JPEG, PNG or WebP file within the limits of package class.
type Image struct {
	Data          []byte
	Width, Height uint16
}

// GetPixelCount reads only the header of file. It returns 0 for a file that Convert refuses without decoding it.
func GetPixelCount(file []byte) int64 {
	config, _, _ := image.DecodeConfig(bytes.NewReader(file))
	return int64(config.Width) * int64(config.Height)
}

// Convert returns file itself if students can be sent it as it is. Otherwise it applies the EXIF
// orientation, scales the image down, and encodes it as a JPEG without metadata, which can hold a location.
func Convert(file []byte) (Image, error) {
	if bytes.HasPrefix(file, []byte("%PDF-")) {
		return Image{},
			errors.New("file is a PDF, expected one image for each page; the teacher's page renders a PDF, and so does pdftoppm")
	}
	config, format, err := image.DecodeConfig(bytes.NewReader(file))
	if errors.Is(err, image.ErrFormat) || err == nil && !slices.Contains([]string{"jpeg", "png", "webp"}, format) {
		return Image{}, errors.New("file is not a JPEG, PNG or WebP image")
	}
	var decoded image.Image
	if err == nil {
		if err := checkLimits(file, config, format); err != nil {
			return Image{}, err
		}
		decoded, err = Decode(file)
	}
	if err != nil {
		return Image{}, fmt.Errorf("file is a damaged %s image: %w", format, err)
	}
	size := decoded.Bounds().Size()
	if size.X == 0 || size.Y == 0 {
		return Image{}, fmt.Errorf("image has %d x %d pixels, expected at least 1 x 1", size.X, size.Y)
	}
	if len(file) <= class.MaxSlideSize && max(size.X, size.Y) <= class.MaxSlideLength && !mayHaveMetadata(file) {
		return Image{file, uint16(size.X), uint16(size.Y)}, nil
	}
	return encodeJPEG(decoded)
}

// checkLimits bounds the time and the memory of a conversion before it starts, because a decoder cannot be canceled.
func checkLimits(file []byte, config image.Config, format string) error {
	if int64(config.Width)*int64(config.Height) > MaxPixelCount || max(config.Width, config.Height) > maxSideLength {
		return fmt.Errorf("%w: it has %d x %d pixels, expected at most %d in all and %d on a side", ErrTooLarge,
			config.Width, config.Height, MaxPixelCount, maxSideLength)
	}
	if format == "jpeg" && countScans(file) > maxScanCount {
		return fmt.Errorf("%w: the JPEG has more than %d scans", ErrTooLarge, maxScanCount)
	}
	return nil
}

// mayHaveMetadata looks for the markers of EXIF in JPEG, PNG and WebP, and for XMP. A match inside the
// pixel data only costs a conversion.
func mayHaveMetadata(file []byte) bool {
	return slices.ContainsFunc([]string{"Exif\x00", "eXIf", "EXIF", "<x:xmpmeta"}, func(marker string) bool {
		return bytes.Contains(file, []byte(marker))
	})
}

func encodeJPEG(source image.Image) (Image, error) {
	width, height := float64(source.Bounds().Dx()), float64(source.Bounds().Dy())
	scale := min(1, math.Sqrt(convertedPixelCount/(width*height)), class.MaxSlideLength/max(width, height))
	for ; ; scale *= math.Sqrt(shrinkFactor) {
		scaled := imaging.Resize(source, max(int(width*scale), 1), max(int(height*scale), 1), imaging.CatmullRom)
		// JPEG has no transparency, and the board is white.
		opaque := imaging.Overlay(imaging.New(scaled.Rect.Dx(), scaled.Rect.Dy(), color.White), scaled, image.Point{}, 1)
		var encoded bytes.Buffer
		if err := jpeg.Encode(&encoded, opaque, &jpeg.Options{Quality: jpegQuality}); err != nil {
			return Image{}, fmt.Errorf("encode the scaled image: %w", err)
		}
		if encoded.Len() <= class.MaxSlideSize {
			return Image{encoded.Bytes(), uint16(opaque.Rect.Dx()), uint16(opaque.Rect.Dy())}, nil
		}
	}
}
