package stamping

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// confirmation is what a watermark says about one slot.
type confirmation struct {
	epoch, grant class.EventIndex
	time         timeline.ClassTime
}

// Gate is a client's part, rules 5 and 6: it decides which frames the applied events permit. The zero value has applied none.
type Gate struct {
	epoch   class.Epoch
	applied class.EventIndex
	// latest holds each slot's last confirmation. One that waits for its grant is kept, because a client may
	// apply a short grant only after the watermarks have ceased to name it.
	latest [class.SlotCount]confirmation
	// confirmedTimes holds, for each slot, the newest stamp of an applied grant, or time of a watermark that has named one.
	confirmedTimes [class.SlotCount]timeline.ClassTime
}

// ApplyEvent records that the client has applied event.
func (g *Gate) ApplyEvent(event *class.Event) {
	epoch := g.epoch
	epoch.Apply(event)
	g.ApplySnapshot(event.Index, epoch)
	if event.Kind == class.EventGrant {
		g.confirmedTimes[event.Slot] = max(g.confirmedTimes[event.Slot], event.Stamp)
	}
}

// ApplySnapshot records that the client has the events through applied, which end in epoch.
func (g *Gate) ApplySnapshot(applied class.EventIndex, epoch class.Epoch) {
	if epoch.Index != g.epoch.Index {
		clear(g.confirmedTimes[:])
	}
	g.applied, g.epoch = applied, epoch
	g.AddWatermark(wire.Watermark{})
}

// AddWatermark records a watermark from any path, and uses the confirmations whose grants are applied.
func (g *Gate) AddWatermark(watermark wire.Watermark) {
	for slot, grant := range &watermark.Grants {
		latest := &g.latest[slot]
		if grant != 0 && (latest.grant <= g.applied || grant <= latest.grant) {
			*latest = confirmation{watermark.Epoch, grant, watermark.Time}
		}
		if latest.grant <= g.applied && latest.epoch >= g.epoch.Index {
			g.confirmedTimes[slot] = max(g.confirmedTimes[slot], latest.time)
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
