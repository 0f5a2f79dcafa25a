package check

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// FrameOutcome is what one client did with one expected frame, before any excuse.
type FrameOutcome struct {
	Listener                     class.UserID
	Capture                      timeline.Instant
	IsTeacher, IsVideo, IsSpeech bool
	// IsOnTime is set for a frame that played within the audience's deadline of 1 s.
	IsOnTime bool
	Layer    int
	Delay    time.Duration
}

// reportOutcome passes f to RecorderConfig.ObserveFrame, unless it is silence that playout has trimmed.
func (e *frameEvaluator) reportOutcome(f *expectedFrame) {
	p := f.publication
	if !p.Video && f.mark&markJumped != 0 && !f.isSpeech() {
		return
	}
	e.config.ObserveFrame(FrameOutcome{
		Listener: e.config.User, Capture: f.Capture, IsTeacher: p.Teacher, IsVideo: p.Video, IsSpeech: f.isSpeech(),
		IsOnTime: f.mark.getDelay() <= liveDeadline, Layer: f.mark.getLayer(), Delay: f.mark.getDelay(),
	})
}
