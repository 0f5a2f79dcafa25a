package rules

import (
	"iter"
	"slices"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

func isMarked(recording *history.Recording, at client.ClassTime) bool {
	return slices.ContainsFunc(recording.Gaps, func(gap history.Gap) bool { return gap.Start <= at && at <= gap.End })
}

// iterateHeardFrames yields each audio frame of the teacher that any client played, and whether the replay has it.
func (c *class) iterateHeardFrames() iter.Seq2[*history.Frame, bool] {
	isServed, isYielded := map[history.Payload]bool{}, map[history.Payload]bool{}
	for _, frame := range c.Recording.ServedFrames {
		if frame.Slot == client.TeacherSlot {
			isServed[frame.Payload] = true
		}
	}
	return func(yield func(*history.Frame, bool) bool) {
		for _, frame := range c.iterateFrames() {
			if frame.Slot != client.TeacherSlot || frame.Track != history.AudioTrack || isYielded[frame.Payload] {
				continue
			}
			isYielded[frame.Payload] = true
			if !yield(frame, isServed[frame.Payload]) {
				return
			}
		}
	}
}

func checkRecordedAudio(c *class, r *result) {
	if c.Recording == nil {
		return
	}
	for frame, isServed := range c.iterateHeardFrames() {
		r.expectIn(c.findGroup(frame.Captured), isServed, "the replay lacks %+v of class time %d", frame.Payload, frame.Capture)
	}
}

func checkRecording(c *class, r *result) {
	if c.Recording == nil {
		return
	}
	r.expectTrue(c.Recording.IsFinal, "the recording did not become final")
	for frame, isServed := range c.iterateHeardFrames() {
		r.expectIn(c.findGroup(frame.Captured), isServed || isMarked(c.Recording, frame.Capture),
			"the replay lacks %+v of class time %d, and marks no gap", frame.Payload, frame.Capture)
	}
	checkRecordedEvents(c, r)
}

func checkRecordedEvents(c *class, r *result) {
	if !c.Recording.HasDisks {
		return
	}
	collected := c.collectStamps()
	for event := range c.iterateLog() {
		final := collected[event.Index].final
		stamp := c.Recording.StoredStamps[event.Index]
		r.expectIn(c.findGroup(event.At), stamp == final,
			"the recorders have event %d with the stamp %d: expected %d", event.Index, stamp, final)
	}
}

// checkRecordedSpeech checks the frames that a gateway served and those on the recorders' disks.
func checkRecordedSpeech(c *class, r *result) {
	if c.Recording == nil {
		return
	}
	releases, collected, mutes := c.mapReleases(), c.collectStamps(), c.selectRequests(history.Mute)
	mutedIntervals := map[client.EventIndex]intervals{}
	for _, mute := range mutes {
		muted := interval{c.findMuteArrival(mute) + maxStampLead, mute.End - maxStampLead}
		mutedIntervals[mute.Index] = append(mutedIntervals[mute.Index], muted)
	}
	for source, frames := range map[string][]history.Frame{"served": c.Recording.ServedFrames, "stored": c.Recording.StoredFrames} {
		for index := range frames {
			frame, defect := &frames[index], ""
			grant, release := c.log[frame.Grant], releases[frame.Grant]
			switch {
			case frame.IsCorrupt:
				defect = "a corrupt payload"
			case c.Sessions[frame.Publisher].Role == history.Teacher:
			case frame.Track != history.AudioTrack:
				defect = "a student's video"
			case frame.Slot == client.TeacherSlot || grant != nil && grant.User != c.Sessions[frame.Publisher].User:
				defect = "speech without a grant"
			case release != 0 && frame.Capture >= collected[release].final:
				defect = "speech after its release"
			case mutedIntervals[c.stages[frame.Grant][frame.Slot].Invitation].containsTime(frame.Captured):
				defect = "muted speech"
			}
			r.expectIn(source, defect == "", "the recording has %s: %+v", defect, frame)
		}
	}
}
