package codec

import (
	"errors"
	"math"
	"testing"
)

func TestFieldsRoundTripAndEveryTruncationFails(t *testing.T) {
	data := AppendBytes(AppendUint([]byte{7}, uint64(math.MaxUint64)), "text")
	for size := range len(data) + 1 {
		reader := NewReader(data[:size])
		first, number, text := reader.ReadByteValue(), reader.ReadUint(math.MaxUint64), reader.ReadBytes(4)
		if size < len(data) {
			if !errors.Is(reader.Err(), ErrMalformed) {
				t.Errorf("prefix of %d bytes: error = %v", size, reader.Err())
			}
		} else if reader.Err() != nil || first != 7 || number != math.MaxUint64 || string(text) != "text" {
			t.Errorf("decoded %d, %d, %q with error %v", first, number, text, reader.Err())
		}
	}
}

func TestValueAboveMaximumFailsAllLaterReads(t *testing.T) {
	reader := NewReader([]byte{5, 1})
	if reader.ReadUint(4) != 0 || reader.ReadByteValue() != 0 || reader.Err() == nil {
		t.Error("the reader continued after a value above its maximum")
	}
}
