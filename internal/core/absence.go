package core

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// TeacherGracePeriod keeps the stage through a reload of the teacher's page.
const TeacherGracePeriod = 30 * time.Second

// teacherAbsence is the time since a core took the epoch from the teacher. Its zero value means that there is none.
type teacherAbsence struct {
	// duration excludes the time without a quorum, in which the teacher cannot return.
	duration time.Duration
	epoch    class.EventIndex
}

// releaseUnmoderatedSlots frees the slots that were taken before the teacher's absence. A moderator has made each later invitation.
func (h *hostedClass) releaseUnmoderatedSlots(now timeline.Instant, elapsed time.Duration) {
	lifecycle := &h.channel.GetState(now).Lifecycle
	if lifecycle.DepartureIndex == 0 || lifecycle.HasTeacher || h.stamping.Head.Epoch.IsHeldByTeacher() {
		h.absence = teacherAbsence{}
		return
	}
	h.absence.duration += elapsed
	if h.absence.epoch != lifecycle.DepartureIndex {
		h.absence = teacherAbsence{epoch: lifecycle.DepartureIndex}
	}
	// Just after an outage, this core may not have learned of the teacher's return.
	if now.Sub(h.withoutQuorumAt) <= releaseRetryInterval {
		return
	}
	for slot := class.Slot(1); slot < class.SlotCount && h.absence.duration > TeacherGracePeriod; slot++ {
		if h.stage[slot].Invitation < h.absence.epoch {
			h.requestRelease(now, slot, class.ReleaseTeacherAway)
		}
	}
}

// claimTimeout is the silence after which a teacher who waits for an epoch counts as having left.
const claimTimeout = 5 * time.Second

// claimPeriod is the time in which a teacher has kept claiming the epoch after previous.
type claimPeriod struct {
	previous          class.EventIndex
	startedAt, lastAt timeline.Instant
	// headIndex is the last committed event at startedAt.
	headIndex class.EventIndex
}

// recordClaim returns floor.EpochClaim.Wait.
func (p *claimPeriod) recordClaim(now timeline.Instant, previous, headIndex class.EventIndex) time.Duration {
	if p.startedAt == 0 || previous != p.previous || now.Sub(p.lastAt) > claimTimeout {
		*p = claimPeriod{previous: previous, startedAt: now, headIndex: headIndex}
	}
	p.lastAt = now
	return now.Sub(p.startedAt)
}
