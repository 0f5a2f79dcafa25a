package legacy

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// IdleRemoval is a gateway's removal of an absent student from a class without a teacher. Nothing is left to enforce, so its minute
// counts from the commit even if no core stamps it. Any other student may attend until the stamp, behind a partition.
type IdleRemoval struct {
	_           struct{} `cbor:",toarray"`
	User        class.UserID
	Index       class.EventIndex
	UnixSeconds uint32
}

// RecordIdleRemoval follows a gateway's class.EventRemove for user, who is absent from a class without a teacher.
func (t *Removals) RecordIdleRemoval(state *replicated.Class, user class.UserID) {
	if state.HasRules(replicated.RulesOfFormat6) && state.UnixSeconds != 0 {
		t.alignTimes(state, 0)
		t.Idle = append(t.Idle, IdleRemoval{User: user, Index: state.Head.Index, UnixSeconds: state.UnixSeconds})
		t.discardDelayedRemoval(user)
	}
}

func (t *Removals) discardIdleRemoval(user class.UserID) {
	t.Idle = append([]IdleRemoval(nil), slices.DeleteFunc(t.Idle, func(removal IdleRemoval) bool { return removal.User == user })...)
}

// expireIdleRemovals applies a tick. It ends the removals whose stamp is late or missing.
func (t *Removals) expireIdleRemovals(state *replicated.Class) (expired []class.UserID) {
	for _, removal := range slices.Clone(t.Idle) {
		age := time.Duration(int64(state.UnixSeconds)-int64(removal.UnixSeconds)) * time.Second
		if age > class.RemovalDuration {
			expired = append(expired, removal.User)
		}
		if age > class.RemovalDuration || age <= maxRemovalStampDelay && removal.Index <= state.Final.Index {
			t.discardIdleRemoval(removal.User)
		}
	}
	return expired
}
