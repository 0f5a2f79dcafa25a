package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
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

func TestOverdueVideoAdvancesBesideABacklogOfSpeech(t *testing.T) {
	params := netem.Params{Delay: 80 * time.Millisecond, LossRate: 0.35, BitsPerSecond: 620_000, QueueDepth: 200 * time.Millisecond}
	p := newPair(params, Policy{Delay: 900 * time.Millisecond, Tick: wire.AudioFrameDuration}, 1)
	s := &p.sender.session
	s.AssumeLink(p.sender.getNow(), &wire.Subscription{LossPercent: 35, CapacityKbps: 620})
	videoCount, sequence := 0, uint32(0)
	p.receiver.handle = func(chunk *wire.Chunk) {
		if !chunk.Frame.IsAudio() {
			videoCount++
		}
	}
	p.runFor(3*time.Second, func() {
		sequence++
		p.queueTeacherAudio(sequence)
		for slot := range class.Slot(2) {
			frame := wire.Frame{Stream: wire.StreamID{Slot: slot + 1}, Sequence: sequence, Payload: makePayload(sequence, 90)}
			s.QueueChunk(StageAudioQueue, wire.AppendFrame(nil, &frame), p.sender.getNow().Add(-650*time.Millisecond))
		}
		if sequence%5 == 1 {
			p.queueVideo(sequence, 1100)
		}
	})
	if videoCount < 16 {
		t.Errorf("%d of 30 video frames arrived, expected at least 16", videoCount)
	}
}
