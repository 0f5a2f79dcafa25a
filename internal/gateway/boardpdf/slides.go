package boardpdf

import (
	"bytes"
	"encoding/binary"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"

	"zuhra.academy/classroom/internal/gateway/slideimage"
)

const jpegQuality = 80

// Slide is an image that a PDF can hold without decoding it.
type Slide struct {
	// format is an image type of fpdf.
	format string
	file   []byte
}

// ConvertSlide puts a JPEG, PNG or WebP image on white, as the board does. A PDF cannot hold WebP, and fpdf refuses a JPEG in RGB.
func ConvertSlide(file []byte) (Slide, error) {
	config, err := jpeg.DecodeConfig(bytes.NewReader(file))
	if err == nil && (config.ColorModel == color.YCbCrModel || config.ColorModel == color.GrayModel) {
		return Slide{"JPEG", file}, nil
	}
	if stripped := stripOpaquePNG(file); stripped != nil {
		return Slide{"PNG", stripped}, nil
	}
	decoded, err := slideimage.Decode(file)
	if err != nil {
		return Slide{}, err
	}
	// The encoder has fast paths only for these two types.
	if _, isYCbCr := decoded.(*image.YCbCr); !isYCbCr {
		opaque := image.NewRGBA(decoded.Bounds())
		draw.Draw(opaque, opaque.Rect, image.White, image.Point{}, draw.Src)
		draw.Draw(opaque, opaque.Rect, decoded, opaque.Rect.Min, draw.Over)
		decoded = opaque
	}
	var encoded bytes.Buffer
	err = jpeg.Encode(&encoded, decoded, &jpeg.Options{Quality: jpegQuality})
	return Slide{"JPEG", encoded.Bytes()}, err
}

// stripOpaquePNG returns file without its ancillary chunks, which fpdf would read although an upload does not validate them.
// It returns nil unless file is a PNG without transparency and interlacing, whose samples have at most 8 bits.
func stripOpaquePNG(file []byte) []byte {
	const signature, typeOffset, dataOffset, chunkOverhead = "\x89PNG\r\n\x1A\n", 4, 8, 12
	// These fields are in IHDR, which is the first chunk.
	const bitDepthOffset, colorTypeOffset, interlaceOffset, alphaFlag = 16, 17, 20, 4
	chunks, isPNG := bytes.CutPrefix(file, []byte(signature))
	if !isPNG || len(chunks) <= interlaceOffset ||
		chunks[bitDepthOffset] > 8 || chunks[colorTypeOffset]&alphaFlag != 0 || chunks[interlaceOffset] != 0 {
		return nil
	}
	for stripped := []byte(signature); len(chunks) >= chunkOverhead; {
		size := min(int64(binary.BigEndian.Uint32(chunks))+chunkOverhead, int64(len(chunks)))
		switch string(chunks[typeOffset:dataOffset]) {
		case "tRNS":
			return nil
		case "IHDR", "PLTE", "IDAT":
			stripped = append(stripped, chunks[:size]...)
		case "IEND":
			return append(stripped, chunks[:size]...)
		}
		chunks = chunks[size:]
	}
	return nil
}
