package check

import (
	"cmp"
	"math"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Trace is one direction of a client's link. Its results depend on a seed and never on traffic, and
// it accepts any past or future time.
type Trace interface {
	// ProbeDelivery returns when a packet would arrive that finds the queue empty at sent and escapes
	// independent loss. isOpen is false in a blackout, which is a burst or an outage.
	ProbeDelivery(sent timeline.Instant) (arrival timeline.Instant, isOpen bool)
	// GetCapacity returns the rate cap, or 0 without one, and the mean loss rate.
	GetCapacity(at timeline.Instant) (bitsPerSecond, lossRate float64)
}

// Link describes a client's link. A nil Trace is ideal, so it excuses nothing and carries everything.
type Link struct {
	// Class is the link class: "clean", "fair", "poor", "bad", or another name, which gets the limits
	// of Base, by default those of "clean".
	Class, Base      string
	Uplink, Downlink Trace
	// BackboneDelay is the one-way delay between the client's region and the teacher's.
	BackboneDelay time.Duration
	// IndependentLossRate is the downlink's loss at the join, or 0 if it has bursts.
	IndependentLossRate float64
	// CapLifts lists, in order, the times at which the downlink's cap rises.
	CapLifts []timeline.Instant
}

const (
	// A packet is due to leave a link in the dueSlotCount-th slot outside a blackout.
	slotDuration = 20 * time.Millisecond
	dueSlotCount = 3
	// maxCrossingTime ends the search for such slots in an outage. It exceeds every deadline that has an excuse.
	maxCrossingTime = 6 * time.Second

	// capacityMargin and capacityDuration define when a link carries a bitrate.
	capacityMargin   = 1.5
	capacityDuration = 10 * time.Second
	// minWideBitrate is the cap, in each direction, from which a link is wide.
	minWideBitrate = 1e6
	// heavyLossRate is the independent loss at which T18 limits the bytes.
	heavyLossRate = 0.4
)

// dueTime is the time at which the traces let a frame or a message reach some point of its path.
type dueTime struct {
	time           timeline.Instant
	hasMetBlackout bool
}

// crossLink returns the due time at the far end of trace.
func (d dueTime) crossLink(trace Trace) dueTime {
	if trace == nil {
		return d
	}
	end, openCount := d.time.Add(maxCrossingTime), 0
	for sent := d.time; sent < end; sent = sent.Add(slotDuration) {
		arrival, isOpen := trace.ProbeDelivery(sent)
		if !isOpen {
			d.hasMetBlackout = true
		} else if openCount++; openCount == dueSlotCount {
			return dueTime{arrival, d.hasMetBlackout}
		}
	}
	return dueTime{end, true}
}

func (d dueTime) addDelay(delay time.Duration) dueTime {
	return dueTime{d.time.Add(delay), d.hasMetBlackout}
}

// isExcusedFrom is the only rule that excuses a missed deadline.
func (d dueTime) isExcusedFrom(deadline timeline.Instant) bool {
	return d.hasMetBlackout && d.time > deadline
}

// sendFrame returns the due time, in the teacher's region, of a frame whose capture starts at capture.
func (l *Link) sendFrame(capture dueTime) dueTime {
	return capture.addDelay(wire.AudioFrameDuration).crossLink(l.Uplink).addDelay(l.BackboneDelay)
}

// computeDueTime returns the due time of frame at this client.
func (l *Link) computeDueTime(frame publishedFrame) dueTime {
	inTeacherRegion := dueTime{frame.Capture.Add(time.Duration(frame.UplinkMs) * time.Millisecond), frame.Flags&flagBlackout != 0}
	return inTeacherRegion.addDelay(l.BackboneDelay).crossLink(l.Downlink)
}

func (l *Link) isFrameExcused(frame publishedFrame, deadline time.Duration) bool {
	return l.computeDueTime(frame).isExcusedFrom(frame.Capture.Add(deadline))
}

// isRequestExcused reports whether the answer to a request of the time sent is excused from timeout.
func (l *Link) isRequestExcused(sent timeline.Instant, timeout time.Duration) bool {
	return dueTime{time: sent}.crossLink(l.Uplink).crossLink(l.Downlink).isExcusedFrom(sent.Add(timeout))
}

// isDeliveryExcused reports whether a message that a server has at sent is excused from deadline.
func (l *Link) isDeliveryExcused(sent, deadline timeline.Instant) bool {
	return dueTime{time: sent}.crossLink(l.Downlink).isExcusedFrom(deadline)
}

// isPhone reports whether the link is in one of the lossy classes.
func (l *Link) isPhone() bool { return getLimitIndex(cmp.Or(l.Base, l.Class)) > 0 }

// getJoinAllowance returns the Must of T16. Frames captured during it are not yet expected.
func (l *Link) getJoinAllowance() time.Duration {
	return time.Duration(metrics[metricJoin].limit[getLimitIndex(cmp.Or(l.Base, l.Class))]) * time.Millisecond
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

// linkKind selects the clause of T1, T5 and T6 that applies to a link. A pair of links has the larger kind.
type linkKind uint8

const (
	// kindClean and kindLossy are wide.
	kindClean linkKind = iota
	kindLossy
	kindNarrow
	kindCount
)

func makeLinkKind(isLossy, isNarrow bool) linkKind {
	switch {
	case isNarrow:
		return kindNarrow
	case isLossy:
		return kindLossy
	}
	return kindClean
}

func (l *Link) getKind(at timeline.Instant) linkKind {
	up, _ := getCapacity(l.Uplink, at)
	down, _ := getCapacity(l.Downlink, at)
	return makeLinkKind(l.isPhone(), IsNarrow(up, down))
}

// IsNarrow reports whether a link with these caps is narrow. A cap of 0 is none.
func IsNarrow(upBitsPerSecond, downBitsPerSecond float64) bool {
	return min(cmp.Or(upBitsPerSecond, minWideBitrate), cmp.Or(downBitsPerSecond, minWideBitrate)) < minWideBitrate
}

// getStageDeadline returns the deadline of T5.
func (k linkKind) getStageDeadline() time.Duration {
	if k == kindNarrow {
		return narrowStageDeadline
	}
	return stageDeadline
}
