package prefetch

import "testing"

func countPendingLines(q *Queue) (count int) {
	for _, pending := range q.ranges[q.first:q.end] {
		count += int((pending.end - pending.start + lineSize - 1) / lineSize)
	}
	return count
}

func TestQueueLoadsTheRequestedNumberOfLinesAcrossRanges(t *testing.T) {
	var q Queue
	// These unaligned ranges touch 3 and 4 lines.
	q.AddRange(lineSize+60, 70)
	q.AddRange(100*lineSize+1, 3*lineSize)
	for _, expected := range []int{5, 3, 1, 0, 0} {
		if q.LoadNext(2); countPendingLines(&q) != expected {
			t.Fatalf("%d lines are pending, expected %d", countPendingLines(&q), expected)
		}
	}
}

func TestFullQueueLoadsItsRangesToMakeRoom(t *testing.T) {
	var q Queue
	for index := range uintptr(len(q.ranges) + 1) {
		q.AddRange(index*lineSize, 1)
	}
	if count := countPendingLines(&q); count != 1 {
		t.Errorf("%d lines are pending, expected the last one", count)
	}
}
