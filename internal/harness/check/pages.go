package check

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	minPageTimeout = 30 * time.Second
	// minPageBytesPerSecond is the rate at which hidden pages load on a link that the media fill (docs/media.md).
	minPageBytesPerSecond = 2000
)

// getPageTimeout returns the time without a further page after which the pages in missing count as lost.
func (d *classData) getPageTimeout(missing *class.PageSet) time.Duration {
	sizes, largestSize, shownPage := map[uint16]int{}, 0, uint16(0)
	for index := range d.Events {
		switch event := d.Events[index].Event; {
		case event == nil || event.Kind != class.EventBoard:
		case event.Board.Kind == class.BoardShowPage:
			shownPage = event.Board.Page
		case missing.Contains(event.Board.Page):
			sizes[event.Board.Page] += len(class.AppendCompactEvent(nil, event))
			largestSize = max(largestSize, sizes[event.Board.Page])
		}
	}
	if missing.Contains(shownPage) {
		return minPageTimeout
	}
	return max(minPageTimeout, time.Duration(largestSize)*time.Second/minPageBytesPerSecond)
}

// ApplyPage implements participant.Output. The audit compares the page with the replayed events.
func (r *Recorder) ApplyPage(local timeline.Instant, page *class.PageImage) {
	now, present := r.convertTime(local)
	if !present {
		r.drain.missingPages.Remove(page.Page)
		return
	}
	e := &r.events
	isValid := e.missingPages.Contains(page.Page) && page.Index >= e.snapshotIndex && page.Index <= e.index
	if r.addVerdict(metricEventOrder, now, failIf(!isValid)); !isValid {
		return
	}
	e.missingPages.Remove(page.Page)
	e.loadedAt = now
	record, classRecord := snapshotRecord{
		Index:  page.Index,
		Digest: computePageDigest(page.Page, page.Data),
		Page:   page.Page,
		IsPage: true,
	}, r.config.Class
	classRecord.updateData(func(data *classData) {
		// The snapshot that this page completes has created the map.
		if !classRecord.seenSnapshots[record] {
			classRecord.seenSnapshots[record] = true
			data.Snapshots = append(data.Snapshots, record)
		}
	})
}

// HandleMutes implements participant.Output. A muted speaker's frames are not excused.
func (r *Recorder) HandleMutes(timeline.Instant, [class.SlotCount]bool) {}

// matchesState reports whether the record is of a page of state, of its header, or of all of it.
func (s *snapshotRecord) matchesState(state *class.State) bool {
	if s.IsPage {
		return s.Digest == computePageDigest(s.Page, state.AppendPage(nil, s.Page))
	}
	header, err := class.DecodeState(class.AppendStateHeader(nil, state))
	return err == nil && s.Digest == computeStateDigest(header) || s.Digest == computeStateDigest(*state)
}
