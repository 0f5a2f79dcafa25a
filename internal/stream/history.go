package stream

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// pageHistory rebuilds a merger's missing pages from an older snapshot, its pages and the events since.
type pageHistory struct {
	// state is nil until the snapshot has arrived.
	state  *class.State
	events map[class.EventIndex]*class.Event
	pages  map[uint16]*class.PageImage
}

func newPageHistory() pageHistory {
	return pageHistory{events: map[class.EventIndex]*class.Event{}, pages: map[uint16]*class.PageImage{}}
}

// rebuildPages gives merger each missing page that the history has brought to the merger's snapshot.
func (h *pageHistory) rebuildPages(now timeline.Instant, merger *Merger) {
	state := h.state
	for state != nil && h.events[state.Index+1] != nil {
		event := h.events[state.Index+1]
		delete(h.events, event.Index)
		state.Apply(event)
	}
	if state == nil || state.Index < merger.snapshotIndex {
		return
	}
	missing := merger.missingPages
	for page := range missing.IterateBackward() {
		if image := h.pages[page]; !state.Board.IsPageMissing(page) || image != nil && state.ApplyPage(image) == nil {
			merger.AddPage(now, &class.PageImage{Page: page, Index: state.Index, Data: state.AppendPage([]byte{}, page)})
		}
	}
	if merger.missingPages.IsEmpty() {
		*h = newPageHistory()
	}
}
