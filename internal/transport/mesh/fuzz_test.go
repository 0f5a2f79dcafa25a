package mesh

import (
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 7, 9, 'h', 'i', 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		// An authenticated peer may announce MaxMessageSize, and allocating that for each input starves the fuzzer.
		if len(data) >= 4 && binary.BigEndian.Uint32(data) > 1<<16 && binary.BigEndian.Uint32(data) <= MaxMessageSize {
			t.Skip()
		}
		if received, err := readMessage(bytes.NewReader(data)); err == nil {
			header := append(binary.BigEndian.AppendUint32(nil, uint32(len(received.payload))), received.sourcePort,
				received.destinationPort)
			if !bytes.HasPrefix(data, append(header, received.payload...)) {
				t.Errorf("message %+v is not the start of %x", received, data)
			}
		}
	})
}
