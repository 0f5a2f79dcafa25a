package playout

import (
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// StageLimit is the longest delay on stage: 300 ms less the error of two class clocks.
	StageLimit = 290 * time.Millisecond
	// At maxStageTarget nearly all frames are well within 300 ms, and a late one can still be waited for.
	maxStageTarget = StageLimit - 15*time.Millisecond
	minStageTarget = 120 * time.Millisecond
	// narrowStageTarget applies to a lossy link too narrow for redundancy. It leaves time for feedback,
	// because a speaker who hears late is better off than one who misses words.
	narrowStageTarget = 750 * time.Millisecond
	// The audience's target leaves room below MaxDelay for playout to wait once more.
	maxAudienceTarget = 900 * time.Millisecond
	// minAudienceTarget covers the uplink of a speaker at 40% loss, so that a clean viewer's delay does
	// not move with every change of the stage.
	minAudienceTarget = 475 * time.Millisecond

	// maxVoiceLag keeps voices within the 125 ms that listeners do not notice, with the error of their clocks.
	maxVoiceLag = 100 * time.Millisecond
	// A clean viewer's short delay does not cover a speaker's longest bursts of loss. They are rare enough
	// that its words can trail by more, for a moment, instead of being lost.
	maxCleanVoiceLag  = 170 * time.Millisecond
	maxUnnoticedPause = 35 * time.Millisecond

	// cleanRepairAllowance is a clean publisher's uplink, a clean viewer's two ticks, one to send a frame
	// and one to repair it, and the transmission of a keyframe. A round trip is added to it.
	cleanRepairAllowance = 240 * time.Millisecond
	// transitDecayDivisor lets a peak of the transit time fade by 25 ms each second.
	transitDecayDivisor = 40
	// maxTransitGrowth keeps one outlier from raising the delay.
	maxTransitGrowth = 10 * time.Millisecond
)

// Link describes the connection that playout depends on.
type Link struct {
	RoundTripTime time.Duration
	IsLossy       bool
	// IsNarrow marks a link without room for the redundancy that the stage needs under loss.
	IsNarrow bool
}

const (
	// narrowCapacity is the estimate below which a downlink cannot carry the stage's redundancy. An
	// estimate is a lower bound, so it is set below 1 Mbit/s.
	narrowCapacity = 850 * congestion.Kbps
	// narrowTimeout outlasts the dip of an estimate after an overload.
	narrowTimeout = 6 * time.Second
	// lossyTimeout outlasts the intervals between bursts at 5% loss, and a new connection's first samples.
	lossyTimeout = 10 * time.Second
)

// LinkFilter classifies a link. It is slow to call a lossy link clean or a wide one narrow,
// because each change takes seconds of faster or slower speech.
type LinkFilter struct {
	wideAt, lossyAt, now timeline.Instant
}

// Update records the current measurements of the link.
func (f *LinkFilter) Update(now timeline.Instant, capacity congestion.Rate, isLossy bool) {
	if f.now = now; capacity >= narrowCapacity {
		f.wideAt = now
	}
	if isLossy {
		f.lossyAt = now
	}
}

// IsLossy reports whether the link was lossy within lossyTimeout.
func (f *LinkFilter) IsLossy() bool { return f.lossyAt != 0 && f.now.Sub(f.lossyAt) < lossyTimeout }

// GetLink returns the description of a link with this round trip. It is narrow until an estimate is wide.
func (f *LinkFilter) GetLink(roundTripTime time.Duration) Link {
	return Link{
		RoundTripTime: roundTripTime, IsLossy: f.IsLossy(),
		IsNarrow: f.wideAt == 0 || f.now.Sub(f.wideAt) > narrowTimeout,
	}
}

// Path estimates how late frames arrive on one kind of path, the stage's or the audience's.
type Path struct {
	// transit is the recent peak of the time that heartbeats take from the core.
	transit, uplinkDelay time.Duration
	updatedAt            timeline.Instant
}

// AddHeartbeat records a heartbeat that arrived at classNow.
func (p *Path) AddHeartbeat(now timeline.Instant, classNow timeline.ClassTime, heartbeat *wire.Heartbeat) {
	age := max(classNow.Sub(heartbeat.Time), 0)
	if p.updatedAt == 0 {
		p.transit = min(age, minStageTarget)
	}
	faded := p.transit - min(now.Sub(p.updatedAt), time.Second)/transitDecayDivisor
	p.transit = max(faded, min(age, p.transit+maxTransitGrowth))
	p.uplinkDelay, p.updatedAt = heartbeat.UplinkDelay, now
}

// GetAudienceGoal returns the goal of a viewer. A lossy link gets all the time there is, because time
// is cheaper than redundancy.
func (p *Path) GetAudienceGoal(link Link) Goal {
	if link.IsLossy {
		return Goal{Target: maxAudienceTarget, Limit: MaxDelay, MaxLag: maxVoiceLag}
	}
	target := min(max(p.transit+cleanRepairAllowance+link.RoundTripTime, minAudienceTarget), maxAudienceTarget)
	return Goal{Target: target, Limit: MaxDelay, MaxLag: maxCleanVoiceLag}
}

// GetStageGoal returns the goal of the teacher or a speaker. A clean link needs time for one repeat.
func (p *Path) GetStageGoal(link Link) Goal {
	if link.IsLossy && link.IsNarrow {
		return Goal{Target: narrowStageTarget, Limit: MaxDelay, MaxLag: maxVoiceLag}
	}
	target := maxStageTarget
	if !link.IsLossy && p.updatedAt != 0 {
		target = p.uplinkDelay + p.transit + wire.AudioFrameDuration
	}
	return Goal{Target: min(max(target, minStageTarget), maxStageTarget), Limit: StageLimit, MaxLag: maxVoiceLag}
}

// AllowWaits returns the goal of a listener who does not converse yet, and may exceed the limit for a moment.
func (g Goal) AllowWaits() Goal {
	g.MaxPause = maxUnnoticedPause
	return g
}

// ReserveDelay returns the goal of an output that sounds a frame outputDelay after it is due. A target
// far below the limit is unchanged.
func (g Goal) ReserveDelay(outputDelay time.Duration) Goal {
	maxTarget := maxStageTarget
	if g.Limit > StageLimit {
		maxTarget = maxAudienceTarget
	}
	if outputDelay > 0 {
		g.Target, g.Limit = min(g.Target, maxTarget-outputDelay), g.Limit-outputDelay
	}
	return g
}
