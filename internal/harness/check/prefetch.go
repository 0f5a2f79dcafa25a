package check

import "zuhra.academy/classroom/internal/cpu/prefetch"

// ListHotMemory adds what recording the next frames touches.
func (r *Recorder) ListHotMemory(list *prefetch.List) {
	prefetch.AddValue(list, r)
	prefetch.AddSlice(list, r.windows)
	prefetch.AddSlice(list, r.drift.samples[:min(8, cap(r.drift.samples))])
	for slot := range r.recentTracks {
		for _, t := range r.recentTracks[slot] {
			if t != nil {
				prefetch.AddValue(list, t)
				prefetch.AddTail(list, t.marks, 1)
			}
		}
	}
}
