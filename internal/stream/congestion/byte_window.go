package congestion

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// The byte window holds what the peer has acknowledged in about the last byteWindowSpan. A link that keeps its rate thus passes a
	// full window within the audience's delay.
	byteWindowSpan = 600 * time.Millisecond
	// minByteWindow holds the audio and two shards, whose acknowledgements open the window further.
	minByteWindow = 3000
)

// byteWindow bounds the data in flight by the recent deliveries. After a stall it starts small, and grows with each round trip.
type byteWindow struct {
	// ackedSize is the total of the sent bytes up to the newest packet that the peer has acknowledged.
	ackedSize uint32
	// recentSize sums the acknowledged bytes. It has decayed until updatedAt.
	recentSize float32
	updatedAt  timeline.Instant
}

func (w *byteWindow) getRecentSize(now timeline.Instant) float32 {
	// This fraction approximates an exponential decay, at the cost of one division.
	return w.recentSize * float32(byteWindowSpan) / float32(byteWindowSpan+now.Sub(w.updatedAt))
}

// RecordAcknowledgement records that packet, which is newer than that of the previous call, and all before it have left the path.
func (e *Estimator) RecordAcknowledgement(now timeline.Instant, packet *SendRecord) {
	w := &e.byteWindow
	*w = byteWindow{packet.totalSize, w.getRecentSize(now) + float32(packet.totalSize-w.ackedSize), now}
}

// GetWindowRoom returns the IP bytes by which the data in flight may still grow. It is negative if the byte window is exceeded.
func (e *Estimator) GetWindowRoom(now timeline.Instant) int {
	return max(int(e.byteWindow.getRecentSize(now)), minByteWindow) - int(e.queue.totalSize-e.byteWindow.ackedSize)
}
