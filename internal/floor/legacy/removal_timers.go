package legacy

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// maxRemovalStampDelay is the time in which cores start hosting a class for a removal, and stamp it.
const maxRemovalStampDelay = 4 * time.Second

// Removals holds the removals of one class whose stamps may be late. A removal lasted class.RemovalDuration from its stamp, and that
// stamp is late while the class's cores are idle or down. Its time then counts from the commit, by the log's ticks. The fields are exported
// for snapshots, and are nil if empty.
type Removals struct {
	Idle    []IdleRemoval
	Delayed []DelayedRemoval
	// CutOff takes each of Delayed whose stamp is late although a core has kept running, where the student may have attended.
	CutOff []DelayedRemoval
	// UnixSeconds is the log's time at the last alignTimes, or 0 if no removal was listed after the last tick.
	UnixSeconds uint32
}

// alignTimes moves the removals' wall times, so that each has aged by elapsedSeconds since the last call. The log's clock can step, also
// with a change of the leader, whereas a leader paces its ticks by a monotonic clock. Time without ticks does not count.
func (t *Removals) alignTimes(state *replicated.Class, elapsedSeconds uint32) {
	if !state.HasRules(replicated.RulesOfFormat9) {
		return
	}
	// The unsigned sums are also right for a step back.
	shift := state.UnixSeconds - cmp.Or(t.UnixSeconds, state.UnixSeconds-elapsedSeconds) - elapsedSeconds
	t.UnixSeconds = state.UnixSeconds
	for index := range t.Idle {
		t.Idle[index].UnixSeconds += shift
	}
	for _, list := range [][]DelayedRemoval{t.Delayed, t.CutOff} {
		for index := range list {
			list[index].UnixSeconds += shift
			list[index].UnstampedUnixSeconds += shift
		}
	}
}

// CancelRemoval forgets the removal of user.
func (t *Removals) CancelRemoval(user class.UserID) {
	t.discardIdleRemoval(user)
	t.discardDelayedRemoval(user)
}

// ExpireRemovals applies a tick with statuses, and returns the students whose removals must end now.
func (t *Removals) ExpireRemovals(
	state *replicated.Class, statuses []availability.CoreStatus, watchedCores []link.NodeID, audience Audience,
) []class.UserID {
	t.alignTimes(state, uint32(availability.TickInterval/time.Second))
	expired := append(t.expireIdleRemovals(state), t.expireDelayedRemovals(state, statuses, watchedCores, audience.hasMissedTeacher)...)
	expired = append(expired, t.expireCutOffRemovals(state, audience.isProvenAbsent)...)
	if len(t.Idle)+len(t.Delayed)+len(t.CutOff) == 0 {
		t.UnixSeconds = 0
	}
	return expired
}
