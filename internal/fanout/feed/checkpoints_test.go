package feed

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

func TestRebuiltImageEqualsTheOriginalAfterAnyOperations(t *testing.T) {
	const eventCount, pageCount = 900, 2
	var (
		clock  timeline.Clock
		state  class.State
		images [eventCount + 1][pageCount][]byte
	)
	clock.Adjust(1, time.Hour)
	buffer, now, random := NewBuffer(&clock), timeline.Instant(1), rand.New(rand.NewPCG(1, 0))
	if err := buffer.SetSnapshot(class.AppendState(nil, &state)); err != nil {
		t.Fatal(err)
	}
	kinds := []class.BoardOperationKind{class.BoardDraw, class.BoardDraw, class.BoardErase, class.BoardUndo, class.BoardClear}
	for range eventCount {
		event := makeStroke(state.Index+1, uint16(random.IntN(pageCount)))
		event.Board.Kind, event.Board.StrokeID = kinds[random.IntN(len(kinds))], random.Uint64N(8)
		now = now.Add(100 * time.Millisecond)
		buffer.AddEvent(now, event)
		state.Apply(event)
		for page := range uint16(pageCount) {
			images[state.Index][page] = state.AppendPage(nil, page)
		}
	}
	for index := class.EventIndex(20); index < eventCount; index += 7 {
		page := uint16(index % pageCount)
		now = now.Add(minEncodeInterval)
		if image := buffer.events.rebuildPage(now, page, index); image == nil || !bytes.Equal(image.Data, images[index][page]) {
			t.Fatalf("page %d at event %d differs from its original, or is nil: %t", page, index, image == nil)
		}
		if buffer.events.rebuildPage(now, page, index+1) != nil {
			t.Fatal("two images were rebuilt within minEncodeInterval")
		}
	}
}
