package participant

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// When the current source's heartbeat is this late, the standby sends the teacher's audio too. A
	// burst of loss also triggers that, at the cost of a few duplicate frames.
	relayLateAge = 200 * time.Millisecond
	coreLateAge  = 120 * time.Millisecond
	// The standby takes over when it has delivered for this long while the current source stays late.
	// A burst silences both, and at its end either may be heard first.
	cleanTakeoverDelay = 60 * time.Millisecond
	lossyTakeoverDelay = 350 * time.Millisecond
	// firstHeartbeatTimeout, plus a round trip, is the time for a new subscription to deliver.
	firstHeartbeatTimeout = 700 * time.Millisecond
	// uplinkDeadline is the age by which published frames must reach the core to be on time for most viewers.
	uplinkDeadline = 350 * time.Millisecond
	// dialHeadStart is how long the preferred source may take to connect before the standby is used.
	dialHeadStart = 1500 * time.Millisecond
	// coreLinger keeps the connections to the cores for a student who is invited again.
	coreLinger = 5 * time.Second
	// delayResolutionDivisor keeps changes of the playout delay below 4% from causing subscriptions.
	delayResolutionDivisor = 25
)

// tier is the preferred source and the standby of one kind: relays or cores.
type tier []*stream.Source

// routes decides which sources send what. Handoff and failover are the same steps: activate the next
// source, merge both, and deactivate the current one once the next delivers.
type routes struct {
	upstream      *stream.Upstream
	coreNodes     link.Cores
	relays, cores tier
	// current carries the video and the requests. It is nil until a source delivers.
	current *stream.Source

	needsCores bool
	// changedAt is when needsCores last changed.
	changedAt timeline.Instant
	// takeoverAt is when the standby replaces a late source, or 0.
	takeoverAt timeline.Instant
	delay      time.Duration
}

func newRoutes(upstream *stream.Upstream, config *Config) routes {
	r := routes{upstream: upstream, coreNodes: config.Identity.Class.Cores}
	var candidates []link.Address
	for _, node := range config.Relays {
		candidates = append(candidates, link.Address{Node: node})
	}
	for config.Identity.Role != link.RoleTeacher && len(r.relays) < min(2, len(candidates)) {
		r.relays = append(r.relays, upstream.AddSource(candidates, stream.Policy{}))
	}
	return r
}

func (r *routes) isCore(source *stream.Source) bool { return slices.Contains(r.cores, source) }

func (r *routes) isOnCore() bool { return r.isCore(r.current) }

// update sets every source's demand. It returns true if the current source failed and another took over.
func (r *routes) update(now timeline.Instant, needsCores bool, video wire.VideoSet, delay time.Duration) (hasFailedOver bool) {
	r.updateCoreConnections(now, needsCores)
	if (delay - r.delay).Abs() > delay/delayResolutionDivisor {
		r.delay = delay
	}
	preferred, lateAge := r.relays, relayLateAge
	if needsCores {
		preferred, lateAge = r.cores, coreLateAge
	}
	if len(preferred) == 0 {
		return false
	}
	var standby *stream.Source
	if len(preferred) > 1 {
		age := preferred[0].GetHeartbeatAge(now)
		isDialing := preferred[0].Session == nil && preferred[0] != r.current && now.Sub(r.changedAt) < dialHeadStart
		switch {
		case isDialing || age <= lateAge+getFirstHeartbeatAllowance(now, preferred[0]):
			r.takeoverAt = 0
		case !preferred[1].IsDelivering(now, lateAge):
			standby, r.takeoverAt = preferred[1], 0
		case r.takeoverAt == 0:
			standby, r.takeoverAt = preferred[1], now.Add(cleanTakeoverDelay)
			if standby.Session.IsLossy() {
				r.takeoverAt = now.Add(lossyTakeoverDelay)
			}
		case now < r.takeoverAt:
			standby = preferred[1]
		default:
			hasFailedOver, r.takeoverAt = preferred[0] == r.current, 0
			preferred[0], preferred[1] = preferred[1], preferred[0]
		}
	}
	next := preferred[0]
	if next.IsDelivering(now, lateAge) {
		r.current = next
	}
	for _, sources := range [...]tier{r.relays, r.cores} {
		for _, source := range sources {
			var demand stream.Demand
			switch source {
			case next:
				demand = stream.Demand{Active: true, Video: video, Delay: r.delay, IsPrimary: next == r.current}
			case r.current:
				// Two parents must not both fill the link, so video moves as soon as the next can be asked.
				demand = stream.Demand{Active: true, Delay: r.delay, IsPrimary: true}
				if next.Session == nil {
					demand.Video = video
				}
			case standby:
				demand = stream.Demand{Active: true, TeacherOnly: true, Delay: r.delay}
			}
			source.SetDemand(demand)
		}
	}
	return hasFailedOver
}

// getFirstHeartbeatAllowance returns the time that a new subscription needs to bring its first heartbeat.
func getFirstHeartbeatAllowance(now timeline.Instant, source *stream.Source) time.Duration {
	if source.Session == nil || source.IsDelivering(now, stream.SilenceTimeout) {
		return 0
	}
	return firstHeartbeatTimeout + source.Session.Path.GetRoundTripTime()
}

func (r *routes) updateCoreConnections(now timeline.Instant, needsCores bool) {
	if needsCores != r.needsCores || r.changedAt == 0 {
		r.needsCores, r.changedAt = needsCores, now
	}
	switch {
	case needsCores && len(r.cores) == 0:
		for _, node := range r.coreNodes {
			if node != 0 {
				policy := stream.Policy{Delay: uplinkDeadline, IsUrgent: true}
				r.cores = append(r.cores, r.upstream.AddSource([]link.Address{{Node: node}}, policy))
			}
		}
	case !needsCores && len(r.cores) > 0 && !r.isOnCore() && now.Sub(r.changedAt) > coreLinger:
		for _, source := range r.cores {
			r.upstream.RemoveSource(source)
		}
		r.cores = nil
	}
}
