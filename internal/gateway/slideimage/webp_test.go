package slideimage

import (
	"encoding/base64"
	"encoding/binary"
	"testing"
)

func TestWebPIsTurnedUprightWithOrWithoutAnEXIFPrefix(t *testing.T) {
	const flagsOffset, exifFlag = 20, 8
	for _, prefix := range []string{"", "Exif\x00\x00"} {
		// 32 x 16 pixels.
		file, _ := base64.StdEncoding.DecodeString("UklGRlQAAABXRUJQVlA4WAoAAAAQAAAAHwAADwAAQUxQSAoAAAABB1D+iAhERP8DVlA4ICQAAACwAgCd" +
			"ASogABAAPpE6l0eloyIhMAgAsBIJaQAAeyAA/vhNAAA=")
		exif := prefix + "MM\x00\x2A\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
		file = append(binary.LittleEndian.AppendUint32(append(file, "EXIF"...), uint32(len(exif))), exif...)
		file[flagsOffset] |= exifFlag
		binary.LittleEndian.PutUint32(file[4:], uint32(len(file)-8))
		if converted, _ := convertFile(t, file); converted.Width != 16 {
			t.Errorf("with prefix %q, width = %d, expected 16", prefix, converted.Width)
		}
	}
}
