package class

import (
	"fmt"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestBoardHoldsTenHoursOfStrokesAtTheReferenceRate(t *testing.T) {
	const strokesPerSecond, meanPointCount, strokesPerPage = 10, 14, 1800
	const strokeCount = 10 * 3600 * strokesPerSecond
	var board Board
	var err error
	for index := 0; index < strokeCount && err == nil; index++ {
		draw := newDraw(uint16(index/strokesPerPage), uint64(index), meanPointCount)
		if !board.HasCapacity(&draw) {
			err = fmt.Errorf("the board is full after %d of %d strokes", index, strokeCount)
		}
		board.Apply(&draw)
	}
	knownbug.ExpectFailure(t, "K134", err)
}
