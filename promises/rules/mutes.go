package rules

import (
	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

// checkMutes checks that a client plays nothing of a slot that it reports as muted, and that no client plays audio that was
// captured recoveryTime after the first client other than the author learned of the mute.
func checkMutes(c *class, r *result) {
	mutedIntervals := map[client.EventIndex]intervals{}
	for _, mute := range c.selectRequests(history.Mute) {
		// Audio that is buffered at the unmute may play.
		muted := interval{c.findMuteArrival(mute) + recoveryTime, mute.End - playoutDeadline}
		mutedIntervals[mute.Index] = append(mutedIntervals[mute.Index], muted)
	}
	for listener, frame := range c.iterateFrames() {
		if frame.Track == history.AudioTrack && frame.Slot != client.TeacherSlot {
			muted := mutedIntervals[c.stages[frame.Grant][frame.Slot].Invitation]
			r.expectTrue(!frame.IsMuted && !muted.containsTime(frame.Captured),
				"%v played %+v, muted in %v", sessionLabel{listener}, frame, muted)
		}
	}
}

// findMuteArrival returns the first time at which a session other than the author reported mute, or history.Never.
func (c *class) findMuteArrival(mute *history.Request) history.Time {
	arrival := history.Never
	for _, session := range c.Sessions {
		for _, mutes := range session.Mutes {
			for slot, occupant := range c.stages[mutes.AppliedIndex] {
				if session.ID != mute.Session && mutes.At >= mute.Start && mutes.IsMuted[slot] && occupant.Invitation == mute.Index {
					arrival = min(arrival, mutes.At)
				}
			}
		}
	}
	return arrival
}
