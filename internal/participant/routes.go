package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/selection"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// journal/source-selection.md has the measurements behind these values.
const (
	// relayMaxAge is two and a half ticks, and coreMaxAge five heartbeats.
	relayMaxAge = 200 * time.Millisecond
	coreMaxAge  = 100 * time.Millisecond
	// Cores announce a lost peer unasked, so a lossy link on stage can outwait most of its bursts before a trial.
	coreLateAgePerLoss = 2 * time.Second
	maxLateLossRate    = 0.1
	// slowLateAge applies where a mistaken trial would make the primary later still: on a narrow link, and
	// between overloaded relays, whose ticks are longer than relayMaxAge.
	slowLateAge = 600 * time.Millisecond
	// suspectAge is two missed heartbeats, which a clean link hardly ever loses.
	suspectAge = 50 * time.Millisecond

	relayMoveDelay, maxRelayMoveDelay = 15 * time.Second, 2 * time.Minute
	coreMoveDelay                     = 200 * time.Millisecond
	moveHoldTime                      = 300 * time.Millisecond
	standbyDelay                      = 1500 * time.Millisecond
	// searchDelay outlasts a failover of the teacher, during which every parent of every viewer is late.
	searchDelay = 600 * time.Millisecond

	// hotStandbyCapacity leaves room for a second copy of every voice.
	hotStandbyCapacity      = 1000 * congestion.Kbps
	lossyHotStandbyCapacity = 2000 * congestion.Kbps
	// delayResolutionDivisor keeps changes of the playout delay below 4% from causing subscriptions.
	delayResolutionDivisor = 25
)

// frameDeadline is the playout delay that parents are told. isFixed is set if playout does not wait beyond it.
type frameDeadline struct {
	delay   time.Duration
	isFixed bool
}

// routes turns the selection's choice of parents into their subscriptions.
type routes struct {
	upstream *stream.Upstream
	selector selection.Selector
	candidateState

	// current is the primary's source once any has delivered, and requestSource takes the requests.
	current, requestSource *stream.Source
	// coreSources holds every core that is dialed, and backupCores those that get a second copy of the published audio.
	coreSources, backupCores []*stream.Source
	primaryCore, standbyCore *stream.Source
	// failedOverAt is when a failing primary was last replaced, or 0.
	failedOverAt timeline.Instant
	delay        time.Duration
	isDelayFixed bool
}

// getSource returns the source that carries the audio, or nil before one has delivered.
func (r *routes) getSource() *stream.Source { return r.current }

// getSession returns the session of the source that carries the audio, or nil.
func (r *routes) getSession() *stream.Session {
	if r.current == nil {
		return nil
	}
	return r.current.Session
}

// getRequestSource returns the source that takes requests, or nil.
func (r *routes) getRequestSource() *stream.Source { return r.requestSource }

// getCoreSources returns the source of every core that is dialed. The caller must not modify the slice.
func (r *routes) getCoreSources() []*stream.Source { return r.coreSources }

// getPrimaryCore returns the core that gets the published video, or nil.
func (r *routes) getPrimaryCore() *stream.Source { return r.primaryCore }

// getStandbyCore returns the best core after the primary one, or nil.
func (r *routes) getStandbyCore() *stream.Source { return r.standbyCore }

// getBackupCores returns the standby core, and any other that does not hear the primary one.
func (r *routes) getBackupCores() []*stream.Source { return r.backupCores }

// isCutOffFromPrimary reports whether core lacks the teacher's stream from the primary core, so that
// its viewers depend on the publisher's own copy.
func (r *routes) isCutOffFromPrimary(core *stream.Source) bool {
	teacherCore := r.primaryCore.GetHeartbeat().TeacherCore
	return core.GetHeartbeat().Time != 0 && teacherCore != 0 && core.GetHeartbeat().TeacherCore != teacherCore
}

// isPrimaryCoreLate reports whether the standby core's copies of audio may be the only ones on a clean link, so that
// they need the redundancy of the primary's.
func (r *routes) isPrimaryCoreLate(now timeline.Instant) bool {
	core := r.primaryCore
	return core != nil && core.Session != nil && !core.Session.IsLossy() && core.GetHeartbeatAge(now) > suspectAge
}

func (r *routes) isCore(source *stream.Source) bool { return slices.Contains(r.coreSources, source) }

func (r *routes) isOnCore() bool { return r.isCore(r.current) }

func (r *routes) isLossy() bool { return r.getSession() != nil && r.current.Session.IsLossy() }

// isFailingOver reports whether missing frames are more likely a dead node's than a burst's.
func (r *routes) isFailingOver(now timeline.Instant) bool {
	isLate := r.isOnCore() && r.selector.IsPrimaryFailing() && !r.isLossy()
	return isLate || r.failedOverAt != 0 && now.Sub(r.failedOverAt) < stream.MaxAudioAge
}

