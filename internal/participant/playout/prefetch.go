package playout

import (
	"time"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// arrivingFrameCount is the number of a track's frames in one tick of a relay.
	arrivingFrameCount = 4
	// maxListedPayloadSize bounds what is prefetched of a frame. The CPU detects a longer scan by itself.
	maxListedPayloadSize = 4096
)

// ListHotMemory adds what playing for duration touches.
func (p *Player) ListHotMemory(list *prefetch.List, duration time.Duration) {
	prefetch.AddValue(list, p)
	p.gate.events.ListStorage(list, p.gate.events.Start(), 2)
	if p.gate.events.Len() > 0 && p.gate.events.Front().stamp <= p.position.Add(duration) {
		prefetch.AddValue(list, p.gate.events.Front().event)
	}
	prefetch.AddString(list, p.gate.self)
	for slot := range p.voices {
		prefetch.AddString(list, p.gate.stage[slot].User)
		listFrames(list, &p.voices[slot].frames, p.position.Add(duration))
		listFrames(list, &p.pictures[slot].frames, p.position.Add(duration))
	}
}

// listFrames adds the frames that are due by end, and the elements that the next call will read.
func listFrames(list *prefetch.List, frames *ring.Queue[wire.Frame], end timeline.ClassTime) {
	if frames.Len() == 0 {
		return
	}
	dueCount := 0
	for index := frames.Start(); index != frames.End() && frames.At(index).Capture <= end; index++ {
		payload := frames.At(index).Payload
		prefetch.AddSlice(list, payload[:min(len(payload), maxListedPayloadSize)])
		dueCount++
	}
	frames.ListStorage(list, frames.Start(), 2*dueCount+2)
	frames.ListStorage(list, frames.End()-1, 1+arrivingFrameCount)
}
