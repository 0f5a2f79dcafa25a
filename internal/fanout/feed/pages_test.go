package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/testpoints"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func makeStroke(index class.EventIndex, page uint16) *class.Event {
	return &class.Event{Index: index, Stamp: 1, Kind: class.EventBoard, Board: class.BoardOperation{
		Kind: class.BoardDraw, Page: page, StrokeID: uint64(index), Points: testpoints.MakeIncompressible(30),
	}}
}

// newBoardBuffer returns a buffer whose state holds 50,000 strokes on pageCount pages.
func newBoardBuffer(t testing.TB, pageCount int) *Buffer {
	var state class.State
	for index := range 50_000 {
		state.Apply(makeStroke(state.Index+1, uint16(index%pageCount)))
	}
	var clock timeline.Clock
	clock.Adjust(1, time.Hour)
	buffer := NewBuffer(&clock)
	if err := buffer.SetSnapshot(class.AppendState(nil, &state)); err != nil {
		t.Fatal(err)
	}
	return buffer
}

// requestFirstPage returns the feed of a viewer that never acknowledges anything.
func requestFirstPage(now timeline.Instant, buffer *Buffer) *Feed {
	session := stream.NewSession(now, stream.NewHost(link.Network(nil)), 1, stream.Policy{})
	feed := NewFeed(ModeViewer, buffer, &session)
	feed.RequestPages(&wire.PageRequest{Version: 1, Since: buffer.events.state.Index, Pages: class.PageSet{1}})
	for range 10 {
		feed.queuePages(now)
	}
	return &feed
}

func TestJoinersShareAPageUntilItChanges(t *testing.T) {
	buffer, now := newBoardBuffer(t, 2), timeline.Instant(1)
	first := requestFirstPage(now, buffer)
	buffer.AddEvent(now, makeStroke(50_001, 1))
	if second := requestFirstPage(now, buffer); first.pages.image == nil || second.pages.image != first.pages.image {
		t.Error("a stroke on another page caused a second encoding")
	}
	buffer.AddEvent(now, makeStroke(50_002, 0))
	third := requestFirstPage(now, buffer)
	if third.pages.image != nil {
		t.Error("a stale page was sent, or a page was encoded twice within minEncodeInterval")
	}
	if third.queuePages(now.Add(minEncodeInterval)); third.pages.image == nil || third.pages.image.Index != 50_002 {
		t.Errorf("image after minEncodeInterval = %v", third.pages.image != nil)
	}
}

func TestViewersThatNeverAcknowledgePinBoundedMemory(t *testing.T) {
	buffer, now := newBoardBuffer(t, 1), timeline.Instant(1)
	var feeds []*Feed
	getPinnedSize := func() (size int) {
		for _, feed := range feeds {
			size += len(feed.pages.image.Data)
		}
		return size
	}
	for range 10 {
		now = now.Add(minEncodeInterval)
		buffer.AddEvent(now, makeStroke(buffer.events.getEnd(), 0))
		feeds = append(feeds, requestFirstPage(now, buffer))
		// The first viewer is slow, but still reading.
		feeds[0].pages.image.readAt = now
	}
	if feeds[0].pages.image.Data == nil {
		t.Error("the image of a viewer that is reading was released")
	}
	if size, length := getPinnedSize(), feeds[0].session.GetQueueLength(stream.CatchUpQueue); size == 0 || size > maxImageCacheSize ||
		length != pageWindow {
		t.Errorf("%d bytes are pinned, and %d fragments queued for one viewer", size, length)
	}
	if buffer.ReleasePageImages(now.Add(imageTimeout + time.Millisecond)); getPinnedSize() != 0 {
		t.Errorf("%d bytes are pinned after imageTimeout", getPinnedSize())
	}
}

// BenchmarkEncodePage measures the longest pause that a joiner causes on a relay's worker.
func BenchmarkEncodePage(b *testing.B) {
	for name, pageCount := range map[string]int{"200 strokes": 250, "50000 strokes": 1} {
		b.Run(name, func(b *testing.B) {
			buffer := newBoardBuffer(b, pageCount)
			for b.Loop() {
				buffer.events.pages.encoded = nil
				buffer.getPage(1, 0, 0)
			}
		})
	}
}

// BenchmarkChoosePagesOfADeck measures the search for each of 300 pages that one joiner causes.
func BenchmarkChoosePagesOfADeck(b *testing.B) {
	const pageCount = 300
	buffer := newBoardBuffer(b, pageCount)
	var pages class.PageSet
	for page := range uint16(pageCount) {
		pages.Add(page)
	}
	for b.Loop() {
		feed := NewFeed(ModeViewer, buffer, nil)
		feed.RequestPages(&wire.PageRequest{Version: 1, Since: buffer.events.state.Index, Pages: pages})
		for range pageCount {
			feed.choosePage(1)
			feed.pages.request.Pages.Remove(feed.pages.image.Page)
			feed.pages.image = nil
		}
	}
}

func TestJoinersShareTheEncodingOfAClearedPage(t *testing.T) {
	buffer, now := newBoardBuffer(t, 1), timeline.Instant(1)
	buffer.AddEvent(now, &class.Event{Index: 50_001, Stamp: 1, Kind: class.EventBoard, Board: class.BoardOperation{Kind: class.BoardClear}})
	first := requestFirstPage(now, buffer)
	buffer.AddEvent(now, makeStroke(50_002, 0))
	if second := requestFirstPage(now.Add(minEncodeInterval), buffer); second.pages.image.base != first.pages.image {
		t.Error("the strokes that only an undo needs were encoded again")
	}
}
