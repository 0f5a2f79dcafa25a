package stream

import (
	"bytes"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/wire"
)

// mtuTest sends an audio frame and a video frame every 20 ms, and counts those that arrive intact within audienceDelay.
type mtuTest struct {
	*pair
	sequence                 uint32
	onTimeAudio, onTimeVideo map[uint32]bool
}

func getMTUTestVideoSize(sequence uint32) int { return 1 + int(sequence*397%6000) }

func newMTUTest(params netem.Params, mtu int) *mtuTest {
	m := &mtuTest{
		pair:        newPair(params, Policy{Delay: audienceDelay, Tick: wire.AudioFrameDuration}, 1),
		onTimeAudio: map[uint32]bool{}, onTimeVideo: map[uint32]bool{},
	}
	m.sender.mtu = mtu
	m.sender.session.Path.AssumeCapacity(10_000 * congestion.Kbps)
	m.receiver.handle = func(chunk *wire.Chunk) {
		switch frame := &chunk.Frame; {
		case m.now-time.Duration(frame.Sequence)*wire.AudioFrameDuration > audienceDelay:
		case frame.IsAudio():
			m.onTimeAudio[frame.Sequence] = true
		case bytes.Equal(frame.Payload, makePayload(frame.Sequence, getMTUTestVideoSize(frame.Sequence))):
			m.onTimeVideo[frame.Sequence] = true
		}
	}
	return m
}

func (m *mtuTest) sendFor(duration time.Duration) {
	m.runFor(duration, func() {
		m.queueTeacherAudio(m.sequence)
		m.queueVideo(m.sequence, getMTUTestVideoSize(m.sequence))
		m.sequence++
	})
}

func (m *mtuTest) checkOutcome(t *testing.T, expectsLargeBlocks bool) {
	t.Helper()
	if actual := m.sender.session.UsesLargeBlocks(); actual != expectsLargeBlocks {
		t.Errorf("UsesLargeBlocks() = %v, expected %v", actual, expectsLargeBlocks)
	}
	m.runFor(audienceDelay, nil)
	if len(m.onTimeAudio) != int(m.sequence) || len(m.onTimeVideo) != int(m.sequence) {
		t.Errorf("%d audio and %d video frames arrived on time, expected %d each", len(m.onTimeAudio), len(m.onTimeVideo), m.sequence)
	}
}

func TestLargeBlocksAreRepairedAndNeedFewerDatagrams(t *testing.T) {
	params := netem.Params{Delay: 20 * time.Millisecond, LossRate: 0.01}
	large, small := newMTUTest(params, link.LargeDatagramSize), newMTUTest(params, link.LargeDatagramSize-1)
	large.sendFor(20 * time.Second)
	small.sendFor(20 * time.Second)
	large.checkOutcome(t, true)
	small.checkOutcome(t, false)
	largeCount, smallCount := large.sender.session.host.Stats.SentDatagrams, small.sender.session.host.Stats.SentDatagrams
	if largeCount > smallCount*3/4 {
		t.Errorf("%d datagrams with a large MTU and %d without, expected at most three quarters", largeCount, smallCount)
	}
	if small.sender.oversizedCount != 4 {
		t.Errorf("%d datagrams exceeded the MTU, expected the probes after 1, 3, 7 and 15 s", small.sender.oversizedCount)
	}
}

func TestNoFrameIsLostWhenTheMTUFalls(t *testing.T) {
	m := newMTUTest(cleanLink, link.LargeDatagramSize)
	m.sendFor(2 * time.Second)
	if !m.sender.session.UsesLargeBlocks() {
		t.Fatal("the session uses no large blocks after 2 s")
	}
	m.sender.mtu = link.MaxDatagramSize
	m.sendFor(30 * time.Second)
	m.checkOutcome(t, false)
}

func TestLargeBlocksReturnWhenTheMTURises(t *testing.T) {
	m := newMTUTest(cleanLink, link.MaxDatagramSize)
	m.sendFor(2 * time.Second)
	m.sender.mtu = link.LargeDatagramSize
	m.sendFor(2 * time.Second)
	m.checkOutcome(t, true)
}
