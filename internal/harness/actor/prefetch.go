package actor

import (
	"time"

	"zuhra.academy/classroom/internal/cpu/prefetch"
)

// ListHotMemory adds what the actor touches in the next duration.
func (a *Actor) ListHotMemory(list *prefetch.List, duration time.Duration) {
	if a.participant != nil {
		prefetch.AddValue(list, a)
		prefetch.AddValue(list, &a.client.LeaveAt)
		a.participant.ListHotMemory(list, duration)
		a.recorder.ListHotMemory(list)
	}
}
