package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
)

// pagesTimeout is how long a core waits for the pages of its peer's snapshot before it asks floor control.
const pagesTimeout = 5 * time.Second

// HandlePage implements stream.Sink.
func (h *hostedClass) HandlePage(now timeline.Instant, page *class.PageImage) {
	h.pagesReloadAt = 0
	h.channel.AddPage(now, page)
}

// findLivePeer returns the peer that sends missing pages, or nil. The teacher's core is the first to recover them.
func (h *hostedClass) findLivePeer(now timeline.Instant) *stream.Source {
	if p := h.findTeacherPeer(now); p != nil {
		return p.Source
	}
	for index := range h.peers {
		if h.peers[index].isAlive(now) {
			return h.peers[index].Source
		}
	}
	return nil
}

// handleFloorSnapshot merges a state with all pages. One that is behind the events from the peer can
// still supply the pages that the peer has not.
func (h *hostedClass) handleFloorSnapshot(now timeline.Instant, snapshot []byte) error {
	merger := &h.upstream.Merger
	if header, err := class.DecodeStateHeader(snapshot); err == nil {
		merger.AddMutes(&header.Mutes)
	}
	if err := merger.AddSnapshot(now, snapshot); err != nil || merger.GetMissingPages().IsEmpty() {
		return err
	}
	h.core.config.RunJob.DecodePages(now, func() []*class.PageImage { return class.DecodePages(snapshot) }, merger.AddPage)
	return nil
}

// reloadMissingPages covers a peer that fails between its snapshot and its last page.
func (h *hostedClass) reloadMissingPages(now timeline.Instant) {
	switch {
	case h.upstream.Merger.GetMissingPages().IsEmpty():
		h.pagesReloadAt = 0
	case h.pagesReloadAt == 0:
		h.pagesReloadAt = now.Add(pagesTimeout)
	case now >= h.pagesReloadAt:
		h.pagesReloadAt = 0
		h.core.floor.Watch(now, h.route, 0)
	}
}
