package feed

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestEncodingThatOnePersonCausesIsBounded(t *testing.T) {
	buffer, now := newBoardBuffer(t, 1), timeline.Instant(1)
	// requestPage uses a new connection, and evicts the image first.
	requestPage := func(budget *stream.WorkBudget) (encodedSize int) {
		buffer.ReleasePageImages(now.Add(2 * imageTimeout))
		session := stream.NewSession(now, stream.NewHost(nil), 1, stream.Policy{})
		session.Budget = budget
		feed := NewFeed(ModeViewer, buffer, &session)
		feed.RequestPages(&wire.PageRequest{Version: 1, Since: buffer.events.state.Index, Pages: class.PageSet{1}})
		if feed.queuePages(now); feed.pages.image == nil {
			return 0
		}
		return len(feed.pages.image.Data)
	}
	budget := &stream.WorkBudget{CPUPercent: 3}
	pageSize, totalSize := requestPage(nil), 0
	for range 30 {
		totalSize += requestPage(budget)
	}
	if allowance := 2 * wire.MaxPageSize; totalSize < allowance || totalSize > allowance+pageSize {
		t.Errorf("%d bytes were encoded, expected %d and at most one page more", totalSize, allowance)
	}
	if requestPage(&stream.WorkBudget{CPUPercent: 3}) != pageSize {
		t.Error("another person did not get the page")
	}
	if now = now.Add(time.Minute); requestPage(budget) != pageSize {
		t.Error("the page was still withheld after a minute")
	}
}

func TestHiddenPagesLeaveEncodingAllowanceForTheShownOne(t *testing.T) {
	buffer, now, budget := newBoardBuffer(t, 1), timeline.Instant(1), &stream.WorkBudget{CPUPercent: 3}
	startTransfer := func() bool {
		buffer.ReleasePageImages(now.Add(2 * imageTimeout))
		session := stream.NewSession(now, stream.NewHost(nil), 1, stream.Policy{})
		session.Budget = budget
		feed := NewFeed(ModeViewer, buffer, &session)
		feed.RequestPages(&wire.PageRequest{Version: 1, Since: buffer.events.state.Index, Pages: class.PageSet{1}})
		return feed.startTransfer(now, 0)
	}
	buffer.events.state.Board.CurrentPage, buffer.events.pages.newestShown = 1, 1
	for count := 0; startTransfer(); count++ {
		if count == 30 {
			t.Fatal("the hidden page was never withheld")
		}
	}
	buffer.events.pages.newestShown = 0
	if !startTransfer() {
		t.Error("the shown page was withheld")
	}
}
