package stream

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestIdleParentsReportKeepsTheMeasuredCapacity(t *testing.T) {
	p := newPair(netem.Params{Delay: time.Millisecond}, Policy{}, 1)
	p.receiver.session.QueuePing(0)
	p.receiver.session.Flush(p.receiver.getNow(), Annotations{})
	p.runFor(5*time.Millisecond, nil)
	u := NewUpstream(p.receiver.session.host, link.ClassRoute{}, nil)
	u.report.CapacityKbps = 957
	source := &Source{upstream: u, Session: &p.receiver.session, demand: Demand{Active: true, IsPrimary: true}}
	p.receiver.handle = func(chunk *wire.Chunk) { u.handleChunk(p.receiver.getNow(), source, chunk) }
	source.activeSince = p.receiver.getNow()
	source.Session.QueueChunk(MessageQueue, wire.AppendSubscription(nil, &wire.Subscription{Active: true}), OriginControl)
	var clock timeline.Clock
	clock.Adjust(p.sender.getNow(), time.Second)
	p.sender.session.QueuePing(0)
	p.sender.session.Flush(p.sender.getNow(), Annotations{Clock: &clock})
	if p.runFor(5*time.Millisecond, nil); !source.hasReport || u.GetCapacity() != 957*congestion.Kbps {
		t.Errorf("hasReport = %t and capacity = %v kbit/s, expected true and 957", source.hasReport, u.GetCapacity()/congestion.Kbps)
	}
}

func TestLossyViewerRepeatsARequestOnAFullLink(t *testing.T) {
	p := newPair(netem.Params{Delay: time.Second}, Policy{}, 1)
	p.sender.session.AssumeLoss(0.3)
	p.sender.session.Path.RecordCrossTraffic(p.sender.getNow(), 4_000)
	p.sender.session.QueueChunk(MessageQueue, wire.AppendBody(nil, wire.ChunkRequest, []byte{1}), OriginControl)
	if p.runFor(100*time.Millisecond, nil); len(p.sender.inFlight) < 5 {
		t.Errorf("%d copies left in 100ms, expected one for each RepairInterval", len(p.sender.inFlight))
	}
}

// countLateSpeech returns how many frames of two speakers miss their deadline in a backlog on a full, lossy link, and how many
// of the 30 video frames arrive during that backlog.
func countLateSpeech(seed uint64, hasVideo bool) (lateCount, videoCount int) {
	const age, delay, duration = 650 * time.Millisecond, 900 * time.Millisecond, 3 * time.Second
	params := netem.Params{Delay: 80 * time.Millisecond, LossRate: 0.35, BitsPerSecond: 620_000, QueueDepth: 200 * time.Millisecond}
	p := newPair(params, Policy{Delay: delay, Tick: wire.AudioFrameDuration}, seed)
	s := &p.sender.session
	s.AssumeLink(p.sender.getNow(), &wire.Subscription{LossPercent: 35, CapacityKbps: 620})
	pendingDeadlines, sequence := map[uint32]time.Duration{}, uint32(0)
	p.receiver.handle = func(chunk *wire.Chunk) {
		if frame := &chunk.Frame; frame.IsAudio() && frame.Stream.Slot != class.TeacherSlot && p.now <= pendingDeadlines[frame.Sequence] {
			delete(pendingDeadlines, frame.Sequence)
		} else if !frame.IsAudio() && p.now < duration {
			videoCount++
		}
	}
	p.runFor(duration, func() {
		sequence++
		p.queueTeacherAudio(sequence)
		for slot := range class.Slot(2) {
			frame := wire.Frame{Stream: wire.StreamID{Slot: slot + 1}, Sequence: 2*sequence + uint32(slot)}
			frame.Payload = makePayload(sequence, 90)
			pendingDeadlines[frame.Sequence] = p.now + delay - age
			s.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &frame), p.sender.getNow().Add(-age))
		}
		if hasVideo && sequence%5 == 1 {
			p.queueVideo(sequence, 1100)
		}
	})
	p.runFor(delay, nil)
	return len(pendingDeadlines), videoCount
}

func TestFrozenVideoYieldsToABacklogOfSpeech(t *testing.T) {
	const seedCount, maxLateCount = 20, 140
	lateCount, baseCount, videoCount := 0, 0, 0
	for seed := range uint64(seedCount) {
		late, video := countLateSpeech(seed, true)
		base, _ := countLateSpeech(seed, false)
		lateCount, baseCount, videoCount = lateCount+late, baseCount+base, videoCount+video
	}
	if limit := min(maxLateCount, baseCount*3/2); lateCount > limit {
		t.Errorf("%d of 6,000 frames were late, and %d without video, expected at most %d", lateCount, baseCount, limit)
	}
	if videoCount < 4*seedCount {
		t.Errorf("%d of 600 video frames arrived, expected at least %d", videoCount, 4*seedCount)
	}
}

func TestOverdueVideoAdvancesBesideABacklogOfSpeech(t *testing.T) {
	var err error
	if _, videoCount := countLateSpeech(1, true); videoCount < 16 {
		err = fmt.Errorf("%d of 30 video frames arrived, expected at least 16", videoCount)
	}
	knownbug.ExpectFailure(t, "K59", err)
}
