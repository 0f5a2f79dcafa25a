package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stamping"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// This file carries the messages of package stamping between floor control, the teacher and the peers.

// reportDelay is how long a core leaves a report to the holder's own core, so that a stamp costs one log entry.
const reportDelay = 300 * time.Millisecond

// stampingState is a class's part in stamping on one core.
type stampingState struct {
	sequencer stamping.Sequencer
	// stamper is nil until this core first claims an epoch, as id.
	stamper *stamping.Stamper
	id      uint64
	// claimAt is when this core claims the epoch unless it stops needing a holder, or 0.
	claimAt timeline.Instant
	// heardAt is the newest watermark of any core that reaches floor control.
	heardAt timeline.ClassTime
	// teacherTime is the newest watermark of a teacher, and lastStamp the newest stamp of a forwarded event.
	teacherTime, lastStamp timeline.ClassTime
	heldFrames             [class.SlotCount][]heldFrame
}

// getEpoch returns the newest epoch that this core knows of.
func (h *hostedClass) getEpoch() class.EventIndex { return h.stamping.sequencer.Head.Epoch.Index }

// getTeacherTime returns the time of the newest watermark that a teacher has sent to any core that this one hears, or 0.
func (h *hostedClass) getTeacherTime() timeline.ClassTime { return h.stamping.teacherTime }

func (h *hostedClass) getWatermark() wire.Watermark { return h.stamping.sequencer.Stamps.Watermark }

// handleCommittedEvent receives floor control's events, in order.
func (h *hostedClass) handleCommittedEvent(now timeline.Instant, event class.Event) {
	h.stamping.sequencer.AddEvent(now, &event)
	if event.Stamp != 0 {
		h.upstream.Merger.AddEvent(now, &event)
	}
}

// handleProgress asks floor control for the final stamps that have not come from the holder.
func (h *hostedClass) handleProgress(now timeline.Instant, update *floor.Update) {
	h.stamping.heardAt = update.HolderTime
	h.stamping.sequencer.SetFinalIndex(update.FinalIndex)
	h.forwardStampedEvents(now)
	if h.stamping.sequencer.IsWaitingFor(update.FinalIndex) {
		h.core.floor.Watch(now, h.route, h.upstream.Merger.GetNextEvent())
	}
}

// HandleHead implements fanout.Ingest.
func (h *hostedClass) HandleHead(head *wire.Head) { h.stamping.sequencer.AddHead(head) }

// HandleStamps implements fanout.Ingest. It ignores what no holder can have sent.
func (h *hostedClass) HandleStamps(now timeline.Instant, sender *fanout.Subscriber, stamps *wire.Stamps) {
	if !h.upstream.Clock.IsSet() {
		return
	}
	classNow := h.upstream.Clock.GetClassTime(now)
	if identity := &sender.Identity; stamps.IsClaiming && identity.Role == link.RoleTeacher && stamps.PreviousEpoch >= h.getEpoch() {
		claim := floor.EpochClaim{Previous: stamps.PreviousEpoch, Holder: identity.Session, User: identity.User, Name: identity.Name}
		h.sendClaim(now, claim)
	}
	limit := classNow.Add(timeline.StepThreshold)
	isInFuture := stamps.Watermark.Time > limit || slices.ContainsFunc(stamps.Recent, func(s wire.Stamp) bool { return s.Time > limit })
	if stamps.Epoch == 0 || stamps.Epoch > h.getEpoch() || isInFuture || !h.stamping.sequencer.AddStamps(stamps) {
		return
	}
	if h.stamping.sequencer.Head.Epoch.IsHeldByTeacher() {
		h.stamping.teacherTime = stamps.Watermark.Time
	}
}

func (h *hostedClass) sendClaim(now timeline.Instant, claim floor.EpochClaim) {
	claim.Class, claim.Time = h.route.ID, h.upstream.Clock.GetClassTime(now)
	h.core.floor.SendClaim(now, claim)
}

// advanceStamping runs once the class clock is set.
func (h *hostedClass) advanceStamping(now timeline.Instant) {
	s, classNow := &h.stamping, h.upstream.Clock.GetClassTime(now)
	if s.stamper != nil {
		s.stamper.HandleHead(&s.sequencer.Head)
		s.stamper.Advance(classNow)
		s.sequencer.AddStamps(&s.stamper.Stamps)
	}
	reportAt := now.Add(reportDelay)
	if s.stamper != nil && s.stamper.IsHolder(classNow) || h.findTeacher() != nil {
		reportAt = now
	}
	h.forwardStampedEvents(now)
	h.releaseHeldFrames(now)
	s.sequencer.TakeReports(func(epoch, previous class.EventIndex, stamp wire.Stamp) {
		report := floor.StampReport{Class: h.route.ID, Epoch: epoch, Previous: previous, Index: stamp.Index, Stamp: stamp.Time}
		h.core.floor.ReportStamp(report, reportAt)
	})
	h.core.floor.SetHolderTime(h.route.ID, h.getWatermark().Time)
	h.claimEpochIfNeeded(now, classNow)
	h.sendStampingState(now)
}

func (h *hostedClass) forwardStampedEvents(now timeline.Instant) {
	for merger := &h.upstream.Merger; ; {
		event := h.stamping.sequencer.TakeEvent(merger.GetNextEvent())
		if event == nil {
			return
		}
		h.core.stampedEvents++
		merger.AddEvent(now, event)
	}
}

func (h *hostedClass) claimEpochIfNeeded(now timeline.Instant, classNow timeline.ClassTime) {
	s := &h.stamping
	hasSpeakers := slices.ContainsFunc(h.stage[:], func(slot class.SlotState) bool { return slot.Grant != 0 })
	switch {
	case !s.sequencer.NeedsHolder(now, classNow, s.heardAt, hasSpeakers) || !h.core.floor.HasQuorum(now, h.route.ID):
		s.claimAt = 0
	case s.claimAt == 0:
		s.claimAt = now.Add(stamping.ClaimInterval)
	case now >= s.claimAt:
		if s.stamper == nil {
			// The time tells this process from an earlier one, whose epoch it must not continue.
			s.id = uint64(classNow)<<16 | uint64(h.core.config.Self)
			s.stamper = stamping.NewStamper(s.id, nil)
		}
		s.claimAt = 0
		h.sendClaim(now, floor.EpochClaim{Previous: h.getEpoch(), Holder: s.id})
	}
}

// sendStampingState gives the head to the teachers, and the head and the stamps to the peers. So any path through the
// cores connects the holder with floor control.
func (h *hostedClass) sendStampingState(now timeline.Instant) {
	s := &h.stamping.sequencer
	for _, p := range h.teachers {
		if p.headSender.Send(now, &p.Session, p.carriesMedia(), s.HeadVersion, func() []byte { return wire.AppendHead(nil, &s.Head) }) {
			h.core.server.Wake(now, p.Subscriber)
		}
	}
	for _, p := range h.peers {
		p.SendHead(now, s.HeadVersion, &s.Head)
		p.SendStamps(now, true, s.StampsVersion, &s.Stamps)
	}
}
