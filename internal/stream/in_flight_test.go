package stream

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// newStallingPair returns a pair whose downlink of 4 Mbit/s passes nothing in the last 2 s of every 10 s, and queues meanwhile.
func newStallingPair(t *testing.T, lossRate float64) *pair {
	trace, err := netem.ParseCapacityTrace(strings.NewReader("0 4\n8 0\n9 0\n"))
	if err != nil {
		t.Fatal(err)
	}
	params := netem.Params{Delay: 30 * time.Millisecond, LossRate: lossRate}
	p := newPair(params, audience, 1)
	params.Trace, params.QueueDepth = trace, 2*time.Second
	p.sender.path.SetParams(0, params)
	return p
}

func TestNothingIsRepeatedIntoAStall(t *testing.T) {
	// A lossy link cannot tell its first stall from a burst of loss.
	for name, test := range map[string]struct {
		lossRate float64
		stallAt  time.Duration
	}{"first stall of a clean link": {0, 8 * time.Second}, "second stall of a lossy link": {0.1, 18 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			p, sequence := newStallingPair(t, test.lossRate), uint32(0)
			produce := func() {
				sequence++
				p.queueTeacherAudio(sequence)
				p.queueVideo(sequence, 2000)
			}
			p.runFor(test.stallAt+500*time.Millisecond, produce)
			stats := &p.sender.session.host.Stats
			before := *stats
			p.runFor(1400*time.Millisecond, produce)
			rate := congestion.Rate(float64(stats.SentBytes-before.SentBytes) / 1.4)
			if count := stats.RepairedChunks - before.RepairedChunks; count > 0 || rate > 80*congestion.Kbps {
				t.Errorf("the sender repeated %d chunks and sent %.0f kbit/s, expected only new audio", count, rate/congestion.Kbps)
			}
			var videoCount int
			p.receiver.handle = func(chunk *wire.Chunk) {
				if !chunk.Frame.IsAudio() && sequence-chunk.Frame.Sequence < 25 {
					videoCount++
				}
			}
			if p.runFor(4*time.Second, produce); videoCount < 100 {
				t.Errorf("%d of 200 video frames were on time after the stall, expected at least 100", videoCount)
			}
		})
	}
}

func TestFullWindowOpensAfterEveryPacketInFlightIsLost(t *testing.T) {
	p := newPair(cleanLink, audience, 1)
	p.queueVideo(0, 1000)
	p.runFor(time.Second, func() {})
	outage := cleanLink
	outage.Outage = true
	p.sender.path.SetParams(p.now, outage)
	p.sender.path.SetParams(p.now+3*time.Second, cleanLink)
	isDelivered, sentCount := false, p.sender.path.GetStats().SentPackets
	p.receiver.handle = func(*wire.Chunk) { isDelivered = true }
	p.sender.session.QueueChunk(EventQueue, wire.AppendBody(nil, wire.ChunkEvent, []byte{1}), OriginBulk)
	p.runFor(4500*time.Millisecond, func() {})
	if count := p.sender.path.GetStats().SentPackets - sentCount; !isDelivered || count > 15 {
		t.Errorf("the event is delivered: %t, after %d packets; expected true after at most 15", isDelivered, count)
	}
}

func TestEventsWaitAtTheSenderDuringALongStall(t *testing.T) {
	p, sequence := newStallingPair(t, 0), uint32(0)
	produce := func() {
		sequence++
		p.queueTeacherAudio(sequence)
	}
	p.runFor(9*time.Second, produce)
	const eventSize, eventCount = 1000, 20
	for range eventCount {
		p.sender.session.QueueChunk(EventQueue, wire.AppendBody(nil, wire.ChunkEvent, make([]byte, eventSize)), OriginBulk)
	}
	stats := &p.sender.session.host.Stats
	previousSize := stats.SentBytes
	if p.runFor(900*time.Millisecond, produce); stats.SentBytes-previousSize > eventSize*eventCount/2 {
		t.Errorf("%d bytes were sent into the stall, expected only audio", stats.SentBytes-previousSize)
	}
	if p.runFor(1500*time.Millisecond, produce); p.sender.session.GetQueueLength(EventQueue) > 0 {
		t.Errorf("%d events are undelivered after the stall, expected 0", p.sender.session.GetQueueLength(EventQueue))
	}
}

func TestVideoOnAStallingLinkStartsWithASmallWindowThatGrows(t *testing.T) {
	p := newPair(netem.Params{Delay: 50 * time.Millisecond}, audience, 1)
	p.queueVideo(0, 100)
	p.runFor(time.Second, func() {})
	session := &p.sender.session
	session.Path.PeakQueue.AddSample(p.sender.session.flushedAt, 2*time.Second)
	previousSize := session.host.Stats.SentBytes
	for sequence := range uint32(10) {
		p.queueVideo(sequence+1, 3000)
	}
	if p.runFor(90*time.Millisecond, func() {}); session.host.Stats.SentBytes-previousSize > 4500 {
		t.Errorf("%d bytes were sent before the first acknowledgement, expected at most 4,500", session.host.Stats.SentBytes-previousSize)
	}
	if p.runFor(700*time.Millisecond, func() {}); session.host.Stats.SentBytes-previousSize < 30_000 {
		t.Errorf("%d bytes were sent in 790 ms, expected all 30,000", session.host.Stats.SentBytes-previousSize)
	}
}
