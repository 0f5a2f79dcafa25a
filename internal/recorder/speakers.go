package recorder

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// turn is one grant of a slot. It is known to last from start up to end, which is the newest watermark and then the release's stamp.
type turn struct {
	invitation class.EventIndex
	start, end timeline.ClassTime
}

// speakerFilter decides by capture time which frames of speakers the students heard. A core forwards some more, until it learns of a
// release or a mute. The zero value admits only the teacher.
type speakerFilter struct {
	stage class.Stage
	// turns is indexed by grant.
	turns map[class.EventIndex]*turn
	// mutes holds each slot's decisions, oldest first.
	mutes [class.SlotCount][]class.Mute
}

func (f *speakerFilter) setStage(stage *class.Stage) {
	f.stage = *stage
	if f.turns == nil {
		f.turns = map[class.EventIndex]*turn{}
	}
	for _, holder := range stage {
		if holder.Grant != 0 && f.turns[holder.Grant] == nil {
			f.turns[holder.Grant] = &turn{invitation: holder.Invitation, start: holder.Since, end: holder.Since}
		}
	}
}

func (f *speakerFilter) applyEvent(event *class.Event) {
	stage := f.stage
	stage.Apply(event)
	for slot, holder := range &f.stage {
		if ended := f.turns[holder.Grant]; ended != nil && stage[slot].Grant != holder.Grant {
			ended.end = min(ended.end.Add(class.WatermarkLifetime), event.Stamp)
		}
	}
	f.setStage(&stage)
}

func (f *speakerFilter) addWatermark(watermark *wire.Watermark) {
	for slot, grant := range watermark.Grants {
		if current := f.turns[grant]; current != nil && f.stage[slot].Grant == grant {
			current.end = max(current.end, watermark.Time)
		}
	}
}

func (f *speakerFilter) addMutes(mutes *class.Mutes) {
	for slot, mute := range mutes {
		if history := f.mutes[slot]; len(history) == 0 || mute.IsNewerThan(history[len(history)-1]) {
			f.mutes[slot] = append(history, mute)
		}
	}
}

// isUndecided reports whether viewers play frame, although a release that has not arrived can precede it.
func (f *speakerFilter) isUndecided(frame *wire.Frame) bool {
	granted := f.turns[frame.Stream.Grant]
	return granted != nil && f.stage[frame.Stream.Slot].Grant == frame.Stream.Grant &&
		frame.Capture >= granted.end && frame.Capture < granted.end.Add(class.WatermarkLifetime)
}

func (f *speakerFilter) admitsFrame(frame *wire.Frame) bool {
	if frame.Stream.Slot == class.TeacherSlot {
		return true
	}
	granted := f.turns[frame.Stream.Grant]
	if granted == nil || frame.Capture < granted.start || frame.Capture >= granted.end {
		return false
	}
	for _, mute := range slices.Backward(f.mutes[frame.Stream.Slot]) {
		if mute.Invitation == granted.invitation && mute.Version <= frame.Capture {
			return !mute.IsMuted
		}
	}
	return true
}
