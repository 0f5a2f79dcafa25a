package stream

import (
	"math"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// setOutage drops every packet of e from start to end.
func (e *endpoint) setOutage(start, end time.Duration) {
	params := e.path.GetParams(start)
	e.path.SetParams(end, params)
	params.Outage = true
	e.path.SetParams(start, params)
}

func TestLateReferenceIsRepairedWhileFramesDependOnIt(t *testing.T) {
	p := newPair(cleanLink, audience, 1)
	p.sender.setOutage(time.Second, 2700*time.Millisecond)
	received, sequence := map[uint32]bool{}, uint32(0)
	p.receiver.handle = func(chunk *wire.Chunk) { received[chunk.Frame.Sequence] = true }
	p.runFor(4*time.Second, func() {
		p.queueVideo(sequence, 100)
		sequence++
	})
	p.runFor(time.Second, nil)
	if lost := p.sender.session.TakeLostVideo(); len(received) != int(sequence) || lost != 0 {
		t.Errorf("received %d of %d reference frames, lost tracks = %b", len(received), sequence, lost)
	}
}

func TestPublisherRepeatsVideoBeforeFeedback(t *testing.T) {
	const delay, burst = 80 * time.Millisecond, 70 * time.Millisecond
	p := newPair(netem.Params{Delay: delay}, Policy{Delay: 350 * time.Millisecond, IsPublisher: true, IsUrgent: true}, 1)
	p.sender.session.AssumeLoss(0.1)
	p.sender.setOutage(0, burst)
	hasArrived := false
	p.receiver.handle = func(*wire.Chunk) { hasArrived = true }
	p.queueVideo(0, 500)
	if p.runFor(burst+50*time.Millisecond+delay, func() {}); !hasArrived {
		t.Errorf("a frame that met a burst of %v had not arrived after %v", burst, p.now)
	}
}

func TestEventsAreRepeatedWhileSpeakersFillTheEstimate(t *testing.T) {
	const delay = 200 * time.Millisecond
	p := newPair(netem.Params{Delay: delay}, audience, 1)
	session := &p.sender.session
	session.AssumeLoss(0.3)
	session.Path.AssumeCapacity(150 * congestion.Kbps)
	// Without acknowledgements the estimate stays too low for the speakers.
	p.receiver.setOutage(0, time.Minute)
	queueSpeakers := func() {
		for range 6 {
			session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &wire.Frame{Payload: makePayload(0, 80)}), p.sender.getNow())
		}
	}
	p.runFor(time.Second, queueSpeakers)
	copyCount := 0
	p.receiver.handle = func(chunk *wire.Chunk) {
		if chunk.Kind == wire.ChunkEvent {
			copyCount++
		}
	}
	session.QueueChunk(EventQueue, wire.AppendBody(nil, wire.ChunkEvent, []byte{1}), p.sender.getNow().Add(-audienceDelay))
	if p.runFor(delay+300*time.Millisecond, queueSpeakers); copyCount < 2 {
		t.Errorf("%d copies of an overdue event arrived, expected at least 2 before its timeout", copyCount)
	}
}

func TestShardOddsFollowTheBinomialDistribution(t *testing.T) {
	const loss, arrival = 0.25, 0.75
	for _, test := range []struct {
		missingCount, inFlightCount int
		saved, wasted               float64
	}{
		{1, 1, loss, arrival},
		{1, 3, loss * loss * loss, 1 - loss*loss*loss},
		{2, 3, 3 * arrival * loss * loss, 3*arrival*arrival*loss + arrival*arrival*arrival},
	} {
		expected := arrival * test.saved / test.wasted
		if odds := getShardOdds(test.missingCount, test.inFlightCount, loss); math.Abs(odds-expected) > 1e-12 {
			t.Errorf("odds with %d of %d shards = %v, expected %v", test.missingCount, test.inFlightCount, odds, expected)
		}
	}
}

