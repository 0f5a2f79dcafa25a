package feed

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// A child that changes its parent during a page's transfer must get the rest of the same image. A newer one repeats the
// strokes that it has had as events since, and after an erase shares no fragment with the old. So a node keeps
// checkpoints of the pages that change, from which it can rebuild any recent image.

const (
	checkpointInterval = 30 * time.Second
	maxCheckpointCount = 8
	// maxCheckpointSize bounds the pause for a rebuild to about 5 ms. The newer strokes add little to a larger page.
	maxCheckpointSize = 1 << 20
)

// checkpoint is a page's image for the events from firstIndex through Index. Its Data is nil beyond maxCheckpointSize.
type checkpoint struct {
	class.PageImage
	firstIndex class.EventIndex
	encodedAt  timeline.Instant
}

// addCheckpoint precedes a change of page.
func (l *eventLog) addCheckpoint(now timeline.Instant, page uint16) {
	cache := &l.pages
	if l.state.Board.IsPageMissing(page) || slices.ContainsFunc(cache.checkpoints, func(c *checkpoint) bool {
		return now.Sub(c.encodedAt) < minEncodeInterval || c.Page == page && now.Sub(c.encodedAt) < checkpointInterval
	}) {
		return
	}
	added := &checkpoint{class.PageImage{Page: page, Index: l.state.Index}, cache.changedAt[page], now}
	// The estimate can be twice the size. It spares the event loop the encoding of a far larger page.
	if class.EstimatePageSize(&l.state.Board, page) <= 2*maxCheckpointSize {
		if data := l.state.AppendPage(nil, page); len(data) <= maxCheckpointSize {
			added.Data = data
		}
	}
	cache.checkpoints = append(slices.Delete(cache.checkpoints, 0, max(len(cache.checkpoints)+1-maxCheckpointCount, 0)), added)
}

// rebuildPage returns the image of page after the event index, or nil if no checkpoint leads to it or another was just rebuilt.
func (l *eventLog) rebuildPage(now timeline.Instant, page uint16, index class.EventIndex) *encodedPage {
	cache := &l.pages
	isSameImage := func(p *encodedPage) bool { return p.Page == page && p.Index == index && p.base == nil }
	if found := slices.IndexFunc(cache.encoded, isSameImage); found >= 0 {
		return cache.encoded[found]
	}
	var base *checkpoint
	for _, c := range cache.checkpoints {
		if c.Page == page && c.firstIndex <= index {
			base = c
		}
	}
	if base == nil || base.Data == nil || min(index, base.Index)+1 < l.first || now.Sub(cache.rebuiltAt) < minEncodeInterval {
		return nil
	}
	events, _ := wire.DecodeEvents(l.getPageEvents(page, base.Index, index)) // AddEvent has encoded them.
	data := class.ReplayEvents(&base.PageImage, events)
	image := &encodedPage{PageImage: class.PageImage{Page: page, Index: index, Data: data}, readAt: now}
	cache.encoded, cache.rebuiltAt = append(cache.encoded, image), now
	return image
}
