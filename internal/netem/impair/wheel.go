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

	// Most packets are either feedback and audio or full video shards, so buffers come in two sizes.
	smallBufferSize = 256
	largeBufferSize = 1280
)

// heldPacket is a pooled copy of a packet in flight.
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
	buckets [bucketCount][]*heldPacket
	// nextTick is the first tick that takeDuePackets has not processed.
	nextTick             int64
	count                int
	freeSmall, freeLarge []*heldPacket
}

// addPacket holds a copy of payload until the tick nearest to due, so that rounding adds no bias.
func (w *timerWheel) addPacket(due timeline.Instant, payload []byte) *heldPacket {
	free, bufferSize := w.selectFreeList(len(payload))
	var held *heldPacket
	if last := len(*free) - 1; last >= 0 {
		held, *free = (*free)[last], (*free)[:last]
	} else {
		held = &heldPacket{payload: make([]byte, 0, bufferSize)}
	}
	held.tick = max(int64((due+tickDuration/2)/tickDuration), w.nextTick)
	held.payload = append(held.payload[:0], payload...)
	bucket := &w.buckets[held.tick%bucketCount]
	*bucket = append(*bucket, held)
	w.count++
	return held
}

func (w *timerWheel) selectFreeList(payloadSize int) (free *[]*heldPacket, bufferSize int) {
	if payloadSize <= smallBufferSize {
		return &w.freeSmall, smallBufferSize
	}
	return &w.freeLarge, largeBufferSize
}

func (w *timerWheel) recyclePacket(held *heldPacket) {
	free, _ := w.selectFreeList(len(held.payload))
	*free = append(*free, held)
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
func (w *timerWheel) takeDuePackets(now timeline.Instant, due []*heldPacket) []*heldPacket {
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
