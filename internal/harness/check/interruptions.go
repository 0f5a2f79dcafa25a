package check

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// interruptionGap is the time without a miss that separates two interruptions.
const interruptionGap = time.Second

// Interruption is a period in which one client missed the teacher's audio, or the teacher's video was frozen, without an excuse.
type Interruption struct {
	IsVideo bool `json:"video,omitempty"`
	// Start and End are capture times since the start of the scenario. Missed is the part of that time which did not play.
	Start  time.Duration `json:"start_nanoseconds"`
	End    time.Duration `json:"end_nanoseconds"`
	Missed time.Duration `json:"missed_nanoseconds"`
}

// addInterruption takes the misses of each medium in order.
func (r *Recorder) addInterruption(isVideo bool, start timeline.Instant, missed time.Duration) {
	added := Interruption{IsVideo: isVideo, Start: start.Sub(0), End: start.Sub(0) + missed, Missed: missed}
	for index := len(r.interruptions) - 1; index >= 0; index-- {
		if last := &r.interruptions[index]; last.IsVideo == isVideo {
			if added.Start-last.End >= interruptionGap {
				break
			}
			last.End, last.Missed = added.End, last.Missed+missed
			return
		}
	}
	r.interruptions = append(r.interruptions, added)
}

// ListInterruptions returns those of the frames that have been evaluated.
func (r *Recorder) ListInterruptions() []Interruption { return r.interruptions }
