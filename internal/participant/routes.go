package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// uplinkDeadline is the age by which published frames must reach the core to be on time for most viewers.
	uplinkDeadline = 350 * time.Millisecond
	// lossyTrialTime is how long a standby on a lossy link must be the only source that delivers before it
	// sends the speakers' audio too. A burst of loss ends for both sources within a tick or two.
	lossyTrialTime = 60 * time.Millisecond
	// hotStandbyCapacity leaves room for a second copy of every voice.
	hotStandbyCapacity      = 1000 * congestion.Kbps
	lossyHotStandbyCapacity = 2000 * congestion.Kbps
	// recentSilence is the silence up to which a source that does not deliver yet counts as alive.
	recentSilence = 100 * time.Millisecond
	// handoverTimeout, plus a round trip, is how long the current source stays inactive for the next to deliver.
	handoverTimeout = 300 * time.Millisecond
	// On a lossy link a core is late after lateDelayShare of the playout delay, at the earliest.
	lateDelayShare = 0.4
	// coreLinger keeps the connections to the cores for a student who is invited again.
	coreLinger = 5 * time.Second
	// delayResolutionDivisor keeps changes of the playout delay below 4% from causing subscriptions.
	delayResolutionDivisor = 25
)

// frameDeadline is the playout delay that parents are told. isFixed is set if playout does not wait beyond it.
type frameDeadline struct {
	delay   time.Duration
	isFixed bool
}

// routes decides which sources send what. Handoff and failover are the same steps: activate the next
// source, merge both, and deactivate the current one once the next delivers.
type routes struct {
	upstream      *stream.Upstream
	relays, cores tier
	// current carries the audio and the requests. It is nil until a source delivers.
	current *stream.Source
	// video is current, or the source that is about to become it.
	video *stream.Source
	// handoverUntil ends the time for a usable next source to deliver, and is 0 without one.
	handoverUntil timeline.Instant

	isTeacher bool
	// generation is that of the cores. coreUsableAt is when one last served this client.
	generation   uint32
	coreUsableAt timeline.Instant

	// expectsCores is set by the owner, and opens idle connections to the cores.
	needsCores, expectsCores bool
	// changedAt is when needsCores last changed.
	changedAt timeline.Instant
	// failedOverAt is when current last changed within its tier, or 0.
	failedOverAt timeline.Instant
	updatedAt    timeline.Instant
	delay        time.Duration
	isDelayFixed bool
}

func newRoutes(upstream *stream.Upstream, config *Config) routes {
	seed := config.Identity.Session
	r := routes{
		upstream: upstream,
		relays:   tier{upstream: upstream, timers: &relayTimers, seed: seed},
		cores:    tier{upstream: upstream, timers: &coreTimers, seed: seed, policy: stream.Policy{Delay: uplinkDeadline, IsUrgent: true}},
	}
	for _, node := range config.Identity.Class.Cores.GetNodes() {
		r.cores.addCandidate(node)
	}
	for _, node := range config.Relays {
		r.relays.addCandidate(node)
	}
	if r.isTeacher = config.Identity.Role == link.RoleTeacher; !r.isTeacher && len(config.Relays) > 0 {
		r.relays.home = config.Relays[0]
		r.relays.openSources()
	}
	return r
}

func (r *routes) isCore(source *stream.Source) bool { return slices.Contains(r.cores.sources, source) }

// getSource returns the source that carries the audio, or nil before one has delivered.
func (r *routes) getSource() *stream.Source { return r.current }

// getCoreSources returns the source of every core that is dialed. The caller must not modify the slice.
func (r *routes) getCoreSources() []*stream.Source { return r.cores.sources }

// getPrimaryCore returns the core that gets the published video, or nil.
func (r *routes) getPrimaryCore() *stream.Source {
	if len(r.cores.sources) == 0 {
		return nil
	}
	return r.cores.sources[0]
}

