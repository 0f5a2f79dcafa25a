package core

import (
	"math"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
)

// grant is the interval of capture times in which user may publish in slot. It outlives its release,
// because frames from before the release are still arriving.
type grant struct {
	index, invitation class.EventIndex
	slot              class.Slot
	user              class.UserID
	from, until       timeline.ClassTime
}

type slotTimers struct {
	// heardAt is when the slot's holder was last heard from, through either core.
	heardAt, releasedAt timeline.Instant
	// invitedAt is when this core got the slot's last class.EventInvite, whose stamp can be much older.
	invitedAt timeline.Instant
	// silence is the time with a quorum since any core last heard the holder.
	silence time.Duration
	limit   publishLimit
}

// updateGrants makes grants agree with the stage, which changed at stamp.
func (h *hostedClass) updateGrants(now timeline.Instant, stamp timeline.ClassTime) {
	for index := range h.grants {
		if g := &h.grants[index]; h.stage[g.slot].Grant != g.index {
			g.until = min(g.until, stamp)
		}
	}
	h.grants = slices.DeleteFunc(h.grants, func(g grant) bool { return g.until < stamp.Add(-stamping.MaxCaptureAge) })
	for slot, holder := range &h.stage {
		if holder.Grant != 0 && h.findGrant(holder.Grant) == nil {
			h.grants = append(h.grants, grant{
				index: holder.Grant, invitation: holder.Invitation, slot: class.Slot(slot), user: holder.User, from: holder.Since,
				until: math.MaxInt64,
			})
			h.slots[slot].heardAt, h.slots[slot].silence = now, 0
		}
	}
	h.updateAccess(now)
}

func (h *hostedClass) findGrant(index class.EventIndex) *grant {
	if found := slices.IndexFunc(h.grants, func(g grant) bool { return g.index == index }); found >= 0 {
		return &h.grants[found]
	}
	return nil
}
