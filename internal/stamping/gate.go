package stamping

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Gate is a client's part, rules 5 and 6: it decides which frames the applied events permit. The zero value has applied none.
type Gate struct {
	epoch     class.Epoch
	applied   class.EventIndex
	watermark wire.Watermark
	// confirmedTimes holds, for each slot, the time of the newest watermark that has named an applied grant.
	confirmedTimes [class.SlotCount]timeline.ClassTime
}

// ApplyEvent records that the client has applied event.
func (g *Gate) ApplyEvent(event *class.Event) {
	epoch := g.epoch
	epoch.Apply(event)
	g.ApplySnapshot(event.Index, epoch)
}

// ApplySnapshot records that the client has the events through applied, which end in epoch.
func (g *Gate) ApplySnapshot(applied class.EventIndex, epoch class.Epoch) {
	if epoch.Index != g.epoch.Index {
		clear(g.confirmedTimes[:])
	}
	g.applied, g.epoch = applied, epoch
	g.AddWatermark(g.watermark)
}

// AddWatermark records a watermark from any path.
func (g *Gate) AddWatermark(watermark wire.Watermark) {
	g.watermark = watermark
	for slot, grant := range &watermark.Grants {
		if grant != 0 && grant <= g.applied && watermark.Epoch >= g.epoch.Index {
			g.confirmedTimes[slot] = max(g.confirmedTimes[slot], watermark.Time)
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
	return max(g.confirmedTimes[slot], g.epoch.Stamp).Add(class.WatermarkLifetime)
}
