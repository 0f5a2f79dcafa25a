package actor

import (
	"time"

	"zuhra.academy/classroom/internal/harness/hotmemory"
)

// ListHotMemory adds what the actor touches in the next duration.
func (a *Actor) ListHotMemory(list *hotmemory.List, duration time.Duration) {
	if a.participant != nil {
		hotmemory.AddValue(list, a)
		hotmemory.AddValue(list, &a.client.LeaveAt)
		a.hotMemory.ListMemory(list, duration, a.participant)
		a.recorder.ListHotMemory(list)
	}
}
