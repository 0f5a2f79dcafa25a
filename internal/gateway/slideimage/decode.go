package slideimage

import (
	"bytes"
	"encoding/binary"
	"image"
	"io"
	"iter"
	"math"

	"github.com/bep/imagemeta"
	"github.com/disintegration/imaging"
	"golang.org/x/image/riff"
)

// exifPrefix precedes the TIFF structure in a JPEG file's EXIF segment.
const exifPrefix = "Exif\x00\x00"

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
	metadataFormat := imagemeta.TIFF
	switch format {
	case "jpeg":
		file = readJPEGMetadata(file)
	case "webp":
		file = readWebPMetadata(file)
	case "png":
		metadataFormat = imagemeta.PNG
	}
	_, _ = imagemeta.Decode(imagemeta.Options{
		R:               bytes.NewReader(file),
		ImageFormat:     metadataFormat,
		LimitTagSize:    maxTagSize,
		Sources:         imagemeta.EXIF,
		ShouldHandleTag: func(tag imagemeta.TagInfo) bool { return tag.Namespace == "IFD0" && tag.Tag == "Orientation" },
		HandleTag: func(tag imagemeta.TagInfo) error {
			switch value := tag.Value.(type) {
			case uint16:
				orientation = value
			case uint32: // Some encoders write the type LONG in place of SHORT.
				orientation = uint16(min(value, math.MaxUint16))
			}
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
			return bytes.TrimPrefix(data, []byte(exifPrefix))
		}
	}
	return nil
}

// expandRange converts the samples of a lossy WebP image, whose luma spans 16 to 235, to the full range that image.YCbCr
// assumes. Without it, white paper is grey.
func expandRange(video *image.YCbCr) {
	expandSamples := func(samples []uint8, origin, newOrigin, span float64) {
		var expanded [math.MaxUint8 + 1]uint8
		for sample := range expanded {
			expanded[sample] = uint8(min(max((float64(sample)-origin)*255/span+newOrigin+0.5, 0), 255))
		}
		for index, sample := range samples {
			samples[index] = expanded[sample]
		}
	}
	expandSamples(video.Y, 16, 0, 219)
	expandSamples(video.Cb, 128, 128, 224)
	expandSamples(video.Cr, 128, 128, 224)
}

// readJPEGMetadata returns the TIFF structure in the first EXIF segment of file, or nil.
func readJPEGMetadata(file []byte) []byte {
	const application1 = 0xE1
	for marker, content := range iterateSegments(file) {
		if metadata, isEXIF := bytes.CutPrefix(content, []byte(exifPrefix)); isEXIF && marker == application1 {
			return metadata
		}
	}
	return nil
}

// countScans returns the number of scans in a JPEG file. image/jpeg visits every block for each, and has no limit of its own.
func countScans(file []byte) (scanCount int) {
	const startOfScan = 0xDA
	for marker := range iterateSegments(file) {
		if marker == startOfScan {
			scanCount++
		}
	}
	return scanCount
}

// iterateSegments yields the marker and the content of each segment of a JPEG file (ITU-T T.81, annex B). Like image/jpeg, it
// skips whatever lies between two segments.
func iterateSegments(file []byte) iter.Seq2[byte, []byte] {
	const markerPrefix, firstRestart, lastRestart, endOfImage = 0xFF, 0xD0, 0xD7, 0xD9
	return func(yield func(byte, []byte) bool) {
		for offset := 2; offset+4 <= len(file); {
			switch marker := file[offset+1]; {
			case file[offset] != markerPrefix, marker == markerPrefix, marker == 0, marker >= firstRestart && marker <= lastRestart:
				offset++
			case marker == endOfImage:
				return
			default:
				end := min(offset+2+int(binary.BigEndian.Uint16(file[offset+2:])), len(file))
				if !yield(marker, file[min(offset+4, end):end]) {
					return
				}
				offset = end
			}
		}
	}
}
