package fanout

import (
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// videoLevels lists the video that viewers may get, in the order in which it is shed: the students', the teacher's layers from the
// top, the discardable frames, and the rest.
var videoLevels = [...]wire.VideoSet{
	wire.AllVideo, wire.GetVideoSet(3, false), wire.GetVideoSet(2, false), wire.GetVideoSet(1, false), wire.GetVideoSet(1, false), 0,
}

const (
	// baseOnlyLevel halves the frame rate.
	baseOnlyLevel = 4
	// minimalLevel is the minimal service: only audio and events, in few large batches.
	minimalLevel = 5
	// groupCount is the number of steps between two levels. Each step moves one group of a class's viewers.
	groupCount  = 16
	maxPressure = minimalLevel * groupCount
)

// channelLoad is one class's part in overload control.
type channelLoad struct {
	// pressure is the number of steps by which the class's service is reduced.
	pressure int
	// servedCount is the class's part of waitingList.servedCount.
	servedCount int
	// isListed is set while the class is in overloadController.channels.
	isListed bool
	// isSmall puts the class's viewers ahead of the others. isMinor also keeps their ticks short, which costs the worker little.
	isSmall, isMinor bool
	videoStarts      timeline.Bucket
}

// unlistIfUnserved reports whether the class has no served viewer, and then ends its part in overload control.
func (c *Channel) unlistIfUnserved() bool {
	if c.load.servedCount == 0 {
		c.load = channelLoad{videoStarts: c.load.videoStarts}
	}
	return !c.load.isListed
}

// costModel estimates what a viewer takes of one resource in a second. Only its ratios matter, because the measured load sets the total.
type costModel struct {
	// minimal is the cost of the minimal service, ordinary that of ordinary ticks, and videoByte that of each byte of video in them.
	minimal, ordinary, videoByte float64
}

// cpuCosts is in microseconds, and egressCosts in bytes.
var (
	cpuCosts    = costModel{minimal: 90, ordinary: 240, videoByte: 0.001}
	egressCosts = costModel{minimal: 12_000, ordinary: 15_000, videoByte: 1}
)

func chooseCostModel(meter *loadMeter) *costModel {
	if meter.egressLoad > meter.cpuLoad {
		return &egressCosts
	}
	return &cpuCosts
}

// getViewerCost returns the cost of one of c's viewers at level. It counts every layer of the level, of which a viewer gets only the best.
func (m *costModel) getViewerCost(c *Channel, level int) float64 {
	rate := c.GetVideoRate(videoLevels[min(level, minimalLevel)])
	if level >= minimalLevel {
		return m.minimal
	} else if level == baseOnlyLevel {
		rate *= congestion.BaseLayerShare
	}
	return m.ordinary + m.videoByte*float64(rate)
}

// getCost returns the cost of all of c's viewers at pressure.
func (m *costModel) getCost(c *Channel, pressure int) float64 {
	level, lowerShare := pressure/groupCount, float64(pressure%groupCount)/groupCount
	return float64(c.load.servedCount) * ((1-lowerShare)*m.getViewerCost(c, level) + lowerShare*m.getViewerCost(c, level+1))
}

// getStepCost returns what c saves by the step up to pressure. It is 0 for a layer that the teacher does not send.
func (m *costModel) getStepCost(c *Channel, pressure int) float64 {
	return m.getCost(c, pressure-1) - m.getCost(c, pressure)
}