// getStandbyCore returns the core that gets a second copy of the published audio, or nil.
func (r *routes) getStandbyCore() *stream.Source { return r.cores.standby }

// isPrimaryCoreLate reports whether the standby core's copies of audio may be the only ones.
func (r *routes) isPrimaryCoreLate(now timeline.Instant) bool { return r.cores.isFirstSuspect(now) }

// getSession returns the session of the current source, or nil.
func (r *routes) getSession() *stream.Session {
	if r.current == nil {
		return nil
	}
	return r.current.Session
}

func (r *routes) isLossy() bool { return r.getSession() != nil && r.current.Session.IsLossy() }

func (r *routes) isOnCore() bool { return r.isCore(r.current) }

// isFailingOver reports whether missing frames are more likely a dead node's than a burst's.
func (r *routes) isFailingOver(now timeline.Instant) bool {
	isLate := r.cores.isLate && r.current != nil && !r.isLossy()
	return isLate || r.failedOverAt != 0 && now.Sub(r.failedOverAt) < stream.MaxAudioAge
}

// followTeacher makes a student prefer core, if it is one of the class's.
func (r *routes) followTeacher(core link.NodeID) {
	if core != r.cores.home && r.cores.findCandidate(core) >= 0 {
		r.cores.home, r.cores.moveShift = core, 0
	}
}

// getRequestSource returns the current source, or the standby of a relay that is late. Any relay takes
// requests, so they need not wait for the takeover.
func (r *routes) getRequestSource() *stream.Source {
	if t := &r.relays; t.isLate && t.standby != nil && r.current == t.sources[0] {
		return t.standby
	}
	return r.current
}

// update sets every source's demand. It returns true if another source of the same tier has taken over the
// requests from the current one, which may have lost some.
func (r *routes) update(now timeline.Instant, needsCores bool, video wire.VideoSet, deadline frameDeadline) (hasFailedOver bool) {
	r.measureStall(now)
	r.updateCoreConnections(now, needsCores)
	if r.isTeacher {
		r.updateTeacherRelays(now)
	} else {
		r.leaveSilentCores(now)
	}
	if (deadline.delay-r.delay).Abs() > deadline.delay/delayResolutionDivisor || deadline.isFixed && !r.isDelayFixed {
		r.delay = deadline.delay
	}
	r.isDelayFixed, r.cores.minLateAge = deadline.isFixed, 0
	if r.isLossy() {
		r.cores.minLateAge = time.Duration(float64(r.delay) * lateDelayShare)
	}
	used, idle := &r.relays, &r.cores
	if needsCores {
		used, idle = idle, used
	}
	if len(used.sources) == 0 {
		return false
	}
	// Until the handoff is complete, the tier that is being left must fail over too. A joiner who finds
	// itself on stage keeps its relay likewise, because its slot may be gone before a core serves it.
	var previous *stream.Source
	if slices.Contains(idle.sources, r.current) || r.current == nil && !r.isTeacher && len(idle.sources) > 0 {
		idle.chooseSource(now, r.changedAt, r.current)
		if previous = idle.sources[0]; previous.IsDelivering(now, idle.timers.lateAge) {
			r.current = previous
		}
	} else if len(idle.sources) > 0 {
		idle.idleSources(now)
	}
	wasLate := r.relays.isLate
	used.chooseSource(now, r.changedAt, r.current)
	next := used.sources[0]
	if next != r.current && next.IsDelivering(now, used.timers.lateAge) {
		hasFailedOver = r.current != nil && (slices.Contains(used.sources, r.current) || !isUsable(now, r.current))
		if hasFailedOver {
			if r.failedOverAt = now; r.current.Session != nil {
				r.current.Session.CancelRequests()
			}
		}
		r.current = next
	}
	isLossy := r.isLossy()
	isHandingOver := r.updateHandover(now, next) && isLossy
	// Two parents must not both fill the link, so video moves as soon as the next is known to be alive.
	if r.current == nil || next == r.current || isHandingOver || next.Session != nil && next.Session.GetSilence(now) < recentSilence {
		r.video = next
	} else if r.video != next {
		r.video = r.current
	}
	used.maintainStandby(now, r.current)
	if len(idle.sources) > 0 {
		idle.maintainStandby(now, r.current)
	}
	hasRoom := r.isOnCore() && (!isLossy && r.upstream.GetCapacity() >= hotStandbyCapacity || r.upstream.GetCapacity() >= lossyHotStandbyCapacity)
	// After a failover playout waits for the missed frames, so the next core must not discard them as late.
	isDelayFixed := r.isDelayFixed && next == r.current && !r.isFailingOver(now)
	for _, t := range [...]*tier{used, idle} {
		for _, source := range t.sources {
			var demand stream.Demand
			switch {
			case source == next:
				demand = stream.Demand{Active: true, Delay: r.delay, IsDelayFixed: isDelayFixed, IsPrimary: next == r.current}
			case source == r.current && isHandingOver:
				// A lossy link has no room for every voice twice, and its playout buffer covers the change.
			case source == r.current:
				demand = stream.Demand{Active: true, Delay: r.delay, IsPrimary: true}
			case source == previous && !slices.Contains(used.sources, r.current):
				demand = stream.Demand{Active: true, IsBackup: true, Delay: r.delay}
			case t.hasCores() && hasRoom && (source == t.standby || source == t.successor):
				// The stage's delay leaves no time to notice a dead core and ask another.
				if demand = (stream.Demand{Active: true, IsBackup: true, Delay: stream.MaxAudioAge}); t.isFirstSuspect(now) {
					demand.Delay = r.delay
				}
			case t.isOnTrial(source):
				// On a lossy link most trials are mistaken, and must be cheap.
				isTeacherOnly := !t.isLate || isLossy && t.getTrialTime(now) < lossyTrialTime
				demand = stream.Demand{Active: true, IsBackup: true, TeacherOnly: isTeacherOnly, Delay: r.delay}
			}
			if source == r.video {
				demand.Video = video
			}
			source.SetDemand(demand)
		}
	}
	return hasFailedOver || !wasLate && r.getRequestSource() != r.current
}

