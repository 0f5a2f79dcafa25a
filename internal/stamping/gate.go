package stamping

import (
	"cmp"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Gate is a client's part, rules 5 and 6: it decides which frames the applied events permit. The zero value has applied none.
type Gate struct {
	epoch   class.Epoch
	applied class.EventIndex
	// newest holds the last watermark that has named a grant in each slot. By rule 7, playout is past that grant before the next starts.
	newest [class.SlotCount]wire.Watermark
}

// ApplyEvent records that the client has applied event. A grant's stamp counts as its first watermark.
func (g *Gate) ApplyEvent(event *class.Event) {
	g.applied = event.Index
	g.epoch.Apply(event)
	if event.Kind == class.EventGrant {
		watermark := wire.Watermark{Epoch: g.epoch.Index, Time: event.Stamp}
		watermark.Grants[event.Slot] = event.Index
		g.AddWatermark(watermark)
	}
}

// ApplySnapshot records that the client has the events through applied, which end in epoch.
func (g *Gate) ApplySnapshot(applied class.EventIndex, epoch class.Epoch) {
	g.applied, g.epoch = applied, epoch
}

// AddWatermark records a watermark from any path.
func (g *Gate) AddWatermark(watermark wire.Watermark) {
	for slot, grant := range &watermark.Grants {
		kept := &g.newest[slot]
		if grant != 0 && cmp.Or(cmp.Compare(watermark.Epoch, kept.Epoch), cmp.Compare(watermark.Time, kept.Time)) > 0 {
			*kept = watermark
		}
	}
}

// IsAhead reports whether the client has yet to apply the event mark.
func (g *Gate) IsAhead(mark class.EventIndex) bool { return mark > g.applied }

// IsCurrent reports whether the client has applied the event mark and no later epoch, and so may show a teacher's frame with it.
func (g *Gate) IsCurrent(mark class.EventIndex) bool {
	return mark != 0 && mark >= g.epoch.Index && mark <= g.applied
}

// GetSpeakerLimit returns the capture time before which the client may play the speaker whom its events put in slot.
func (g *Gate) GetSpeakerLimit(slot class.Slot) timeline.ClassTime {
	confirmedTime := g.epoch.Stamp
	if watermark := &g.newest[slot]; watermark.Epoch >= g.epoch.Index && watermark.Grants[slot] <= g.applied {
		confirmedTime = max(confirmedTime, watermark.Time)
	}
	return confirmedTime.Add(class.WatermarkLifetime)
}
