package replica

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
)

func TestPartOfAnySizeReplacesItsPredecessor(t *testing.T) {
	disk := kernel.NewDisk(0)
	for index, size := range []int{3*partSegmentSize + 1, partSegmentSize, 2 * partSegmentSize, 1} {
		var store storage
		data := bytes.Repeat([]byte{1, 2, byte(index)}, size)[:size]
		store.putPart(0, &floor.Part{ID: 7, Index: uint64(index), Data: data})
		disk.StartWrite(0, store.mutations)
		disk.CompleteWrite()
		var parts []floor.Part
		requireSuccess(t, disk.Load([]byte{keyFile}, func(key, value []byte) error { return loadPartPair(&parts, key, value) }))
		if len(parts) != 1 || parts[0].ID != 7 || parts[0].Index != uint64(index) || !bytes.Equal(parts[0].Data, data) {
			t.Errorf("the part of %d bytes is loaded as %d parts, or with other content", size, len(parts))
		}
	}
}
