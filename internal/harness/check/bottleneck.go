package check

import "zuhra.academy/classroom/internal/timeline"

// BottleneckTarget is the target of a cap that many clients share.
const BottleneckTarget = "T27"

// AddBottleneck also counts the teacher's audio frames that are captured from start until end in the row of T27.
func (r *Recorder) AddBottleneck(start, end timeline.Instant) {
	r.bottlenecks = append(r.bottlenecks, interval{start, end})
}
