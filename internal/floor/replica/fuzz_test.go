package replica

import (
	"bytes"
	"compress/gzip"
	"errors"
	"testing"

	"zuhra.academy/classroom/internal/floor"
)

// The input is compressed here, so that mutations reach the pairs and not only gzip's checksum.
func FuzzVerifyBackup(f *testing.F) {
	var seed []byte
	for _, pair := range []storedPair{
		{Key: []byte{0}, Value: []byte{0, 1, 0, 1}},
		{Key: []byte{1, 0}, Value: []byte{0x12, 0x0a, 0x0a, 0x04, 0x08, 0x01, 0x28, 0x00, 0x10, 0x0e, 0x18, 0x02}},
		{Key: []byte{2, 0}, Value: []byte{0x08, 0x02, 0x10, 0x01, 0x18, 0x0e}},
		{Key: []byte{3, 0, 0, 0, 0, 0, 0, 0, 0, 15}, Value: []byte{0x10, 0x02, 0x18, 0x0f}},
	} {
		seed = append(seed, floor.EncodeBody(pair)...)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, pairs []byte) {
		var backup bytes.Buffer
		compressor, err := gzip.NewWriterLevel(&backup, gzip.NoCompression)
		if err == nil {
			_, err = compressor.Write(pairs)
		}
		if err := errors.Join(err, compressor.Close()); err != nil {
			t.Fatal(err)
		}
		if VerifyBackup(bytes.NewReader(backup.Bytes())) == nil && VerifyBackup(bytes.NewReader(backup.Bytes()[:backup.Len()-1])) == nil {
			t.Error("a truncated backup passed the verification")
		}
	})
}
