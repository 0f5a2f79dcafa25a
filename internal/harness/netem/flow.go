package netem

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/ring"
)

const (
	// segmentPayloadSize makes IP packets of 1,500 bytes, or of the path's MTU.
	segmentPayloadSize = 1500 - HeaderSize
	initialWindow      = 10
	minWindow          = 2
	// minRoundTrip keeps a flow on a path without delay from sending without end at one instant.
	minRoundTrip = time.Millisecond
	// maxWindow is the receiver's window, which bounds a flow on a path without a cap.
	maxWindow = 4096
)

// Flow is a bulk transfer with TCP Reno's congestion control and selective acknowledgements. It shares
// a Path's cap, queue and loss with the other traffic, but not its Stats. Acknowledgements are never lost.
type Flow struct {
	path              *Path
	window, threshold float64
	// inFlight holds the outcome of each packet, in the order in which the sender learns it.
	inFlight    ring.Queue[flowPacket]
	lastOutcome time.Duration
	// reducedAt is the time of the last reduction, which covers the losses of all packets sent before it.
	reducedAt time.Duration
	// DeliveredBytes counts IP bytes.
	DeliveredBytes uint64
}

type flowPacket struct {
	sentAt, knownAt time.Duration
	isLost          bool
}

// NewFlow returns a flow in slow start.
func NewFlow(path *Path) *Flow {
	return &Flow{path: path, window: initialWindow, threshold: maxWindow, reducedAt: math.MinInt64}
}

// Advance sends what the window allows, and returns the time of the next acknowledgement.
func (f *Flow) Advance(now time.Duration) time.Duration {
	for f.inFlight.Len() > 0 && f.inFlight.Front().knownAt <= now {
		packet := *f.inFlight.Front()
		f.inFlight.Pop()
		switch {
		case packet.sentAt < f.reducedAt:
		case packet.isLost:
			f.window = max(f.window/2, minWindow)
			f.threshold, f.reducedAt = f.window, now
		case f.window < f.threshold:
			f.window++
		default:
			f.window = min(f.window+1/f.window, maxWindow)
		}
	}
	params, size := f.path.GetParams(now), segmentPayloadSize
	if params.MTU > HeaderSize {
		size = min(size, params.MTU-HeaderSize)
	}
	for f.inFlight.Len() < int(f.window) {
		stats := f.path.stats
		delivery := f.path.Send(now, size)
		f.path.stats = stats
		// A loss shows when the next packet is acknowledged.
		knownAt := now + f.path.GetQueueDelay(now) + 2*params.Delay
		if delivery.Count > 0 {
			knownAt = delivery.Arrivals[0] + params.Delay
			f.DeliveredBytes += uint64(size + HeaderSize)
		}
		f.lastOutcome = max(f.lastOutcome, knownAt, now+minRoundTrip)
		f.inFlight.Push(flowPacket{sentAt: now, knownAt: f.lastOutcome, isLost: delivery.Count == 0})
	}
	return f.inFlight.Front().knownAt
}
