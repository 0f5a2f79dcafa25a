package slideimage

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"image"
	"image/jpeg"
	"image/png"
	"io"
	"slices"
	"testing"
	"time"
)

func TestPNGIsTurnedUpright(t *testing.T) {
	const headerSize = 33
	plain := encodeFile(t, png.Encode, newPage(80, 60))
	for orientation, darkQuarter := range map[byte]int{1: 0, 2: 1, 3: 3, 4: 2, 5: 0, 6: 1, 7: 3, 8: 2} {
		chunk := append([]byte("eXIfMM\x00\x2A\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00"), orientation, 0, 0, 0, 0, 0, 0)
		framed := binary.BigEndian.AppendUint32(append([]byte{0, 0, 0, byte(len(chunk) - 4)}, chunk...), crc32.ChecksumIEEE(chunk))
		converted, isDark := convertFile(t, slices.Concat(plain[:headerSize], framed, plain[headerSize:]))
		if slices.Index(isDark[:], true) != darkQuarter || (converted.Width == 60) != (orientation >= 5) {
			t.Errorf("orientation %d gives width %d and the dark quarters %v", orientation, converted.Width, isDark)
		}
	}
}

func TestJPEGWithUnusualEXIFIsTurnedUpright(t *testing.T) {
	const start, end = "\xFF\xE1\x00\x22Exif\x00\x00MM\x00\x2A\x00\x00\x00\x08\x00\x01\x01\x12", "\x00\x00\x00\x00"
	const shortValue, longValue = "\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00", "\x00\x04\x00\x00\x00\x01\x00\x00\x00\x06"
	var plain bytes.Buffer
	if err := jpeg.Encode(&plain, newPage(80, 60), nil); err != nil {
		t.Fatal(err)
	}
	for name, segment := range map[string]string{
		"a fill byte": "\xFF" + start + shortValue + end,
		"stray bytes": "\x00\x01\x02" + start + shortValue + end,
		"type LONG":   start + longValue + end,
	} {
		photo := slices.Concat(plain.Bytes()[:2], []byte(segment), plain.Bytes()[2:])
		if converted, _ := convertFile(t, photo); converted.Width != 60 {
			t.Errorf("with %s, width = %d, expected 60", name, converted.Width)
		}
	}
}

func TestJPEGWithXMPBeforeEXIFIsTurnedUpright(t *testing.T) {
	const xmp = "http://ns.adobe.com/xap/1.0/\x00<x:xmpmeta/>"
	photo := slices.Insert(encodeFile(t, encodePhoto, newPage(80, 60)), 2, append([]byte{0xFF, 0xE1, 0, byte(len(xmp) + 2)}, xmp...)...)
	if converted, _ := convertFile(t, photo); converted.Width != 60 {
		t.Errorf("width = %d, expected 60", converted.Width)
	}
}

func TestConvertedLossyWebPStaysWhite(t *testing.T) {
	for name, encoded := range map[string]string{
		"opaque": "UklGRjAAAABXRUJQVlA4ICQAAACwAgCdASogABAAPpE6l0eloyIhMAgAsBIJaQAAeyAA/vhNAAA=",
		"with alpha": "UklGRlQAAABXRUJQVlA4WAoAAAAQAAAAHwAADwAAQUxQSAoAAAABB1D+iAhERP8DVlA4ICQAAACwAgCd" +
			"ASogABAAPpE6l0eloyIhMAgAsBIJaQAAeyAA/vhNAAA=",
	} {
		file, _ := base64.StdEncoding.DecodeString(encoded)
		// The suffix forces a conversion.
		converted, _ := convertFile(t, append(file, "EXIF"...))
		decoded, err := jpeg.Decode(bytes.NewReader(converted.Data))
		if err != nil {
			t.Fatal(err)
		}
		if red, green, blue, _ := decoded.At(8, 8).RGBA(); min(red, green, blue)>>8 < 253 {
			t.Errorf("%s: the color is %v, expected white", name, decoded.At(8, 8))
		}
	}
}

func TestSmallFileThatCausesMuchWorkIsRefused(t *testing.T) {
	photo := encodeFile(t, func(w io.Writer, source image.Image) error { return jpeg.Encode(w, source, nil) }, newPage(16, 16))
	scanStart, scanEnd := bytes.Index(photo, []byte{0xFF, 0xDA}), len(photo)-2
	repeatScan := func(count int) []byte { return bytes.Repeat(photo[scanStart:scanEnd], count) }
	for name, test := range map[string]struct {
		file     []byte
		expected error
	}{
		"long side":          {encodeFile(t, png.Encode, newPage(1, maxSideLength+1)), ErrTooLarge},
		"longest side":       {encodeFile(t, png.Encode, newPage(1, maxSideLength)), nil},
		"too many scans":     {slices.Concat(photo[:scanStart], repeatScan(maxScanCount+1), photo[scanEnd:]), ErrTooLarge},
		"most scans":         {slices.Concat(photo[:scanStart], repeatScan(maxScanCount), photo[scanEnd:]), nil},
		"data after the end": {slices.Concat(photo, repeatScan(maxScanCount+1)), nil},
	} {
		if _, err := Convert(test.file); !errors.Is(err, test.expected) {
			t.Errorf("%s: error = %v, expected %v", name, err, test.expected)
		}
	}
}

func TestEXIFPointerArrayDoesNotMultiplyTheWork(t *testing.T) {
	const headerSize, pointerCount, arrayOffset, tagCount = 33, 2500, 38, 65535
	chunk := slices.Concat(
		[]byte("eXIfMM\x00\x2A\x00\x00\x00\x08\x00\x02\x01\x4A\x00\x04"),
		binary.BigEndian.AppendUint64(nil, pointerCount<<32|arrayOffset),
		[]byte("\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"),
		bytes.Repeat(binary.BigEndian.AppendUint32(nil, arrayOffset+4*pointerCount), pointerCount),
		bytes.Repeat([]byte{0xFF}, 2+12*tagCount))
	plain := encodeFile(t, png.Encode, newPage(80, 60))
	file := slices.Concat(plain[:headerSize], binary.BigEndian.AppendUint32(nil, uint32(len(chunk)-4)), chunk)
	orientations := make(chan uint16, 1)
	go func() {
		// One visit of every pointer takes several seconds.
		for range 20 {
			readOrientation(file, "png")
		}
		orientations <- readOrientation(file, "png")
	}()
	select {
	case orientation := <-orientations:
		if orientation != 6 {
			t.Errorf("orientation = %d, expected 6", orientation)
		}
	case <-time.After(10 * time.Second):
		t.Error("readOrientation has not returned after 10 s")
	}
}