// update chooses the sources and sets their demands. It returns true if the requests have left a source
// that may have lost some.
func (r *routes) update(now timeline.Instant, needsCores bool, video wire.VideoSet, deadline frameDeadline) (repeatsRequests bool) {
	r.updateCoreCandidates(now, needsCores)
	if r.selector.Update(now, r.getConditions(needsCores)) && r.current != nil {
		r.failedOverAt = now
		if r.current.Session != nil {
			r.current.Session.CancelRequests()
		}
	}
	primary := stream.GetSource(r.selector.GetPrimary())
	if primary == nil {
		return false
	}
	if r.current != nil || primary.GetHeartbeat().Time != 0 {
		r.current = primary
	}
	r.findCores()
	if (deadline.delay-r.delay).Abs() > deadline.delay/delayResolutionDivisor || deadline.isFixed && !r.isDelayFixed {
		r.delay = deadline.delay
	}
	r.isDelayFixed = deadline.isFixed
	for _, parent := range r.selector.GetParents() {
		source := stream.GetSource(parent)
		source.SetDemand(r.getDemand(now, parent, video))
		source.SetSearching(r.selector.IsStranded())
	}
	return r.updateRequestSource(now, primary)
}

func (r *routes) getConditions(needsCores bool) selection.Conditions {
	conditions := selection.Conditions{
		MaxAge: relayMaxAge, MoveDelay: relayMoveDelay, MaxMoveDelay: maxRelayMoveDelay, LossRate: r.upstream.GetLossRate(),
	}
	if needsCores {
		conditions.Tier = selection.TierStage
	}
	if primary := r.selector.GetPrimary(); primary != nil && primary.Tier == selection.TierStage {
		conditions.MaxAge, conditions.MoveDelay, conditions.MaxMoveDelay = coreMaxAge, coreMoveDelay, coreMoveDelay
		conditions.LateAge = coreMaxAge + time.Duration(min(conditions.LossRate, maxLateLossRate)*float64(coreLateAgePerLoss))
	} else if r.selector.IsEveryParentOverloaded() {
		conditions.MaxAge = slowLateAge
	}
	if capacity := r.upstream.GetCapacity(); capacity > 0 && capacity < stream.NarrowCapacity {
		conditions.MaxAge = slowLateAge
	}
	conditions.LateAge = max(conditions.LateAge, conditions.MaxAge)
	return conditions
}

func (r *routes) findCores() {
	r.coreSources, r.backupCores, r.primaryCore, r.standbyCore = r.coreSources[:0], r.backupCores[:0], nil, nil
	for _, parent := range r.selector.GetParents() {
		if parent.Tier == selection.TierStage {
			r.coreSources = append(r.coreSources, stream.GetSource(parent))
		}
	}
	if len(r.coreSources) == 0 {
		return
	}
	primary := r.selector.FindBestInTier(selection.TierStage, nil)
	r.primaryCore, r.standbyCore = stream.GetSource(primary), stream.GetSource(r.selector.FindBestInTier(selection.TierStage, primary))
	for _, core := range r.coreSources {
		if r.standbyCore != nil && core != r.primaryCore && (core == r.standbyCore || r.isCutOffFromPrimary(core)) {
			r.backupCores = append(r.backupCores, core)
		}
	}
}

func (r *routes) getDemand(now timeline.Instant, parent *selection.Parent, video wire.VideoSet) stream.Demand {
	backup := stream.Demand{Active: true, IsBackup: true, Delay: r.delay}
	switch {
	case parent == r.selector.GetPrimary():
		// After a failover playout waits for the missed frames, so the next core must not discard them as late.
		return stream.Demand{Active: true, IsPrimary: true, Video: video, Delay: r.delay, IsDelayFixed: r.isDelayFixed && !r.isFailingOver(now)}
	case stream.GetSource(parent) == r.standbyCore && r.hasRoomForTwoCores() && !r.standbyCore.GetState().IsDraining:
		// The stage's delay leaves no time to notice a dead core and ask another.
		if !r.isPrimaryCoreLate(now) && parent != r.selector.GetTrial() {
			backup.Delay = stream.MaxAudioAge
		}
		return backup
	case parent == r.selector.GetTrial():
		// On a lossy link most suspicions are mistaken, and must be cheap.
		backup.TeacherOnly = !r.selector.IsPrimaryFailing() || r.isLossy() && !r.selector.IsChallengerLeading()
		return backup
	default:
		return stream.Demand{}
	}
}

func (r *routes) hasRoomForTwoCores() bool {
	capacity := r.upstream.GetCapacity()
	return r.isOnCore() && (capacity >= lossyHotStandbyCapacity || capacity >= hotStandbyCapacity && !r.isLossy())
}

// updateRequestSource leaves the pending requests with a previous source that works, because it still answers them.
func (r *routes) updateRequestSource(now timeline.Instant, primary *stream.Source) (repeatsRequests bool) {
	previous := r.requestSource
	if r.current != nil {
		r.requestSource = stream.GetSource(r.selector.GetRequestParent())
	}
	if previous == nil || previous == r.requestSource {
		return false
	}
	return r.requestSource != primary || r.failedOverAt == now || !previous.GetHeartbeat().HasQuorum || !previous.IsResponsive(now)
}
