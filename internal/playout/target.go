package playout

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// StageLimit is the longest delay on stage: 300 ms less the error of two class clocks.
	StageLimit     = 286 * time.Millisecond
	maxStageTarget = StageLimit - 4*time.Millisecond
	minStageTarget = 100 * time.Millisecond
	// The audience's target leaves room below MaxDelay for playout to wait once more.
	maxAudienceTarget = 900 * time.Millisecond
	minAudienceTarget = 300 * time.Millisecond
	// InitialTarget applies until the first heartbeat, and fits a clean link.
	InitialTarget = 450 * time.Millisecond

	// cleanRepairAllowance is a clean viewer's two ticks, one to send a frame and one to repair it, and
	// the transmission of a keyframe. A round trip is added to it.
	cleanRepairAllowance = 150 * time.Millisecond
	// cleanUplinkDelay is the most that a clean publisher needs. What a lossy one needs beyond it is
	// rarely needed together with a repair on the viewer's link, so the two are not added.
	cleanUplinkDelay = 90 * time.Millisecond
	// transitDecayDivisor lets a peak of the transit time fade by 25 ms each second.
	transitDecayDivisor = 40
	// maxTransitGrowth keeps one outlier from raising the delay.
	maxTransitGrowth = 10 * time.Millisecond
)

// Link describes the connection that playout depends on.
type Link struct {
	RoundTripTime time.Duration
	IsLossy       bool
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
		p.transit = min(age, cleanUplinkDelay)
	}
	faded := p.transit - min(now.Sub(p.updatedAt), time.Second)/transitDecayDivisor
	p.transit = max(faded, min(age, p.transit+maxTransitGrowth))
	p.uplinkDelay, p.updatedAt = heartbeat.UplinkDelay, now
}

// GetAudienceGoal returns the goal of a viewer. A lossy link gets all the time there is, because time
// is cheaper than redundancy.
func (p *Path) GetAudienceGoal(link Link) Goal {
	target := InitialTarget
	switch {
	case link.IsLossy:
		target = maxAudienceTarget
	case p.updatedAt != 0:
		target = p.transit + max(min(p.uplinkDelay, cleanUplinkDelay)+cleanRepairAllowance+link.RoundTripTime, p.uplinkDelay+cleanRepairAllowance/2)
	}
	return Goal{Target: min(max(target, minAudienceTarget), maxAudienceTarget), Limit: MaxDelay}
}

// GetStageGoal returns the goal of the teacher or a speaker. A clean link needs time for one repeat.
func (p *Path) GetStageGoal(link Link) Goal {
	target := maxStageTarget
	if !link.IsLossy && p.updatedAt != 0 {
		target = p.uplinkDelay + p.transit + wire.AudioFrameDuration
	}
	return Goal{Target: min(max(target, minStageTarget), maxStageTarget), Limit: StageLimit}
}
