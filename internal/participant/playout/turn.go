package playout

import "zuhra.academy/classroom/internal/wire"

// hasQueuedEarlierGrant reports whether a slot from which frame's speaker was released still has frames of that grant.
// Voices stall independently, so those words could otherwise follow the newer ones.
func (p *Player) hasQueuedEarlierGrant(frame *wire.Frame) bool {
	for slot := range p.voices {
		frames, released := &p.voices[slot].frames, &p.gate.released[slot].holder
		if released.Grant != 0 && released.Grant < frame.Stream.Grant && frames.Len() > 0 &&
			frames.Front().Stream.Grant == released.Grant && released.User == p.gate.getHolder(frame).User {
			return true
		}
	}
	return false
}

// hasPlayedLaterGrant reports whether frame is of a released speaker whose next grant has begun to play.
func (p *Player) hasPlayedLaterGrant(frame *wire.Frame) bool {
	released := &p.gate.released[frame.Stream.Slot].holder
	if released.Grant == 0 || released.Grant != frame.Stream.Grant {
		return false
	}
	for slot := range p.voices {
		holder := &p.gate.stage[slot]
		if holder.Grant > released.Grant && p.voices[slot].lastStream.Grant == holder.Grant && holder.User == released.User {
			return true
		}
	}
	return false
}
