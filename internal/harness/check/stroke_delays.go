package check

import (
	"time"

	"zuhra.academy/classroom/internal/class"
)

// StrokeDelay is the time from a board operation's request until its author had the acknowledgement.
type StrokeDelay struct {
	// Submitted is the time since the start of the scenario.
	Submitted, Delay time.Duration
}

// ListStrokeDelays returns an element for each acknowledged board operation.
func (c *ClassRecord) ListStrokeDelays() (delays []StrokeDelay) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for index := range c.data.Events {
		all := c.data.Events[index].Acknowledgements
		if len(all) > 0 && all[0].Expected != nil && all[0].Expected.Kind == class.EventBoard {
			delays = append(delays, StrokeDelay{all[0].Submitted.Sub(0), all[0].Time.Sub(all[0].Submitted)})
		}
	}
	return delays
}
