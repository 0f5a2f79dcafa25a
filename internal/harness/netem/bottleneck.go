package netem

import (
	"sync"
	"time"
)

// BottleneckConfig describes a Bottleneck. Params defines BitsPerSecond, QueueDepth and Policer.
type BottleneckConfig struct {
	BitsPerSecond int64
	QueueDepth    time.Duration
	Policer       bool
	// The cap applies from Start until End. The offered bytes are counted from CountStart until End.
	Start, CountStart, End time.Duration
}

// Bottleneck is a rate cap that the packets of many clients share, such as a school's line or a server's interface.
// It is safe for concurrent use.
type Bottleneck struct {
	config BottleneckConfig
	mutex  sync.Mutex
	// path has only the cap.
	path         Path
	offeredAt    time.Duration
	offeredBytes uint64
}

// NewBottleneck returns a bottleneck with an empty queue.
func NewBottleneck(config BottleneckConfig) *Bottleneck {
	params := Params{BitsPerSecond: config.BitsPerSecond, QueueDepth: config.QueueDepth, Policer: config.Policer}
	return &Bottleneck{config: config, path: makePath(&params, 0)}
}

// GetLoad returns the IP bytes that were offered in the counted interval, dropped ones included, and those that the cap passes in it.
func (b *Bottleneck) GetLoad() (offeredBytes, capacityBytes uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.offeredBytes, uint64(max(b.config.End-b.config.CountStart, 0).Seconds() * float64(b.config.BitsPerSecond) / 8)
}

// passPacket returns the time at which a packet of size IP bytes leaves b, which may be nil.
func (b *Bottleneck) passPacket(now time.Duration, size int) (departure time.Duration, isAdmitted bool) {
	if b == nil || now < b.config.Start {
		return now, true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	// The callers' clocks differ by their lag, and the queue needs its packets in time order.
	now = max(now, b.offeredAt)
	b.offeredAt = now
	if now >= b.config.End {
		return now + b.path.GetQueueDelay(now), true
	}
	if now >= b.config.CountStart {
		b.offeredBytes += uint64(size)
	}
	return b.path.passCap(&b.path.periods[0].params, now, size)
}

// SetBottleneck makes every packet of p pass shared before p's own cap.
func (p *Path) SetBottleneck(shared *Bottleneck) { p.bottleneck = shared }

// Route is a client's downlink as one server reaches it.
type Route struct {
	// Egress is the server's own cap, or nil.
	Egress *Bottleneck
	Path   *Path
}

// Send is Path.Send for a packet that passes Egress first.
func (r Route) Send(now time.Duration, payloadSize int) Delivery {
	return r.Path.sendAfter(r.Egress, now, payloadSize)
}
