package check

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

// Trace is one direction of a client's link. Its results depend on a seed and never on traffic, and
// it accepts any past or future time.
type Trace interface {
	// ProbeDelivery reports whether and when a packet would arrive that finds the queue empty at sent.
	ProbeDelivery(sent timeline.Instant) (arrival timeline.Instant, delivered bool)
	// GetCapacity returns the rate cap, or 0 without one, and the mean loss rate.
	GetCapacity(at timeline.Instant) (bitsPerSecond, lossRate float64)
}

// Link describes a client's link. A nil Trace is ideal, so it excuses nothing and carries everything.
type Link struct {
	// Class is the link class: "clean", "fair", "poor", "bad", or another name, which gets the limits
	// of "clean".
	Class            string
	Uplink, Downlink Trace
}

const (
	chanceInterval = 20 * time.Millisecond
	minChanceCount = 3

	// capacityMargin and capacityDuration define when a link carries a bitrate.
	capacityMargin   = 1.5
	capacityDuration = 10 * time.Second
	// minStageBitrate is the cap, in each direction, from which the stage deadline applies.
	minStageBitrate = 1e6
)

// isPhone reports whether the link is in one of the lossy classes.
func (l *Link) isPhone() bool { return getLimitIndex(l.Class) > 0 }

// getJoinAllowance returns the Must of T16. Frames captured during it are not yet expected.
func (l *Link) getJoinAllowance() time.Duration {
	return time.Duration(metrics[metricJoin].limit[getLimitIndex(l.Class)]) * time.Millisecond
}

// lacksChances reports whether a packet available at from had fewer than minChanceCount chances to
// arrive by deadline.
func lacksChances(trace Trace, from, deadline timeline.Instant) bool {
	if trace == nil {
		return false
	}
	chanceCount := 0
	for sent := from; sent < deadline && chanceCount < minChanceCount; sent = sent.Add(chanceInterval) {
		if arrival, delivered := trace.ProbeDelivery(sent); delivered && arrival <= deadline {
			chanceCount++
		}
	}
	return chanceCount < minChanceCount
}

// lacksChancesEitherWay applies lacksChances to an exchange that uses both directions.
func (l *Link) lacksChancesEitherWay(from timeline.Instant, timeout time.Duration) bool {
	return lacksChances(l.Uplink, from, from.Add(timeout)) || lacksChances(l.Downlink, from, from.Add(timeout))
}

// getCapacity is Trace.GetCapacity with +Inf for no cap.
func getCapacity(trace Trace, at timeline.Instant) (bitsPerSecond, lossRate float64) {
	if trace != nil {
		bitsPerSecond, lossRate = trace.GetCapacity(at)
	}
	if bitsPerSecond == 0 {
		bitsPerSecond = math.Inf(1)
	}
	return bitsPerSecond, lossRate
}

// getMediaBitrate returns the largest media bitrate that fits the downlink at the time at.
func (l *Link) getMediaBitrate(at timeline.Instant) float64 {
	bitsPerSecond, lossRate := getCapacity(l.Downlink, at)
	if lossRate >= 1 {
		return 0
	}
	return bitsPerSecond * (1 - lossRate) / capacityMargin
}

func (l *Link) hasStageCapacity(at timeline.Instant) bool {
	up, _ := getCapacity(l.Uplink, at)
	down, _ := getCapacity(l.Downlink, at)
	return min(up, down) >= minStageBitrate
}
