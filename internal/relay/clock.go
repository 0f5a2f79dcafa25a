package relay

import (
	"zuhra.academy/classroom/internal/timeline"
)

// No core follows a relay's clock. So a relay whose local clock has jumped steps back, and until then it dates no visit.

// detectGap relies on the deadline of parentSet.updateDemand, which runs the worker every 30 ms while it has a class.
func (w *Worker) detectGap(now timeline.Instant) {
	if now.Sub(w.runningAt) > timeline.StepThreshold {
		for _, c := range w.classes {
			if c.upstream.Clock.IsSet() {
				c.upstream.Clock.RecordGap(w.runningAt, now)
			}
		}
	}
	w.runningAt = now
}
