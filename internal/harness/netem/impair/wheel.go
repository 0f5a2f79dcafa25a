package impair

import (
	"net/netip"

	"zuhra.academy/classroom/internal/timeline"
)

const (
	// tickDuration is 1 ms. A coarser tick would distort jitter, and a finer one wake the loop more often.
	tickDuration timeline.Instant = 1000
	// bucketCount covers one second. A packet that is due later stays for further rotations.
	bucketCount = 1024
)

// heldPacket is a packet in flight. Its payload belongs to a bufferPool.
type heldPacket struct {
	tick       int64
	socket     *socket
	remote     netip.AddrPort
	local      netip.Addr
	isOutbound bool
	payload    []byte
}

// timerWheel holds packets until their tick, and keeps the order of insertion within a tick.
type timerWheel struct {
	buckets [bucketCount][]heldPacket
	// nextTick is the first tick that takeDuePackets has not processed.
	nextTick int64
	count    int
}

func floorToTick(at timeline.Instant) timeline.Instant { return at / tickDuration * tickDuration }

func ceilToTick(at timeline.Instant) timeline.Instant { return floorToTick(at + tickDuration - 1) }

// roundToTick returns the nearest tick, so that rounding adds no bias.
func roundToTick(at timeline.Instant) timeline.Instant { return floorToTick(at + tickDuration/2) }

// addPacket holds packet until due, which is a whole tick.
func (w *timerWheel) addPacket(due timeline.Instant, packet heldPacket) {
	packet.tick = max(int64(due/tickDuration), w.nextTick)
	bucket := &w.buckets[packet.tick%bucketCount]
	*bucket = append(*bucket, packet)
	w.count++
}

// findDeadline returns the earlier of limit and the next tick that may have a due packet.
func (w *timerWheel) findDeadline(limit timeline.Instant) timeline.Instant {
	for tick := w.nextTick; w.count > 0 && tick <= int64(limit/tickDuration); tick++ {
		if len(w.buckets[tick%bucketCount]) > 0 {
			return timeline.Instant(tick) * tickDuration
		}
	}
	return limit
}

// takeDuePackets removes the packets that are due at now and appends them to due, earliest first.
func (w *timerWheel) takeDuePackets(now timeline.Instant, due []heldPacket) []heldPacket {
	lastTick := int64(now / tickDuration)
	for ; w.nextTick <= lastTick && w.count > 0; w.nextTick++ {
		bucket := &w.buckets[w.nextTick%bucketCount]
		remaining := (*bucket)[:0]
		for _, held := range *bucket {
			if held.tick > w.nextTick {
				remaining = append(remaining, held)
			} else {
				due = append(due, held)
				w.count--
			}
		}
		*bucket = remaining
	}
	w.nextTick = lastTick + 1
	return due
}
