package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestLaterJoinersDoNotRestartTheTransferOfALargePage(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	// The page has 6 MiB.
	const strokeCount, batchSize = 7000, 100
	for stroke := range uint64(strokeCount) {
		if request := makeDraw(stroke, 0, 180); stroke%batchSize == batchSize-1 {
			teacher.commitRequest(request)
		} else {
			teacher.submitRequest(request)
		}
	}
	c.RunFor(2 * time.Second)
	const measuredCount = 4
	cappedLink := cleanLink
	cappedLink.BitsPerSecond, cappedLink.QueueDepth = 1_600_000, 100*time.Millisecond
	teacher.showPages(1, 0)
	var joiners []*person
	for round := range uint64(28) {
		// Once an erasure is permanent, every later byte of the page's encoding moves.
		for index := 5 * round; index < 5*(round+1); index++ {
			teacher.submitRequest(makeDraw(strokeCount+index, uint16(index%2), 10))
			erasure := class.BoardOperation{Kind: class.BoardErase, StrokeID: index}
			teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: erasure})
		}
		joiners = append(joiners, c.join(link.RoleStudent, class.UserID(fmt.Sprint("joiner-", round)), cappedLink))
		// No two joiners share a snapshot.
		c.RunFor(2100 * time.Millisecond)
	}
	c.RunFor(2 * time.Second)
	for _, joiner := range joiners[:measuredCount] {
		joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", joiner.readStatus().MissingPageCount)
	}
	joiners[measuredCount-1].checkShowsVideo(teacher)
}

func TestClientThatDiscardsAnAcknowledgedEventSubscribesAgain(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	raw := c.addObserver()
	c.RunFor(time.Second)
	session := raw.source.Session
	raw.host.Call(func(now timeline.Instant) {
		for index := range class.EventIndex(3000) {
			event := class.Event{Index: 100 + index, Stamp: 1, Kind: class.EventHandsLowered}
			raw.source.HandleChunk(now, &wire.Chunk{Kind: wire.ChunkEvent, Body: class.AppendEvent(nil, &event)})
		}
	})
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	if c.RunFor(time.Second); raw.source.Session == session || raw.upstream.Merger.GetNextEvent() != answer.Index+1 {
		t.Errorf("the client has not subscribed again, or its next event is %d after %d", raw.upstream.Merger.GetNextEvent(), answer.Index)
	}
}

func TestPageTurnsDoNotRestartAJoinersTransfers(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.showPages(1, 0)
	for stroke := range uint64(1600) {
		teacher.commitRequest(makeDraw(stroke, uint16(stroke%2), 180))
	}
	c.RunFor(3 * time.Second)
	joiner := c.join(link.RoleStudent, "joiner", cleanLink)
	for turn := range uint16(10) {
		show := class.BoardOperation{Kind: class.BoardShowPage, Page: turn % 2}
		teacher.submitRequest(class.Request{Kind: class.RequestBoard, Board: show})
		c.RunFor(1500 * time.Millisecond)
	}
	joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", joiner.readStatus().MissingPageCount)
}
