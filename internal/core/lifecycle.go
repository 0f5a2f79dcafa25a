package core

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// startRetryInterval repeats a start that floor control has not committed.
const startRetryInterval = time.Second

// uncommittedLifecycle tracks what has happened without floor control.
type uncommittedLifecycle struct {
	startRetryAt timeline.Instant
	// cutOffAt is when this core first had the teacher during the current loss of the quorum, or 0.
	cutOffAt timeline.Instant
	// gapVersion is that of the last wire.AttestationGap that this core has recorded.
	gapVersion uint32
}

// commitAttestedStart proposes the start of a scheduled class, because the teacher's own request ends with its session.
func (h *hostedClass) commitAttestedStart(now timeline.Instant) {
	if h.upstream.Attestations[wire.AttestationStart].Version == 0 || now < h.uncommitted.startRetryAt {
		return
	}
	if state := h.channel.GetState(now); state.Lifecycle.NeedsStart && !state.Ended {
		command := h.newCommand(&class.Request{Kind: class.RequestStart})
		if h.core.floor.SendTimeout(now, &command) {
			h.uncommitted.startRetryAt = now.Add(startRetryInterval)
		}
	}
}

// recordTeacherGap marks the time in which students may hear the teacher while the log says that the class is not live.
func (h *hostedClass) recordTeacherGap(now timeline.Instant) {
	if !h.isCutOffFromQuorum(now) {
		h.uncommitted.cutOffAt = 0
		return
	}
	if h.findTeacher() == nil {
		return
	}
	h.uncommitted.cutOffAt = cmp.Or(h.uncommitted.cutOffAt, now)
	if now.Sub(h.uncommitted.cutOffAt) > floor.VisitCheckpointInterval {
		h.core.floor.RecordGap(now, h.route, &h.upstream.Clock, h.uncommitted.cutOffAt, now)
	}
}

func (h *hostedClass) recordAttestedGap(now timeline.Instant, classNow timeline.ClassTime) {
	if attestation := &h.upstream.Attestations[wire.AttestationGap]; attestation.Version > h.uncommitted.gapVersion {
		h.uncommitted.gapVersion = attestation.Version
		start, end := attestation.DecodeGap()
		h.core.floor.RecordGap(now, h.route, &h.upstream.Clock, now.Add(start.Sub(classNow)), now.Add(end.Sub(classNow)))
	}
}
