// Package removals ends a student's removal on time although no core stamps it. A removal lasts class.RemovalDuration from its stamp,
// and that stamp is late while the class's cores are idle or down. Timers then counts from the commit, on the log's wall clock.
package removals

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// maxRemovalStampDelay is the time in which cores start hosting a class for a removal, and stamp it.
const maxRemovalStampDelay = 4 * time.Second

// Timers holds the removals of one class whose stamps may be late. The fields are exported for snapshots, and are nil if empty.
type Timers struct {
	Idle    []IdleRemoval
	Delayed []DelayedRemoval
	// CutOff takes each of Delayed whose stamp is late although a core has kept running, where the student may have attended.
	CutOff []DelayedRemoval
}

// CancelRemoval forgets the removal of user.
func (t *Timers) CancelRemoval(user class.UserID) {
	t.discardIdleRemoval(user)
	t.discardDelayedRemoval(user)
}

// ExpireRemovals applies a tick with statuses, and returns the students whose removals must end now.
func (t *Timers) ExpireRemovals(
	state *replicated.Class, statuses []availability.CoreStatus, watchedCores []link.NodeID, isAbsent AbsenceCheck,
) []class.UserID {
	expired := append(t.expireIdleRemovals(state), t.expireDelayedRemovals(state, statuses, watchedCores)...)
	return append(expired, t.expireCutOffRemovals(state, isAbsent)...)
}
