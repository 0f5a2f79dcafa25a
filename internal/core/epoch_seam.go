package core

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// getEpoch returns 0, because leases have no epochs.
func (h *hostedClass) getEpoch() class.EventIndex { return 0 }

// getTeacherTime returns 0, because only its frames show a teacher to every core.
func (h *hostedClass) getTeacherTime() timeline.ClassTime { return 0 }
