package stamping

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// maxPendingCount bounds the watermarks that wait for events. There is one for each release within the playout delay.
const maxPendingCount = 16

// Gate decides which frames a client may put out, from the events that it has applied. The zero value has applied none.
type Gate struct {
	epoch   class.Epoch
	applied class.EventIndex
	// watermarkTime is the newest time of a watermark of epoch whose mark is applied.
	watermarkTime timeline.ClassTime
	// pending holds the newest watermark of each later mark.
	pending []wire.Watermark
}

// ApplyEvent records that the client has applied event.
func (g *Gate) ApplyEvent(event *class.Event) {
	epoch := g.epoch
	epoch.Apply(event)
	g.moveTo(event.Index, epoch)
}

// ApplySnapshot records that the client has applied the snapshot with header.
func (g *Gate) ApplySnapshot(header *class.State) { g.moveTo(header.Index, header.Epoch) }

func (g *Gate) moveTo(applied class.EventIndex, epoch class.Epoch) {
	if epoch.Index != g.epoch.Index {
		g.watermarkTime = epoch.Stamp
	}
	g.applied, g.epoch = applied, epoch
	g.pending = slices.DeleteFunc(g.pending, g.useWatermark)
}

// useWatermark returns false if watermark waits for events.
func (g *Gate) useWatermark(watermark wire.Watermark) bool {
	if g.IsCurrent(watermark.Mark) {
		g.watermarkTime = max(g.watermarkTime, watermark.Time)
	}
	return !g.IsAhead(watermark.Mark)
}

// AddWatermark records a watermark from any path.
func (g *Gate) AddWatermark(watermark wire.Watermark) {
	if g.useWatermark(watermark) {
		return
	}
	if index := slices.IndexFunc(g.pending, func(w wire.Watermark) bool { return w.Mark == watermark.Mark }); index >= 0 {
		g.pending[index].Time = max(g.pending[index].Time, watermark.Time)
	} else if len(g.pending) < maxPendingCount {
		g.pending = append(g.pending, watermark)
	}
}

// IsAhead reports whether the client has yet to apply the event mark.
func (g *Gate) IsAhead(mark class.EventIndex) bool { return mark > g.applied }

// IsCurrent reports whether the client has applied the event mark and no later epoch, and so may show a teacher's frame with it.
func (g *Gate) IsCurrent(mark class.EventIndex) bool {
	return mark != 0 && mark >= g.epoch.Index && mark <= g.applied
}

// GetSpeakerLimit returns the capture time before which every grant that the applied events leave in force still holds.
func (g *Gate) GetSpeakerLimit() timeline.ClassTime {
	return g.watermarkTime.Add(class.WatermarkLifetime)
}
