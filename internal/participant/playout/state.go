package playout

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// boardProgress tracks the pages that the output lacks. The teacher's video waits for the current
// one, because its strokes belong to events before the frame.
type boardProgress struct {
	currentPage uint16
	missing     class.PageSet
	// arrived holds pages of the newest snapshot, until it and their events are applied.
	arrived             []*class.PageImage
	queuedSnapshotCount int
}

func (b *boardProgress) recordEvent(queued *queuedEvent) {
	if queued.event == nil {
		b.currentPage, b.missing = queued.header.Board.CurrentPage, queued.header.Board.GetMissingPages()
		b.queuedSnapshotCount--
	} else if queued.event.Kind == class.EventBoard && queued.event.Board.Kind == class.BoardShowPage {
		b.currentPage = queued.event.Board.Page
	}
}

func (b *boardProgress) hasCurrentPage() bool { return !b.missing.Contains(b.currentPage) }

// HandlePage applies page once playout has reached its index.
func (p *Player) HandlePage(now timeline.Instant, page *class.PageImage) {
	p.board.arrived = append(p.board.arrived, page)
	p.applyArrivedState(now)
}

// SetMutes silences a muted speaker at once, the audio in the buffer included.
func (p *Player) SetMutes(now timeline.Instant, mutes *class.Mutes) {
	p.mutes = *mutes
	p.applyArrivedState(now)
}

// GetMissedFrameCount returns the number of the teacher's audio frames that were not there in time.
func (p *Player) GetMissedFrameCount() uint32 { return p.voices[class.TeacherSlot].missedCount }

// applyArrivedState passes on the pages and mutes that the applied events allow.
func (p *Player) applyArrivedState(now timeline.Instant) {
	p.board.arrived = slices.DeleteFunc(p.board.arrived, func(page *class.PageImage) bool {
		isDue := p.board.queuedSnapshotCount == 0 && page.Index <= p.appliedEvent
		if isDue {
			p.board.missing.Remove(page.Page)
			p.output.ApplyPage(now, page)
		}
		return isDue
	})
	var muted [class.SlotCount]bool
	for slot, mute := range &p.mutes {
		muted[slot] = mute.Silences(p.stage[slot].Invitation)
	}
	if muted != p.muted {
		p.muted = muted
		p.output.HandleMutes(now, muted)
	}
}
