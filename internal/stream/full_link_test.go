package stream

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// newNarrowLossyPair returns a pair whose sender assumes 500 kbit/s and 35% loss.
func newNarrowLossyPair() *pair {
	p := newPair(cleanLink, audience, 1)
	p.sender.session.AssumeLink(p.sender.getNow(), &wire.Subscription{CapacityKbps: 500, LossPercent: 35})
	return p
}

func TestKeyframeDoesNotWaitBehindABacklog(t *testing.T) {
	for backlogCount, expectedCount := range map[uint32]int{2: 3, 20: maxShardsBeforeKeyframe + 1} {
		p, track := newNarrowLossyPair(), wire.GetVideoBit(0, 0)
		for sequence := range backlogCount {
			p.queueVideo(sequence, 1000)
		}
		keyframe := wire.AppendFrame(nil, &wire.Frame{Stream: wire.StreamID{Track: wire.GetVideoTrack(0)}, Sequence: backlogCount})
		block := NewBlock([][]byte{keyframe}, BlockContent{Tracks: track, References: track, Keyframes: track})
		p.sender.session.QueueBlock(p.sender.getNow(), block, 0, p.sender.getNow().Add(audience.Delay))
		received := map[uint32]bool{}
		p.receiver.handle = func(chunk *wire.Chunk) { received[chunk.Frame.Sequence] = true }
		p.runFor(200*time.Millisecond, func() {})
		if lost := p.sender.session.TakeLostVideo(); !received[backlogCount] || len(received) != expectedCount || lost != 0 {
			t.Errorf("received %v and lost the tracks %b, expected %d frames with keyframe %d", received, lost, expectedCount, backlogCount)
		}
	}
}

func TestLossyBackupPacesTheTeachersBacklog(t *testing.T) {
	const frameCount = 40
	p := newNarrowLossyPair()
	p.sender.session.Policy.IsBackup = true
	for sequence := range uint32(frameCount) {
		p.queueTeacherAudio(sequence)
	}
	received := map[uint32]bool{}
	p.receiver.handle = func(chunk *wire.Chunk) { received[chunk.Frame.Sequence] = true }
	p.runFor(RepairInterval, func() {})
	if duration := (500 * congestion.Kbps).GetTransmissionTime(int(p.sender.session.host.Stats.SentBytes)); duration > 30*time.Millisecond {
		t.Errorf("the first batch takes %v of the link, expected at most 30ms", duration)
	}
	if p.runFor(300*time.Millisecond, func() {}); len(received) != frameCount {
		t.Errorf("%d frames arrived within 320ms, expected %d", len(received), frameCount)
	}
}

func TestNarrowStageLinkRepeatsTheTeachersOldestFrameInEveryFlush(t *testing.T) {
	const flushCount = 10
	p := newNarrowLossyPair()
	s := &p.sender.session
	s.Policy.IsUrgent, s.Policy.Delay = true, 470*time.Millisecond
	p.receiver.setOutage(0, time.Minute)
	for sequence := range uint32(10) {
		frame := wire.Frame{Sequence: sequence, Payload: makePayload(sequence, 80)}
		s.QueueChunk(TeacherAudioQueue, wire.AppendFrame(nil, &frame), p.sender.getNow().Add(-s.Policy.Delay))
	}
	p.runFor(flushCount*RepairInterval, func() {})
	if sentCount := int(s.queues[TeacherAudioQueue].items.Front().inFlightCount); sentCount != flushCount {
		t.Errorf("the oldest frame was sent %d times in %d flushes", sentCount, flushCount)
	}
}

func TestNarrowLossyDownlinkIsPacedBelowItsEstimate(t *testing.T) {
	for _, isUrgent := range []bool{false, true} {
		p := newNarrowLossyPair()
		s := &p.sender.session
		s.host.IsNode, s.Policy.IsUrgent = true, isUrgent
		if s.Flush(p.sender.getNow(), Annotations{}); s.Path.GetPacingRate() >= s.Path.GetCapacity() {
			t.Errorf("IsUrgent = %t: the pacing rate is %v, expected under %v", isUrgent, s.Path.GetPacingRate(), s.Path.GetCapacity())
		}
	}
}
