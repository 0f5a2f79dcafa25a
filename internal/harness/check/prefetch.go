package check

import "zuhra.academy/classroom/internal/harness/hotmemory"

// ListHotMemory adds what recording the next frames touches.
func (r *Recorder) ListHotMemory(list *hotmemory.List) {
	hotmemory.AddValue(list, r)
	hotmemory.AddSlice(list, r.windows)
	for slot := range r.recentTracks {
		for _, t := range r.recentTracks[slot] {
			if t != nil {
				hotmemory.AddValue(list, t)
				hotmemory.AddTail(list, t.marks, 1)
			}
		}
	}
}
