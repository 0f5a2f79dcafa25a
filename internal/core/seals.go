package core

import (
	"maps"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// sealRetention spans the time from a class's preparation to its lesson.
const sealRetention = 14 * 24 * time.Hour

// idleSealDelay keeps one epoch for a series of events, such as the pages of an upload.
const idleSealDelay = 2 * time.Second

// retainedSeal is the last seal of a class that the core hosts no longer.
type retainedSeal struct {
	attestation wire.Attestation
	closedAt    timeline.Instant
}

// retainedSeals has routes without their cores as keys.
type retainedSeals map[link.ClassRoute]retainedSeal

func (h *hostedClass) getSealKey() link.ClassRoute {
	key := h.route
	key.Cores = link.Cores{}
	return key
}

// sealOwnEpoch lets a teacher continue this core's epoch without a quorum, after the core has given up the class.
func (h *hostedClass) sealOwnEpoch() {
	if s := &h.stamping; s.stamper.ID != 0 && s.stamper.ID == s.Head.Epoch.Holder {
		s.stamper.SealEpoch()
		s.AddStamps(&s.stamper.Output.Stamps)
		h.exchangeSeal()
	}
}

// continueSealedEpoch keeps the speakers on after the planned stop or the restart of the core that held the epoch, while no core can
// claim the next. It leaves that to a teacher's session if there is one, because that session may know of a later epoch.
func (h *hostedClass) continueSealedEpoch(now timeline.Instant, classNow timeline.ClassTime) {
	if h.stamping.IsSealedByCore() && h.isCutOffFromQuorum(now) && !h.hasLiveTeacher() {
		h.stamping.RenewWatermark(classNow)
	}
}

// GetSealedEpoch returns the last epoch of the class id that this core has held, if it has sealed that epoch, and otherwise 0.
func (c *Core) GetSealedEpoch(id class.ID) class.EventIndex {
	if hosted := c.findClass(id); hosted != nil && hosted.stamping.stamper.Output.Stamps.IsSealed {
		return hosted.stamping.stamper.Output.Stamps.Epoch
	}
	return 0
}

// sealIdleEpoch seals this core's epoch while the class waits for its first teacher with nothing to stamp, because the core
// cannot do so after a crash.
func (h *hostedClass) sealIdleEpoch(classNow timeline.ClassTime) {
	s := &h.stamping
	isIdle := s.Head.Grants == wire.Grants{} && s.Stamps.Index == s.Head.Index && classNow.Sub(s.lastStamp) > idleSealDelay
	if isIdle && s.Head.Epoch.Teacher == 0 && !s.Stamps.IsSealed {
		h.sealOwnEpoch()
	}
}

// retainSeal precedes the close of the class, after which no other node or client may have its seal.
func (h *hostedClass) retainSeal(now timeline.Instant) {
	h.sealOwnEpoch()
	maps.DeleteFunc(h.core.seals, func(_ link.ClassRoute, seal retainedSeal) bool { return now.Sub(seal.closedAt) > sealRetention })
	if seal := h.upstream.Attestations[wire.AttestationSeal]; seal.Version != 0 && h.endedAt == 0 {
		h.core.seals[h.getSealKey()] = retainedSeal{seal, now}
	}
}

func (h *hostedClass) restoreSeal() {
	if seal, isRetained := h.core.seals[h.getSealKey()]; isRetained {
		h.channel.SignAttestation(seal.attestation)
		delete(h.core.seals, h.getSealKey())
	}
}
