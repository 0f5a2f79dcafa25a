package floor

import (
	"bytes"
	"testing"
)

// In format version 2, a snapshot can fall between the chunks of an upload.
func TestUpgradeSplitsWholeAndPartialSlides(t *testing.T) {
	s, whole, partial := newTestShard(t), newImage(1, 2*ChunkSize+5), newImage(2, 3*ChunkSize)
	for _, write := range append(newSlideWrites(0, whole), newSlideWrites(1, partial)[:2]...) {
		s.applyWrite(write)
	}
	owner := PartID(testRoute.ID)
	parts, changes, err := UpgradeParts([]Part{
		s.EncodePart(owner), {ID: 1<<32 | owner, Index: 3, Data: whole}, {ID: 2<<32 | owner, Index: 5, Data: partial[:2*ChunkSize]},
	})
	if err != nil || len(parts) != 1 || len(changes) != 2 || !changes[0].Chunks[2].IsLast || changes[1].Chunks[1].IsLast {
		t.Fatalf("%d parts and %d changes, of which only the first may end its file: %v", len(parts), len(changes), err)
	}
	clear(s.files)
	s.files.applyChanges(changes)
	s.applyWrite(newSlideWrites(1, partial)[2])
	if !bytes.Equal(s.readFile(1), whole) || !bytes.Equal(s.readFile(2), partial) {
		t.Error("a slide differs from its upload")
	}
}
