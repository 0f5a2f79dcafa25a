package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble opens a store with a truncated manifest without an error, although tables from the middle of its
// history are then missing. Recovery is safe only for a state that once existed. So each write stores
// its number and adds 1 to a sum, and the two differ if any write but a suffix is lost.
var (
	keyWriteNumber = []byte{0xFF, 0}
	keyWriteSum    = []byte{0xFF, 1}
)

var sumMerger = &pebble.Merger{
	Name: "floor.sum",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		sum := new(writeSum)
		return sum, sum.MergeNewer(value)
	},
}

// writeSum implements pebble.ValueMerger for unsigned varints.
type writeSum uint64

func (s *writeSum) MergeNewer(value []byte) error {
	operand, _ := binary.Uvarint(value)
	*s += writeSum(operand)
	return nil
}

func (s *writeSum) MergeOlder(value []byte) error { return s.MergeNewer(value) }

func (s *writeSum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.AppendUvarint(nil, uint64(*s)), nil, nil
}

func (d *pebbleDisk) countWrite(batch *pebble.Batch) error {
	d.writeCount++
	return errors.Join(batch.Set(keyWriteNumber, binary.AppendUvarint(nil, d.writeCount), nil), batch.Merge(keyWriteSum, []byte{1}, nil))
}

func (d *pebbleDisk) loadWriteCount() error {
	var values [2]uint64
	for i, key := range [][]byte{keyWriteNumber, keyWriteSum} {
		value, closer, err := d.database.Get(key)
		if err == nil {
			values[i], _ = binary.Uvarint(value)
			err = closer.Close()
		}
		if err != nil && !errors.Is(err, pebble.ErrNotFound) {
			return err
		}
	}
	d.writeCount = values[0]
	if values[0] != values[1] {
		return fmt.Errorf("%d of %d writes are present", values[1], values[0])
	}
	return nil
}
