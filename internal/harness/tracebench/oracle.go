package tracebench

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/netem"
)

// The oracle is a sender that knows the link's future. It needs no feedback, and keeps the product's frames and keyframe interval.
// It knows which packets will be lost, so independent loss only lowers its capacity. Its times are milliseconds since the run's start.
const (
	deadlineMs, keyframeIntervalMs, audioFrameMs = 1000, 2000, 20
	// An audio frame shares its datagram with others, so these are its IP bytes. videoOverhead is the same share for video.
	speechFrameSize, silentFrameSize, videoOverhead = 100, 30, 1.07
	// keyframeWeight is the size of a keyframe, relative to the layer's mean frame.
	keyframeWeight = 6
	// A frame that others depend on is worth sending until referenceMarginMs before the deadline of the next keyframe.
	referenceMarginMs = 100
)

// oracle schedules the frames of one viewer.
type oracle struct {
	// capacity holds the bytes that can still cross the downlink in each millisecond.
	capacity []float32
	// A frame reaches the downlink upstreamMs after it is complete, and the viewer downlinkMs after it has left the queue.
	upstreamMs, downlinkMs int
	layers                 []synth.LayerConfig
}

// readCapacity returns oracle.capacity for a run of the given duration over params, which has a Trace.
func readCapacity(params *netem.Params, duration time.Duration) []float32 {
	capacity := make([]float32, duration.Milliseconds()+2*keyframeIntervalMs+2*deadlineMs)
	for index := range capacity {
		at := params.TraceOffset + time.Duration(index)*time.Millisecond
		capacity[index] = float32(params.Trace.GetTotalSize(at+time.Millisecond)-params.Trace.GetTotalSize(at)) * float32(1-params.LossRate)
	}
	return capacity
}

// takeBytes takes size bytes from startMs on, and returns the millisecond of the last. It takes none if that would be after endMs.
func (o *oracle) takeBytes(startMs, endMs int, size float32) (departureMs int, isSent bool) {
	for departureMs = startMs; departureMs <= min(endMs, len(o.capacity)-1); departureMs++ {
		if size -= o.capacity[departureMs]; size <= 0 {
			clear(o.capacity[startMs:departureMs])
			o.capacity[departureMs] = -size
			return departureMs, true
		}
	}
	return 0, false
}

// sendAudio reports whether a frame is on time. All audio is sent before any video.
func (o *oracle) sendAudio(captureMs int, isSpeech bool) bool {
	size := float32(silentFrameSize)
	if isSpeech {
		size = speechFrameSize
	}
	_, isSent := o.takeBytes(captureMs+audioFrameMs+o.upstreamMs, captureMs+deadlineMs-o.downlinkMs, size)
	return isSent
}

func (o *oracle) countGroupFrames(layer int) int {
	return o.layers[layer].FrameRate * keyframeIntervalMs / 1000
}

// sendGroup sends the frames from the keyframe at startMs until the next keyframe, and returns those that are on time.
func (o *oracle) sendGroup(startMs, layer int, sendsDiscardable bool) (shown []shownFrame) {
	frameCount := o.countGroupFrames(layer)
	meanSize := float64(o.layers[layer].Bitrate) / 8 * videoOverhead / float64(o.layers[layer].FrameRate)
	for index := range frameCount {
		captureMs := startMs + index*keyframeIntervalMs/frameCount
		size := meanSize * float64(frameCount-keyframeWeight) / float64(frameCount-1)
		if index == 0 {
			size = keyframeWeight * meanSize
		} else if index%2 == 1 && !sendsDiscardable {
			continue
		}
		endMs := startMs + keyframeIntervalMs + deadlineMs - o.downlinkMs - referenceMarginMs
		departureMs, isSent := o.takeBytes(captureMs+o.upstreamMs, endMs, float32(size))
		if !isSent {
			break
		}
		if departureMs+o.downlinkMs <= captureMs+deadlineMs {
			shown = append(shown, shownFrame{captureMs, layer})
		}
	}
	return shown
}

// tryGroup returns how many frames of the group at startMs would be on time, and how many of the next group's lowest layer.
func (o *oracle) tryGroup(startMs, layer int, sendsDiscardable bool) (count, nextCount int) {
	trial := *o
	trial.capacity = slices.Clone(o.capacity[startMs:min(startMs+2*keyframeIntervalMs+deadlineMs, len(o.capacity))])
	count = len(trial.sendGroup(0, layer, sendsDiscardable))
	return count, len(trial.sendGroup(keyframeIntervalMs, 0, false))
}

// sendVideo chooses, for each keyframe interval, the best layer that is wholly on time and costs the next interval no frame.
func (o *oracle) sendVideo(startMs, endMs int) (shown []shownFrame) {
	for ; startMs < endMs; startMs += keyframeIntervalMs {
		baseCount, baseNextCount := o.tryGroup(startMs, 0, false)
		layer := len(o.layers) - 1
		for ; layer >= 0; layer-- {
			if count, nextCount := o.tryGroup(startMs, layer, true); count == o.countGroupFrames(layer) && nextCount >= baseNextCount {
				break
			}
		}
		if baseCount > 0 {
			shown = append(shown, o.sendGroup(startMs, max(layer, 0), layer >= 0)...)
		}
	}
	return slices.DeleteFunc(shown, func(frame shownFrame) bool { return frame.captureMs >= endMs })
}
