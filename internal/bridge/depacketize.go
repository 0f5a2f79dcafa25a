package bridge

import (
	"cmp"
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
	// fragmentHeaderSize is that of an FU-A packet (RFC 6184, section 5.8).
	fragmentHeaderSize = 2
	// The capture clock follows the fastest packet of each clockWindow by at most maxClockSlew. It steps once all packets have
	// been clockStepThreshold late for clockStepDelay, because the audience's delay absorbs a shorter episode.
	clockWindow        = time.Second
	maxClockSlew       = 2 * time.Millisecond
	clockStepThreshold = 200 * time.Millisecond
	clockStepDelay     = 5 * time.Second
	// At first, early packets wait, and the clock gains on them by one part in catchUpDivisor, which playout can follow, and by
	// maxExcessGain for jitter. It steps for a packet that is over maxHeldDuration early.
	catchUpDivisor, maxExcessGain, maxHeldDuration = 20, 50 * time.Millisecond, time.Second
	// Packets that are backlogStepThreshold late still play, but leave little time for repairs. backlogStepDelay is enough to tell
	// an RTP clock that has paused from a stall of the network, whose backlog arrives ever less late.
	backlogStepThreshold, backlogStepDelay = 400 * time.Millisecond, 600 * time.Millisecond
	// Packets that are urgentStepThreshold late would miss playout.MaxDelay, so they wait for a step after urgentStepDelay.
	urgentStepThreshold, urgentStepDelay = 800 * time.Millisecond, 100 * time.Millisecond
	// Each of these delays restarts when the lateness has fallen by over minCatchUp. Jitter can cause one restart.
	// It always falls within a burst of packets, so the first maxBurstDuration does not count.
	minCatchUp, maxBurstDuration = 20 * time.Millisecond, 10 * time.Millisecond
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
	// excessGain is how much further the origin has moved back than catchUpDivisor allows, as of the last arrival.
	excessGain time.Duration
	arrivedAt  client.Instant
	// hasSettled is set once the clock has caught up with the track's first packets. It then follows an early packet at once, because
	// it would otherwise trail the other track after a step.
	hasSettled bool
	// The packets of these periods exceed clockStepThreshold, backlogStepThreshold and urgentStepThreshold.
	late, backlog, urgent latePeriod
}

// addArrival adjusts the clock by a packet that arrived at now.
func (c *captureClock) addArrival(now client.Instant, timestamp uint32) {
	if c.origin == 0 {
		c.lastTimestamp, c.origin, c.windowOrigin, c.windowStart = timestamp, now, now, now
	}
	advance := int32(timestamp - c.lastTimestamp)
	c.elapsed += int64(advance)
	c.lastTimestamp = timestamp
	implied := c.origin.Add(now.Sub(c.getCapture(timestamp)))
	c.followEarlyPacket(now, implied)
	c.windowOrigin = min(c.windowOrigin, implied)
	if now.Sub(c.windowStart) >= clockWindow {
		c.hasSettled = c.hasSettled || c.windowOrigin >= c.origin
		c.origin, c.windowOrigin, c.windowStart = c.origin.Add(min(max(c.windowOrigin.Sub(c.origin), 0), maxClockSlew)), implied, now
	}
	// The later packets of a large frame are late by its transmission.
	if advance != 0 {
		c.late.addArrival(now, implied, implied.Sub(c.origin) > clockStepThreshold)
		c.late.restartAfterCatchUp()
		c.backlog.addArrival(now, implied, implied.Sub(c.origin) > backlogStepThreshold)
		c.backlog.restartAfterCatchUp()
		c.urgent.addArrival(now, implied, implied.Sub(c.origin) > urgentStepThreshold)
		c.urgent.restartAfterCatchUp()
	}
	c.decideStep(now)
}

// followEarlyPacket moves the origin back toward the impliedOrigin of a packet that arrived at now.
func (c *captureClock) followEarlyPacket(now, impliedOrigin client.Instant) {
	c.excessGain, c.arrivedAt = max(c.excessGain-now.Sub(c.arrivedAt)/catchUpDivisor, 0), now
	if lead := c.origin.Sub(impliedOrigin); c.hasSettled || lead > maxHeldDuration {
		c.origin = min(c.origin, impliedOrigin)
	} else if lead > 0 {
		gain := min(lead, maxExcessGain-c.excessGain)
		c.origin, c.excessGain = c.origin.Add(-gain), c.excessGain+gain
	}
}

