package check

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// StrokeDelay is the time from a board operation's request until its author had the acknowledgement.
type StrokeDelay struct {
	Submitted timeline.Instant
	Delay     time.Duration
}

// ListStrokeDelays returns an element for each acknowledged board operation.
func (c *ClassRecord) ListStrokeDelays() (delays []StrokeDelay) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index := range c.data.Events {
		if all := c.data.Events[index].Acknowledgements; len(all) > 0 && all[0].Expected != nil && all[0].Expected.Kind == class.EventBoard {
			delays = append(delays, StrokeDelay{all[0].Submitted, all[0].Time.Sub(all[0].Submitted)})
		}
	}
	return delays
}
