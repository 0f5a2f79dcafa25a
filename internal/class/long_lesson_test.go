package class

import (
	"testing"
)

func TestBoardHoldsTenHoursOfStrokesAtTheReferenceRate(t *testing.T) {
	const strokesPerSecond, meanPointCount, strokesPerPage = 10, 14, 1800
	const strokeCount = 10 * 3600 * strokesPerSecond
	var board Board
	for index := range strokeCount {
		draw := newDraw(uint16(index/strokesPerPage), uint64(index), meanPointCount)
		if !board.HasCapacity(&draw) {
			t.Fatalf("the board is full after %d of %d strokes", index, strokeCount)
		}
		board.Apply(&draw)
	}
}
