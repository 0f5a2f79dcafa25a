package core

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// startRetryInterval repeats a start that floor control has not committed.
const startRetryInterval = time.Second

// uncommittedLifecycle tracks what has happened without floor control.
type uncommittedLifecycle struct {
	startRetryAt timeline.Instant
	// gapVersion is that of the last wire.AttestationGap that this core has recorded.
	gapVersion uint32
}

// commitAttestedStart proposes the start of a scheduled class, because the teacher's own request ends with its session.
func (h *hostedClass) commitAttestedStart(now timeline.Instant) {
	if state := h.channel.GetState(now); !state.Lifecycle.NeedsStart || state.Ended {
		return
	}
	start, epoch := h.upstream.Attestations.GetStart(), &h.stamping.Head.Epoch
	if !start.HasStarted && start.Session != epoch.Teacher && start.Epoch < epoch.Index {
		h.channel.SignAttestation(wire.NewStartAttestation(wire.Start{Epoch: epoch.Index, Session: epoch.Teacher}))
	}
	if start.HasStarted && start.Session >= epoch.Teacher && now >= h.uncommitted.startRetryAt {
		request := class.Request{Kind: class.RequestStart}
		class.SetFirstPage(&request, start.Page)
		command := h.newCommand(&request)
		if h.core.floor.SendTimeout(now, &command) {
			h.uncommitted.startRetryAt = now.Add(startRetryInterval)
		}
	}
}

func (h *hostedClass) hasLiveTeacher() bool {
	return slices.ContainsFunc(h.teachers, func(p *person) bool { return !p.isSilent && !p.IsDismissed() })
}

// recordTeacherGap reports when the class has its teacher, whatever the log says. No node is a core's parent, so a core that cannot
// report tells the teacher's client, which passes that on to every core that it reaches.
func (h *hostedClass) recordTeacherGap(now timeline.Instant) {
	if !h.hasLiveTeacher() {
		return
	}
	clock, attestations := &h.upstream.Clock, &h.upstream.Attestations
	classNow := clock.GetClassTime(now)
	// A teacher sends no media before the start.
	hasStarted := h.path.frameTime != 0 || attestations.GetStart().HasStarted || h.channel.GetState(now).Lifecycle.HasStarted
	if hasStarted && h.findTeacher() != nil {
		h.core.floor.RecordPeriod(h.route, clock, attendance.TeacherNode, now.Add(-attendance.TeacherPeriodLead), now)
	}
	if start, isFound := h.core.floor.FindOpenGap(now, h.route); isFound {
		// Every person gets each attestation, so one core's stands for all.
		if _, end, _ := attestations[wire.AttestationGap].DecodeGap(); classNow.Sub(end) >= attendance.VisitCheckpointInterval {
			h.channel.SignAttestation(wire.NewGapAttestation(clock.GetClassTime(start), classNow, h.route.Cores))
		}
	}
}

func (h *hostedClass) recordAttestedGap(now timeline.Instant, classNow timeline.ClassTime) {
	if attestation := &h.upstream.Attestations[wire.AttestationGap]; attestation.Version > h.uncommitted.gapVersion {
		h.uncommitted.gapVersion = attestation.Version
		start, end, cores := attestation.DecodeGap()
		for _, core := range cores.GetNodes() {
			h.core.floor.RecordPeriod(h.route, &h.upstream.Clock, core, now.Add(start.Sub(classNow)), now.Add(end.Sub(classNow)))
		}
	}
}
