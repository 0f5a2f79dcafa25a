package bridge

import (
	"fmt"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/wire"
	"zuhra.academy/classroom/internal/wire/bitstream"
)

const (
	audioClockRate, videoClockRate = 48000, 90000
	// Video waits for retransmissions, which are requested every nackInterval. Audio has none.
	videoReorderTimeout = 200 * time.Millisecond
	audioReorderTimeout = 30 * time.Millisecond
	nackInterval        = 25 * time.Millisecond
	// maxReorderCount exceeds the packets of the largest frame and of videoReorderTimeout.
	maxReorderCount = 2048
	// The capture clock follows the fastest packet of each clockWindow: by at most maxClockSlew, or at
	// once if that packet was more than clockStepThreshold late.
	clockWindow        = time.Second
	maxClockSlew       = 2 * time.Millisecond
	clockStepThreshold = 200 * time.Millisecond
)

// reorderBuffer releases RTP packets in order. pion's samplebuilder would hold each frame until the next
// one starts, and counts padding as loss.
type reorderBuffer struct {
	timeout time.Duration
	// packets is nil before the first packet.
	packets map[uint16]*rtp.Packet
	next    uint16
	// gapSince is when the packet with sequence number next was first missed.
	gapSince client.Instant
}

// addPacket calls release for each packet that is now due, with the number of lost packets before it.
func (b *reorderBuffer) addPacket(now client.Instant, packet *rtp.Packet, release func(packet *rtp.Packet, lostCount int)) {
	if b.packets == nil {
		b.packets, b.next = map[uint16]*rtp.Packet{}, packet.SequenceNumber
	}
	if int16(packet.SequenceNumber-b.next) < 0 {
		return
	}
	if len(b.packets) == 0 {
		b.gapSince = now
	}
	b.packets[packet.SequenceNumber] = packet
	for lostCount := 0; len(b.packets) > 0; b.next++ {
		due := b.packets[b.next]
		if due == nil && now.Sub(b.gapSince) < b.timeout && len(b.packets) < maxReorderCount && lostCount == 0 {
			return
		}
		if due == nil {
			lostCount++
			continue
		}
		delete(b.packets, b.next)
		release(due, lostCount)
		if lostCount == 0 && due == packet {
			b.gapSince = now
		}
		lostCount = 0
	}
}

// captureClock maps one track's RTP timestamps to local time, as if its fastest packet had no delay.
type captureClock struct {
	clockRate int64
	// elapsed counts clock ticks from the first timestamp to lastTimestamp.
	lastTimestamp uint32
	elapsed       int64
	// origin is the local time of the first timestamp, and 0 before it. windowOrigin is the earliest
	// origin that a packet since windowStart implies.
	origin, windowOrigin, windowStart client.Instant
}

// addArrival adjusts the clock by a packet that arrived at now.
func (c *captureClock) addArrival(now client.Instant, timestamp uint32) {
	if c.origin == 0 {
		c.lastTimestamp, c.origin, c.windowOrigin, c.windowStart = timestamp, now, now, now
	}
	c.elapsed += int64(int32(timestamp - c.lastTimestamp))
	c.lastTimestamp = timestamp
	implied := c.origin.Add(now.Sub(c.getCapture(timestamp)))
	c.origin, c.windowOrigin = min(c.origin, implied), min(c.windowOrigin, implied)
	if now.Sub(c.windowStart) >= clockWindow {
		lateness := c.windowOrigin.Sub(c.origin)
		if lateness <= clockStepThreshold {
			lateness = min(lateness, maxClockSlew)
		}
		c.origin, c.windowOrigin, c.windowStart = c.origin.Add(lateness), implied, now
	}
}

func (c *captureClock) getCapture(timestamp uint32) client.Instant {
	ticks := c.elapsed + int64(int32(timestamp-c.lastTimestamp))
	return c.origin.Add(time.Duration(ticks*1_000_000/c.clockRate) * time.Microsecond)
}

// frameAssembler joins ordered packets into frames whose references are all complete.
type frameAssembler struct {
	isH264     bool
	h264       codecs.H264Packet
	normalizer bitstream.H264Normalizer
	// hasReferences is false before the first keyframe, and from a loss until the next.
	hasReferences bool
	// isSynchronized is set if the next packet follows a frame's last, or belongs to an intact frame.
	isSynchronized bool
	payload        []byte
	isDiscardable  bool
	// lastTimestamp is that of the last frame, valid if hasReferences is set.
	lastTimestamp uint32
	defect        string
}

// takeDefect returns why a frame since the last call cannot play, or "".
func (a *frameAssembler) takeDefect() string {
	defect := a.defect
	a.defect = ""
	return defect
}

// discardReferences makes the assembler wait for a keyframe.
func (a *frameAssembler) discardReferences() {
	a.hasReferences, a.isSynchronized, a.payload, a.h264 = false, false, nil, codecs.H264Packet{}
}

// addPacket returns a frame without Capture and Layer if packet completes one.
func (a *frameAssembler) addPacket(packet *rtp.Packet) (frame client.VideoInput, isComplete bool) {
	if len(packet.Payload) == 0 {
		return frame, false // Padding.
	}
	data, isStart, err := a.depacketize(packet.Payload)
	a.isSynchronized = a.isSynchronized || isStart
	if a.isSynchronized {
		a.payload = append(a.payload, data...)
	}
	isTooLarge := len(a.payload) > wire.MaxPictureSize
	if isTooLarge {
		a.defect = fmt.Sprintf("a video frame exceeds %d bytes; lower the resolution or limit the bitrate", wire.MaxPictureSize)
	}
	if err != nil || isTooLarge {
		a.discardReferences()
	}
	if !packet.Marker {
		return frame, false
	}
	if a.hasReferences && int32(packet.Timestamp-a.lastTimestamp) < 0 {
		a.defect = "the video has B-frames; turn them off"
	}
	a.lastTimestamp = packet.Timestamp
	frame = client.VideoInput{Payload: a.payload, Keyframe: bitstream.IsVP8Keyframe(a.payload), Discardable: a.isDiscardable}
	isComplete = len(a.payload) > 0
	if a.isH264 {
		var normalized bitstream.H264Frame
		normalized, isComplete = a.normalizer.NormalizeFrame(a.payload)
		frame = client.VideoInput{Payload: normalized.Payload, Keyframe: normalized.Keyframe, Discardable: normalized.Discardable}
	}
	a.payload, a.isSynchronized = nil, true
	a.hasReferences = a.hasReferences || isComplete && frame.Keyframe
	return frame, isComplete && a.hasReferences
}

// depacketize returns the frame data in payload, and whether that certainly starts a frame.
func (a *frameAssembler) depacketize(payload []byte) (data []byte, isStart bool, err error) {
	if a.isH264 {
		data, err = a.h264.Unmarshal(payload)
		return data, bitstream.IsH264Start(data), err
	}
	var descriptor codecs.VP8Packet
	data, err = descriptor.Unmarshal(payload)
	a.isDiscardable = descriptor.N == 1
	return data, descriptor.S == 1 && descriptor.PID == 0, err
}
