package slideimage

import (
	"bytes"
	"encoding/binary"
	"image"
	"io"

	"github.com/bep/imagemeta"
	"github.com/disintegration/imaging"
	"golang.org/x/image/riff"
)

// uprightTransforms maps each EXIF orientation to the transformation that makes its image upright.
var uprightTransforms = map[uint16]func(image.Image) *image.NRGBA{
	2: imaging.FlipH, 3: imaging.Rotate180, 4: imaging.FlipV, 5: imaging.Transpose,
	6: imaging.Rotate270, 7: imaging.Transverse, 8: imaging.Rotate90,
}

// Decode returns the pixels of a JPEG, PNG or WebP file, upright and in full range.
func Decode(file []byte) (image.Image, error) {
	decoded, format, err := image.Decode(bytes.NewReader(file))
	if err != nil {
		return nil, err
	}
	switch lossy := decoded.(type) {
	case *image.YCbCr:
		if format == "webp" {
			expandRange(lossy)
		}
	case *image.NYCbCrA:
		expandRange(&lossy.YCbCr)
	}
	if transform := uprightTransforms[readOrientation(file, format)]; transform != nil {
		return transform(decoded), nil
	}
	return decoded, nil
}

// readOrientation returns 0 if the EXIF data of file is absent or damaged.
func readOrientation(file []byte, format string) (orientation uint16) {
	// This excludes arrays of pointers, with which a small file makes the library visit one directory thousands of times.
	const maxTagSize = 4
	if format == "webp" {
		file = readWebPMetadata(file)
	}
	_, _ = imagemeta.Decode(imagemeta.Options{
		R:               bytes.NewReader(file),
		ImageFormat:     map[string]imagemeta.ImageFormat{"jpeg": imagemeta.JPEG, "png": imagemeta.PNG, "webp": imagemeta.TIFF}[format],
		LimitTagSize:    maxTagSize,
		Sources:         imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Namespace == "IFD0" && tag.Tag == "Orientation" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			orientation, _ = tag.Value.(uint16)
			return imagemeta.ErrStopWalking
		},
	})
	return orientation
}

// readWebPMetadata returns the TIFF structure in the EXIF chunk of file, or nil. Some encoders keep JPEG's prefix before it.
func readWebPMetadata(file []byte) []byte {
	_, chunks, err := riff.NewReader(bytes.NewReader(file))
	for err == nil {
		var id riff.FourCC
		var chunk io.Reader
		if id, _, chunk, err = chunks.Next(); err == nil && string(id[:]) == "EXIF" {
			data, _ := io.ReadAll(chunk) // A truncated chunk may still hold the orientation.
			return bytes.TrimPrefix(data, []byte("Exif\x00\x00"))
		}
	}
	return nil
}

// expandRange converts the samples of a lossy WebP image, whose luma spans 16 to 235, to the full range that image.YCbCr
// assumes. Without it, white paper is grey.
func expandRange(video *image.YCbCr) {
	expandSamples := func(samples []uint8, origin, newOrigin, span float64) {
		for index, sample := range samples {
			samples[index] = uint8(min(max((float64(sample)-origin)*255/span+newOrigin+0.5, 0), 255))
		}
	}
	expandSamples(video.Y, 16, 0, 219)
	expandSamples(video.Cb, 128, 128, 224)
	expandSamples(video.Cr, 128, 128, 224)
}

// countScans returns the number of scans in a JPEG file (ITU-T T.81, annex B). image/jpeg visits every block for each, and has
// no limit of its own. Like that decoder, countScans skips whatever lies between two segments.
func countScans(file []byte) (scanCount int) {
	const markerPrefix, firstRestart, lastRestart, endOfImage, startOfScan = 0xFF, 0xD0, 0xD7, 0xD9, 0xDA
	for offset := 2; offset+4 <= len(file); {
		switch marker := file[offset+1]; {
		case file[offset] != markerPrefix, marker == markerPrefix, marker == 0, marker >= firstRestart && marker <= lastRestart:
			offset++
		case marker == endOfImage:
			return scanCount
		default:
			if marker == startOfScan {
				scanCount++
			}
			offset += 2 + int(binary.BigEndian.Uint16(file[offset+2:]))
		}
	}
	return scanCount
}