// measureStall relies on an update at least every wire.HeartbeatInterval while the client runs.
func (r *routes) measureStall(now timeline.Instant) {
	if elapsed := now.Sub(r.updatedAt); r.updatedAt != 0 {
		r.relays.stallAllowance = min(max(elapsed-2*wire.HeartbeatInterval, r.relays.stallAllowance-elapsed, 0), maxStallAllowance)
		r.cores.stallAllowance = r.relays.stallAllowance
	}
	r.updatedAt = now
}

// updateHandover reports whether next has just been asked to take over from the current source.
func (r *routes) updateHandover(now timeline.Instant, next *stream.Source) bool {
	if next == r.current || !isUsable(now, next) {
		r.handoverUntil = 0
	} else if r.handoverUntil == 0 {
		r.handoverUntil = now.Add(next.Session.Path.GetRoundTripTime() + handoverTimeout)
	}
	return now < r.handoverUntil
}

func (r *routes) updateCoreConnections(now timeline.Instant, needsCores bool) {
	if needsCores != r.needsCores || r.changedAt == 0 {
		r.needsCores, r.changedAt = needsCores, now
		if home := r.cores.findSource(r.cores.home); needsCores && home != nil && !r.isOnCore() && isUsable(now, home) {
			r.cores.promoteSource(home)
		}
	}
	switch {
	case (needsCores || r.expectsCores) && len(r.cores.sources) == 0:
		r.cores.openSources()
	case !needsCores && !r.expectsCores && len(r.cores.sources) > 0 && !r.isOnCore() && now.Sub(r.changedAt) > coreLinger:
		r.cores.closeSources()
	}
}
