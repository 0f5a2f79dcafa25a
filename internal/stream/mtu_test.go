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

func TestEveryFrameArrivesBehindASmallMTU(t *testing.T) {
	for name, test := range map[string]struct {
		mtu      int
		lossRate float64
	}{"VPN": {1200 - congestion.PacketOverhead, 0}, "lossy VPN": {1200 - congestion.PacketOverhead, 0.1}, "least": {maxHalfSize, 0}} {
		t.Run(name, func(t *testing.T) {
			m := newMTUTest(netem.Params{Delay: 20 * time.Millisecond, LossRate: test.lossRate}, test.mtu)
			m.sendFor(5 * time.Second)
			first := m.sequence
			m.sendFor(15 * time.Second)
			m.runFor(audienceDelay, nil)
			for sequence := first; sequence < m.sequence; sequence++ {
				if !m.onTimeAudio[sequence] || !m.onTimeVideo[sequence] {
					t.Fatalf("frame %d: audio on time = %t, video on time = %t", sequence, m.onTimeAudio[sequence], m.onTimeVideo[sequence])
				}
			}
			m.sender.mtu = 0
			if m.sendFor(50 * time.Second); m.sender.session.oversize.needsHalves() {
				t.Error("datagrams are still split 50 s after the MTU has risen")
			}
		})
	}
}

func TestRandomLossSplitsNoDatagram(t *testing.T) {
	for _, params := range []netem.Params{{LossRate: 0.4}, {BurstLossRate: 0.4}} {
		m := newMTUTest(params, 0)
		for range 600 {
			if m.sendFor(100 * time.Millisecond); m.sender.session.oversize.needsHalves() {
				t.Fatalf("%+v: datagrams are split at %v", params, m.now)
			}
		}
	}
}

// Each byte of order delivers one half of one of eight datagrams, so halves are lost, repeated and reordered.
func FuzzHalvesRestoreOnlyWholeDatagrams(f *testing.F) {
	f.Add([]byte{0, 1, 3, 2, 4, 4, 12, 5, 13}, uint16(1001))
	f.Add([]byte{0, 2, 4, 6, 1, 3, 5, 7}, uint16(2))
	f.Fuzz(func(t *testing.T, order []byte, size uint16) {
		var assembler halfAssembler
		for index, step := range order {
			number := uint32(step / 2 % 8)
			chunks := makePayload(number, 2+int(size)%wire.MaxChunkSize)
			half := wire.AppendHalf(nil, append(wire.AppendHeader(nil, wire.Header{PacketNumber: number}), chunks...), step%2 == 1)
			data, isSecond, isHalf := wire.ReadHalf(half)
			restored := assembler.addHalf(number, isSecond, data)
			isPair := index == 1 && order[0]%16 == step%16^1
			if !isHalf || restored != nil && !bytes.Equal(restored, chunks) || isPair && restored == nil {
				t.Fatalf("step %d restored %x, expected %x", index, restored, chunks)
			}
		}
	})
}