func TestKeyframeEndsAFreezeWhileSpeakersCopiesFillTheLink(t *testing.T) {
	checkFrozenVideoArrivesOnStage(t, wire.GetVideoBit(0, 0))
}

func TestReferenceFrameEndsALongFreezeWhileSpeakersCopiesFillTheLink(t *testing.T) {
	checkFrozenVideoArrivesOnStage(t, 0)
}

// checkFrozenVideoArrivesOnStage queues one block of the teacher's lowest layer, whose BlockContent.Keyframes is keyframes.
func checkFrozenVideoArrivesOnStage(t *testing.T, keyframes wire.VideoSet) {
	for seed := range uint64(4) {
		params := netem.Params{Delay: 100 * time.Millisecond, LossRate: 0.35, BitsPerSecond: 1_000_000}
		p := newPair(params, Policy{Delay: 150 * time.Millisecond, IsUrgent: true}, seed)
		session := &p.sender.session
		session.AssumeLoss(params.LossRate)
		session.Path.AssumeCapacity(1000 * congestion.Kbps)
		queueSpeakers := func() {
			for range 3 {
				session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &wire.Frame{Payload: makePayload(0, 100)}), p.sender.getNow())
			}
		}
		p.runFor(3*time.Second, queueSpeakers)
		hasArrived := false
		p.receiver.handle = func(chunk *wire.Chunk) { hasArrived = hasArrived || !chunk.Frame.IsAudio() }
		track := wire.GetVideoBit(0, 0)
		frame := wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Payload: makePayload(0, 5000)}
		block := NewBlock([][]byte{wire.AppendFrame(nil, &frame)}, BlockContent{Tracks: track, References: track, Keyframes: keyframes})
		session.QueueBlock(p.sender.getNow(), block, 0, p.sender.getNow().Add(session.Policy.Delay))
		if p.runFor(MaxAudioAge, queueSpeakers); !hasArrived {
			t.Errorf("seed %d: the frame had not arrived after %v", seed, MaxAudioAge)
		}
	}
}

func TestShortFreezeDelaysNoSpeechOnAWideStageLink(t *testing.T) {
	unfrozenCount, frozenCount := countLateSpeechOnStage(0), countLateSpeechOnStage(1500*time.Millisecond)
	if frozenCount > unfrozenCount {
		t.Errorf("%d audio frames were late during a freeze of 1.5s, and %d without it", frozenCount, unfrozenCount)
	}
}

// countLateSpeechOnStage counts the frames of three speakers that take over 200 ms, beside video that was last shown freezeAge ago.
func countLateSpeechOnStage(freezeAge time.Duration) int {
	params := netem.Params{Delay: 60 * time.Millisecond, LossRate: 0.35, BitsPerSecond: 1_000_000}
	p := newPair(params, Policy{Delay: 200 * time.Millisecond, IsUrgent: true}, 1)
	session := &p.sender.session
	session.AssumeLoss(params.LossRate)
	session.Path.AssumeCapacity(1000 * congestion.Kbps)
	pendingDeadlines, sequence := map[uint32]time.Duration{}, uint32(0)
	p.receiver.handle = func(chunk *wire.Chunk) {
		if chunk.Frame.IsAudio() && p.now <= pendingDeadlines[chunk.Frame.Sequence] {
			delete(pendingDeadlines, chunk.Frame.Sequence)
		}
	}
	p.runFor(20*time.Second, func() {
		for range 3 {
			sequence++
			pendingDeadlines[sequence] = p.now + session.Policy.Delay
			frame := wire.Frame{Sequence: sequence, Payload: makePayload(0, 100)}
			session.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &frame), p.sender.getNow())
		}
		session.AssumeShownVideo(p.sender.getNow().Add(-freezeAge))
		p.queueVideo(sequence, 600)
	})
	p.runFor(session.Policy.Delay, nil)
	return len(pendingDeadlines)
}
