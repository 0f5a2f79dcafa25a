package check

import (
	"unsafe"

	"zuhra.academy/classroom/internal/harness/hotmemory"
)

// ListHotMemory adds what recording the next frames touches.
func (r *Recorder) ListHotMemory(list *hotmemory.List) {
	hotmemory.AddValue(list, r)
	hotmemory.AddSlice(list, r.windows)
	trackSize := unsafe.Offsetof(track{}.audio)
	if r.isLight() {
		trackSize = unsafe.Offsetof(track{}.played)
	}
	for slot := range r.recentTracks {
		for _, t := range r.recentTracks[slot] {
			if t != nil {
				hotmemory.AddPrefix(list, t, trackSize)
				hotmemory.AddTail(list, t.marks, 1)
			}
		}
	}
}
