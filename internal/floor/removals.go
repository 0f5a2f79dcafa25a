package floor

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// maxRemovalStampDelay is the time in which cores start hosting a class for a removal, and stamp it.
const maxRemovalStampDelay = 4 * time.Second

// idleRemoval is a gateway's removal of an absent student from a class without a teacher. Nothing is left to enforce, so its minute
// counts from the commit even if no core stamps it. Any other student may attend until the stamp, behind a partition.
type idleRemoval struct {
	_           struct{} `cbor:",toarray"`
	User        class.UserID
	Index       class.EventIndex
	UnixSeconds uint32
}

// recordIdleRemoval follows a gateway's class.EventRemove for user.
func (c *classState) recordIdleRemoval(user class.UserID) {
	student, conditions := c.members[user], c.shard.conditions
	mayAttend := c.head.Lifecycle.HasTeacher || student != nil && c.mayBePresent(student, c.getNewestThrough())
	if conditions.HasRules(RulesOfFormat6) && conditions.UnixSeconds != 0 && !mayAttend {
		added := idleRemoval{User: user, Index: c.head.Index, UnixSeconds: conditions.UnixSeconds}
		c.lifecycle.IdleRemovals = append(c.lifecycle.IdleRemovals, added)
		c.lifecycle.discardDelayedRemoval(user)
	}
}

func (h *lifecycleHistory) discardIdleRemoval(user class.UserID) {
	h.IdleRemovals = slices.DeleteFunc(h.IdleRemovals, func(removal idleRemoval) bool { return removal.User == user })
	if len(h.IdleRemovals) == 0 {
		// A restored state has nil, and omitzero tells that from an empty slice.
		h.IdleRemovals = nil
	}
}

// expireIdleRemovals applies a tick. It ends the removals whose stamp is late or missing.
func (c *classState) expireIdleRemovals(output Output) {
	for _, removal := range slices.Clone(c.lifecycle.IdleRemovals) {
		age := time.Duration(int64(c.shard.conditions.UnixSeconds)-int64(removal.UnixSeconds)) * time.Second
		if age > class.RemovalDuration {
			c.appendEvent(class.Event{Kind: class.EventUnban, User: removal.User}, nil, output)
		}
		if age > class.RemovalDuration || age <= maxRemovalStampDelay && removal.Index <= c.final.Index {
			c.lifecycle.discardIdleRemoval(removal.User)
		}
	}
}