// decideStep steps the clock if that is due. It returns false while an urgent step is likely.
func (c *captureClock) decideStep(now client.Instant) (isDecided bool) {
	switch {
	case c.urgent.hasLasted(now, urgentStepDelay):
		c.origin = c.urgent.origin
	case c.backlog.hasLasted(c.backlog.lastAt, backlogStepDelay):
		c.origin = c.backlog.origin
	case c.late.hasLasted(c.late.lastAt, clockStepDelay):
		c.origin = c.late.origin
	default:
		return c.urgent.since == 0 || c.urgent.restartCount > 1
	}
	c.hasSettled = true
	c.windowOrigin, c.windowStart, c.late, c.backlog, c.urgent = c.origin, now, latePeriod{}, latePeriod{}, latePeriod{}
	return true
}

// latePeriod is a run of late packets, from since to lastAt. The zero value is none.
type latePeriod struct {
	since, lastAt client.Instant
	// origin is the earliest that the packets imply, and firstOrigin its value after the burst at since.
	origin, firstOrigin client.Instant
	restartCount        int
}

func (p *latePeriod) addArrival(now, impliedOrigin client.Instant, isLate bool) {
	if isLate {
		p.since, p.lastAt = cmp.Or(p.since, now), now
		p.origin, p.firstOrigin = min(cmp.Or(p.origin, impliedOrigin), impliedOrigin), cmp.Or(p.firstOrigin, impliedOrigin)
	} else {
		*p = latePeriod{}
	}
}

func (p *latePeriod) restartAfterCatchUp() {
	if p.lastAt.Sub(p.since) < maxBurstDuration {
		p.firstOrigin = p.origin
	} else if p.firstOrigin.Sub(p.origin) > minCatchUp {
		p.since, p.firstOrigin, p.restartCount = p.lastAt, p.origin, p.restartCount+1
	}
}

func (p *latePeriod) hasLasted(now client.Instant, duration time.Duration) bool {
	return p.since != 0 && now.Sub(p.since) >= duration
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
	// timestamp is that of the last packet, and fragmentSize bounds the data that h264 holds of an unfinished NAL unit.
	timestamp    uint32
	fragmentSize int
	// marksSlices is set for an encoder that sets the marker within a picture. Only the next timestamp ends its frames.
	marksSlices bool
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
	a.hasReferences, a.isSynchronized, a.payload, a.h264, a.fragmentSize = false, false, nil, codecs.H264Packet{}, 0
}

// addPacket returns a frame without Capture and Layer if packet completes one. Its timestamp is then lastTimestamp.
func (a *frameAssembler) addPacket(packet *rtp.Packet) (frame client.VideoInput, isComplete bool) {
	switch {
	case len(packet.Payload) == 0: // Padding.
	case a.marksSlices:
		if packet.Timestamp != a.timestamp && a.isSynchronized {
			frame, isComplete = a.finishFrame()
		}
		a.appendPacket(packet)
	default:
		if a.appendPacket(packet); packet.Marker {
			frame, isComplete = a.finishFrame()
		}
	}
	return frame, isComplete
}

func (a *frameAssembler) appendPacket(packet *rtp.Packet) {
	data, isStart, err := a.depacketize(packet.Payload)
	a.timestamp, a.isSynchronized = packet.Timestamp, a.isSynchronized || isStart
	if a.isSynchronized {
		a.payload = append(a.payload, data...)
	}
	a.fragmentSize += max(len(packet.Payload)-fragmentHeaderSize, 0)
	if len(data) > 0 {
		a.fragmentSize = 0
	}
	isTooLarge := len(a.payload)+a.fragmentSize > wire.MaxPictureSize
	if isTooLarge {
		a.defect = fmt.Sprintf("a video frame exceeds %d bytes; lower the resolution or limit the bitrate", wire.MaxPictureSize)
	}
	if err != nil || isTooLarge {
		a.discardReferences()
	}
}

func (a *frameAssembler) finishFrame() (frame client.VideoInput, isComplete bool) {
	frame = client.VideoInput{Payload: a.payload, Keyframe: bitstream.IsVP8Keyframe(a.payload), Discardable: a.isDiscardable}
	isComplete = len(a.payload) > 0
	var normalized bitstream.H264Frame
	if a.isH264 {
		normalized, isComplete = a.normalizer.NormalizeFrame(a.payload)
		frame = client.VideoInput{Payload: normalized.Payload, Keyframe: normalized.Keyframe, Discardable: normalized.Discardable}
	}
	a.payload, a.isSynchronized = nil, true
	switch advance := int32(a.timestamp - a.lastTimestamp); {
	case !isComplete:
		return frame, false
	case !a.hasReferences:
	case advance < 0:
		a.defect = "the video has B-frames; turn them off"
	case normalized.IsContinuation && advance == 0:
		a.marksSlices = true
		a.discardReferences()
		return frame, false
	case normalized.IsContinuation:
		a.defect = "the slices of an H.264 picture have different timestamps; use one slice for each picture"
	}
	a.lastTimestamp, a.hasReferences = a.timestamp, a.hasReferences || frame.Keyframe
	return frame, a.hasReferences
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
