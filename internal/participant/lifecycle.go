package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// evidenceTimeout outlasts a failover and nearly every burst of loss, so that neither is shown as an outage.
const evidenceTimeout = 2 * time.Second

// ClassState is what a person can expect of the class now.
type ClassState uint8

// Class states.
const (
	// ClassConnecting lasts until playout starts.
	ClassConnecting ClassState = iota
	// ClassUnreachable means that nothing new comes from the cores or, for the teacher and speakers, that no core hears them.
	ClassUnreachable
	// ClassWaiting lasts until the class starts.
	ClassWaiting
	ClassLive
	// ClassAway means that the cores are heard, and the teacher is not.
	ClassAway
	// ClassFull means that the student waits, because no relay that it has tried has CPU time for another viewer.
	ClassFull
)

// Lifecycle describes the class for display.
type Lifecycle struct {
	State ClassState
	// NeedsStart is set until the teacher starts a class that has a scheduled start.
	NeedsStart bool
	// TeacherName is that of the newest teacher.
	TeacherName string
	// IsExclusionPending is set while nodes withhold the class for a removal or ban, and cannot learn whether it still applies.
	IsExclusionPending bool
	// RevealIndex withholds the board of a scheduled class until playout reaches this event or class.EventStart.
	// It is 0 for the teacher.
	RevealIndex class.EventIndex
	// FirstPage replaces the board's current page until playout reaches class.EventStart. It is the page that the start names or,
	// before the start, the one that this device is browsing.
	FirstPage class.FirstPage
}

// evidence holds what the log says about the class, and when each of its sources last proved to be alive. The log alone
// would go on saying that the teacher is there while floor control has no quorum.
type evidence struct {
	lifecycle                                    class.Lifecycle
	heartbeatTime, watermarkTime, teacherCapture timeline.ClassTime
	// heartbeatAt, watermarkAt and teacherFrameAt are when those times last advanced. The others are when the fact was last observed.
	heartbeatAt, watermarkAt, teacherFrameAt timeline.Instant
	teacherCoreAt, quorumAt                  timeline.Instant
	// exclusionAt is when wire.DismissalPending first arrived, or 0 once a node has served the session since.
	exclusionAt timeline.Instant
	// unackedSince is when the first frame was published after which no core has acknowledged anything, or 0.
	unackedSince timeline.Instant
	// hasRequestedStart is set once this session has submitted class.RequestStart.
	hasRequestedStart bool
	// answeredIndex is the last event that a request of this session has caused. Its answer can arrive before the event.
	answeredIndex class.EventIndex
}

func (e *evidence) recordHeartbeat(now timeline.Instant, heartbeat *wire.Heartbeat) {
	if heartbeat.Time <= e.heartbeatTime {
		return
	}
	e.heartbeatTime, e.heartbeatAt = heartbeat.Time, now
	if !isRecent(now, e.exclusionAt) {
		e.exclusionAt = 0
	}
	if heartbeat.Watermark.Time > e.watermarkTime {
		e.watermarkTime, e.watermarkAt = heartbeat.Watermark.Time, now
	}
	if heartbeat.TeacherCore != 0 {
		e.teacherCoreAt = now
	}
	if heartbeat.HasQuorum {
		e.quorumAt = now
	}
}

// recordFrame ignores video, because a new subscription gets a cached keyframe of a teacher who has left.
func (e *evidence) recordFrame(now timeline.Instant, frame *wire.Frame) {
	if frame.Stream.Slot == class.TeacherSlot && frame.IsAudio() && frame.Capture > e.teacherCapture {
		e.teacherCapture, e.teacherFrameAt = frame.Capture, now
	}
}

func (p *Participant) recordPublication(now timeline.Instant) {
	if !p.hasUnackedFrame() {
		p.evidence.unackedSince = now
	}
}

func (p *Participant) hasUnackedFrame() bool {
	since := p.evidence.unackedSince
	return since != 0 && !slices.ContainsFunc(p.routes.getCoreSources(), func(core *stream.Source) bool {
		return core.Session != nil && core.Session.HasAckSince(since)
	})
}

func (p *Participant) isUnheard(now timeline.Instant) bool {
	if p.isTeacher() {
		return !isRecent(now, p.evidence.teacherCoreAt)
	}
	return p.phase == PhaseOnStage && p.hasUnackedFrame() && !isRecent(now, p.evidence.unackedSince)
}

// forgetTimes follows a step of the class clock to an earlier time.
func (e *evidence) forgetTimes() { e.heartbeatTime, e.watermarkTime, e.teacherCapture = 0, 0, 0 }

func isRecent(now, observedAt timeline.Instant) bool {
	return observedAt != 0 && now.Sub(observedAt) <= evidenceTimeout
}

// IsWaitingForRelay reports whether the class state is ClassFull.
func (p *Participant) IsWaitingForRelay() bool {
	return p.routes.selector.IsPrimaryFull() || p.routes.selector.IsRefused()
}

func (p *Participant) getClassState(now timeline.Instant) ClassState {
	e := &p.evidence
	switch {
	case p.IsWaitingForRelay():
		return ClassFull
	case p.phase == PhaseConnecting || p.isTeacher() && e.teacherCoreAt == 0:
		return ClassConnecting
	case !isRecent(now, e.heartbeatAt) || p.isUnheard(now):
		return ClassUnreachable
	case p.needsStart():
		return ClassWaiting
	case p.isTeacher() || isRecent(now, e.teacherFrameAt) || e.lifecycle.HasTeacher && isRecent(now, e.watermarkAt):
		return ClassLive
	case e.lifecycle.HasStarted || e.teacherFrameAt != 0:
		return ClassAway
	default:
		return ClassWaiting
	}
}

func (p *Participant) addLifecycleStatus(now timeline.Instant, status *Status) {
	status.Lifecycle = Lifecycle{State: p.getClassState(now), NeedsStart: p.needsStart(), TeacherName: p.evidence.lifecycle.TeacherName}
	status.Lifecycle.IsExclusionPending = p.evidence.exclusionAt != 0 && !isRecent(now, p.evidence.exclusionAt) && p.dismissal == 0
	status.Lifecycle.RevealIndex, status.Lifecycle.FirstPage = p.getRevealIndex(), p.GetFirstPage()
	status.HasQuorum, status.HasGrant = isRecent(now, p.evidence.quorumAt), p.handoff.holder.Grant != 0
	if p.routes.selector.IsPrimaryFull() {
		// A full relay's heartbeats are further apart than evidenceTimeout.
		status.HasQuorum = stream.GetSource(p.routes.selector.GetPrimary()).GetHeartbeat().HasQuorum
	}
}

// SetProxiedAudience makes a moderator's participant count as viewerCount students, of whom at most onTimeCount are on time.
func (p *Participant) SetProxiedAudience(viewerCount, onTimeCount uint32) {
	p.proxied = wire.Audience{ViewerCount: viewerCount, OnTimeCount: min(onTimeCount, viewerCount)}
}
