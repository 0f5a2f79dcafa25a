package history

import (
	"fmt"
	"time"
)

// The check itself is overloaded if more than maxLateShare of its actions are at least lagLimit late.
const (
	lagLimit     = 16 * time.Millisecond
	maxLateShare = 0.001
)

// Lag counts how late the check's own actions were, which tells an overloaded check from a slow cluster.
type Lag struct {
	Count, LateCount int
	Maximum          time.Duration
}

// AddSample counts one action that ran lag after its due time.
func (l *Lag) AddSample(lag time.Duration) {
	l.Count++
	l.Maximum = max(l.Maximum, lag)
	if lag >= lagLimit {
		l.LateCount++
	}
}

// IsExcessive reports whether the failure of a promise about time is inconclusive.
func (l Lag) IsExcessive() bool { return float64(l.LateCount) > maxLateShare*float64(l.Count) }

func (l Lag) String() string {
	return fmt.Sprintf("%d of %d late, at most by %v", l.LateCount, l.Count, l.Maximum.Round(time.Millisecond))
}
