package check

import "zuhra.academy/classroom/internal/cpu/prefetch"

// ListHotMemory adds what recording the next frames touches.
func (r *Recorder) ListHotMemory(list *prefetch.List) {
	prefetch.AddValue(list, r)
	prefetch.AddSlice(list, r.windows)
	for slot := range r.recentTracks {
		for _, t := range r.recentTracks[slot] {
			if t != nil {
				prefetch.AddValue(list, t)
				prefetch.AddTail(list, t.marks, 1)
			}
		}
	}
}
