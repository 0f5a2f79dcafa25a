package check

import (
	"cmp"
	"math"
	"slices"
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
	// GetMinDelay returns a time that no packet sent at the time at undercuts.
	GetMinDelay(at timeline.Instant) time.Duration
}

// Link describes a client's link. A nil Trace is ideal, so it excuses nothing and carries everything.
type Link struct {
	// Class is the link class: "clean", "fair", "poor", "bad", or another name, which gets the limits
	// of Base, by default those of "clean".
	Class, Base      string
	Uplink, Downlink Trace
	// CapLifts lists, in order, the times at which the downlink's cap rises.
	CapLifts []timeline.Instant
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
func (l *Link) isPhone() bool { return getLimitIndex(cmp.Or(l.Base, l.Class)) > 0 }

// getJoinAllowance returns the Must of T16. Frames captured during it are not yet expected.
func (l *Link) getJoinAllowance() time.Duration {
	return time.Duration(metrics[metricJoin].limit[getLimitIndex(cmp.Or(l.Base, l.Class))]) * time.Millisecond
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
	deadline := from.Add(timeout)
	return lacksChances(l.Uplink, from, deadline.Add(-getMinDelay(l.Downlink, from))) ||
		lacksChances(l.Downlink, from.Add(getMinDelay(l.Uplink, from)), deadline)
}

// findLastChance returns the time by which a packet available at from has had minChanceCount chances, or
// deadline + 1 if that is later.
func findLastChance(trace Trace, from, deadline timeline.Instant) timeline.Instant {
	if trace == nil {
		return from
	}
	// arrivals holds the earliest arrivals in order. Reordering lets a later slot arrive first.
	var arrivals [minChanceCount]timeline.Instant
	for index := range arrivals {
		arrivals[index] = deadline + 1
	}
	last := &arrivals[minChanceCount-1]
	for sent := from; sent < min(*last, deadline); sent = sent.Add(chanceInterval) {
		if arrival, delivered := trace.ProbeDelivery(sent); delivered && arrival < *last {
			*last = arrival
			slices.Sort(arrivals[:])
		}
	}
	return *last
}

func getMinDelay(trace Trace, at timeline.Instant) time.Duration {
	if trace == nil {
		return 0
	}
	return trace.GetMinDelay(at)
}

// lacksPathChances reports whether frame had too few chances, on its publisher's uplink or on this
// downlink, to be played within deadline. A slot is in time only if it leaves the other link its minimum
// delay. The backbone gets no such allowance, because the product chooses the route.
func (l *Link) lacksPathChances(frame publishedFrame, isVideo bool, deadline time.Duration) bool {
	available := getAvailableTime(frame.Capture, isVideo)
	return time.Duration(frame.LastChanceMs)*time.Millisecond+getMinDelay(l.Downlink, available) > deadline ||
		lacksChances(l.Downlink, available.Add(time.Duration(frame.MinDelayMs)*time.Millisecond), frame.Capture.Add(deadline))
}

// carriesUplink reports whether the uplink has carried bitrate for the capacityDuration before at.
func (l *Link) carriesUplink(bitrate int, at timeline.Instant) bool {
	for age := time.Duration(0); age <= capacityDuration; age += time.Second {
		if float64(bitrate) > getMediaBitrate(l.Uplink, at.Add(-age)) {
			return false
		}
	}
	return true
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

// getMediaBitrate returns the largest media bitrate that fits trace at the time at.
func getMediaBitrate(trace Trace, at timeline.Instant) float64 {
	bitsPerSecond, lossRate := getCapacity(trace, at)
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
