package playout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// stepFilter delays a forward step of the class clock, which would make every buffered frame too old.
type stepFilter struct {
	// offset is playout's class time minus the local time.
	offset time.Duration
	// end is the time of the old timeline at which the clock stepped, or 0 without a pending step.
	end timeline.ClassTime
}

// deferClockStep returns classNow or, until the teacher's audio from before a step has played, the time of the old timeline.
func (p *Player) deferClockStep(now timeline.Instant, classNow timeline.ClassTime) timeline.ClassTime {
	previous, frames := timeline.ClassTime(now.Add(p.step.offset)), &p.voices[class.TeacherSlot].frames
	if p.position != 0 && classNow.Sub(previous) > timeline.StepThreshold {
		if p.step.end == 0 {
			p.step.end = previous
		}
		if frames.Len() > 0 && frames.Front().Capture < p.step.end {
			return previous
		}
	}
	p.step = stepFilter{offset: classNow.Sub(timeline.ClassTime(now))}
	return classNow
}
