package bridge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/wire"
)

// packetDropper drops the first packet with sequenceNumber.
type packetDropper struct {
	interceptor.NoOp
	sequenceNumber uint16
	hasDropped     atomic.Bool
}

func (d *packetDropper) NewInterceptor(string) (interceptor.Interceptor, error) { return d, nil }

func (d *packetDropper) BindLocalStream(_ *interceptor.StreamInfo, writer interceptor.RTPWriter) interceptor.RTPWriter {
	return interceptor.RTPWriterFunc(func(header *rtp.Header, payload []byte, attributes interceptor.Attributes) (int, error) {
		if header.SequenceNumber == d.sequenceNumber && !d.hasDropped.Swap(true) {
			return 0, nil
		}
		return writer.Write(header, payload, attributes)
	})
}

// videoEncoder is a connected WHIP encoder. The gateway counts the payloads that it reads without a loss.
type videoEncoder struct {
	sender       *webrtc.RTPSender
	track        outputTrack
	payloadCount atomic.Int64
}

func connectVideoEncoder(t *testing.T, hasRTX bool, factories ...interceptor.Factory) *videoEncoder {
	pair := createPeerPair(t, true, hasRTX, factories...)
	encoder := &videoEncoder{track: outputTrack{kind: webrtc.RTPCodecTypeVideo, id: "video", streamID: "teacher"}}
	encoder.sender = requireValue(pair.remote.AddTrack(&encoder.track))
	pair.peer.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		p := &publisher{session: pair.session, server: pair.server}
		p.readPackets(track, videoClockRate, time.Minute, func(packet *rtp.Packet, _ *captureClock, lostCount int) {
			if len(packet.Payload) > 0 && lostCount == 0 {
				encoder.payloadCount.Add(1)
			}
		})
	})
	pair.connectPeers(t)
	return encoder
}

func (e *videoEncoder) sendPacket(sequenceNumber uint16, payloadType uint8) {
	binding := e.track.binding.Load()
	header := &rtp.Header{Version: 2, PayloadType: payloadType, SequenceNumber: sequenceNumber, SSRC: binding.ssrc}
	requireValue(binding.writer.WriteRTP(header, []byte{0x10, 0x11, 0x12}))
}

const vp8PayloadType = 96

func TestRepairOfALargeKeyframeNeedsNoLaterPacket(t *testing.T) {
	const packetCount = 900
	for _, hasRTX := range []bool{false, true} {
		t.Run(fmt.Sprint("RTX ", hasRTX), func(t *testing.T) {
			encoder := connectVideoEncoder(t, hasRTX, &packetDropper{sequenceNumber: 5})
			waitUntil(t, "the first packet is read", func() bool {
				encoder.sendPacket(0, vp8PayloadType)
				return encoder.payloadCount.Load() > 0
			})
			for sequenceNumber := uint16(1); sequenceNumber < packetCount; sequenceNumber++ {
				encoder.sendPacket(sequenceNumber, vp8PayloadType)
			}
			// The encoder answers NACKs only now.
			go func() {
				for err := error(nil); err == nil; {
					_, _, err = encoder.sender.ReadRTCP()
				}
			}()
			// The socket's buffer may have dropped the last packets.
			waitUntil(t, "the gap is repaired", func() bool { return encoder.payloadCount.Load() > 5 })
		})
	}
}

func TestPacketOfAnUnknownPayloadTypeIsSkipped(t *testing.T) {
	encoder, sequenceNumber := connectVideoEncoder(t, false), uint16(0)
	waitUntil(t, "10 payloads are read", func() bool {
		encoder.sendPacket(sequenceNumber, 20)
		encoder.sendPacket(sequenceNumber+1, vp8PayloadType)
		sequenceNumber += 2
		return encoder.payloadCount.Load() >= 10
	})
}

func TestAudioSurvivesPausesStallsAndDelays(t *testing.T) {
	const frameCount, faultIndex, audienceDelay = 1500, 200, 450 * time.Millisecond
	delayFor := func(duration time.Duration) func(time.Duration) time.Duration {
		return func(elapsed time.Duration) time.Duration {
			return min(max(duration+300*time.Millisecond-elapsed, 0), 300*time.Millisecond)
		}
	}
	for name, scenario := range map[string]struct {
		// getDelay takes the time since the fault, by the RTP clock.
		getDelay                  func(elapsed time.Duration) time.Duration
		maxLostCount, maxGapCount int
	}{
		"paused RTP clock": {func(time.Duration) time.Duration { return 4 * time.Second }, 0, 1},
		"stall of 500 ms":  {func(elapsed time.Duration) time.Duration { return max(500*time.Millisecond-elapsed, 0) }, 6, 0},
		"paused RTP clock with bursts": {func(elapsed time.Duration) time.Duration {
			return 4*time.Second - elapsed%(120*time.Millisecond)
		}, 0, 1},
		// Only the 15 frames that arrive later than audienceDelay may be lost.
		"backlog at twice the rate": {func(elapsed time.Duration) time.Duration { return max(600*time.Millisecond-elapsed/2, 0) }, 15, 0},
		"delay for 3 s":             {delayFor(3 * time.Second), 0, 0},
		"delay for 10 s":            {delayFor(10 * time.Second), 15, 1},
	} {
		var pacer audioPacer
		var now client.Instant
		var playedCount, gapCount int
		sequencer := packetSequencer{clock: captureClock{clockRate: audioClockRate}}
		sequencer.handle = func(packet *rtp.Packet, clock *captureClock, _ int) {
			previous, input := pacer.lastCapture, client.AudioInput{Capture: clock.getCapture(packet.Timestamp)}
			if !pacer.scheduleFrame(&input) || now.Sub(input.Capture) > audienceDelay {
				return
			}
			playedCount++
			if spacing := input.Capture.Sub(previous); spacing < 15*time.Millisecond {
				t.Errorf("%s: frame %d is due %v after the previous one", name, packet.SequenceNumber, spacing)
			} else if spacing > 25*time.Millisecond && previous != 0 {
				gapCount++
			}
		}
		for index := range frameCount {
			if now = origin.Add(time.Duration(index) * client.AudioFrameDuration); index >= faultIndex {
				now = now.Add(scenario.getDelay(time.Duration(index-faultIndex) * client.AudioFrameDuration))
			}
			header := rtp.Header{SequenceNumber: uint16(index), Timestamp: uint32(index * 960)}
			sequencer.addPacket(now, &rtp.Packet{Header: header, Payload: []byte{0xfc}})
			sequencer.releasePackets(now)
		}
		if lostCount := frameCount - playedCount; lostCount > scenario.maxLostCount || gapCount > scenario.maxGapCount {
			t.Errorf("%s: %d lost frames and %d gaps, expected at most %d and %d", name, lostCount, gapCount, scenario.maxLostCount,
				scenario.maxGapCount)
		}
	}
}

// checkLayerAlignment sends three layers of 30 frames a second, each lag after the one below. The lowest has every second picture.
// The pictures before firstIndex lack their keyframe.
func checkLayerAlignment(lag time.Duration, timestampOffset uint32, firstIndex int) error {
	const pictureCount, settledIndex = 600, 30
	var aligned layerClocks
	var clocks [client.LayerCount]captureClock
	random := rand.New(rand.NewPCG(1, 2))
	for index := range pictureCount {
		var captures []client.Instant
		for layer := range client.LayerCount {
			if layer == 0 && index%2 == 1 || layer == 2 && index/100%2 == 1 {
				continue
			}
			jitter := time.Duration(random.Int64N(int64(3 * time.Millisecond)))
			timestamp := uint32(index*3000) + uint32(layer)*timestampOffset
			clocks[layer].clockRate = videoClockRate
			clocks[layer].addArrival(origin.Add(time.Duration(index)*time.Second/30+time.Duration(layer)*lag+jitter), timestamp)
			if index >= firstIndex {
				captures = append(captures, aligned.alignPicture(layer, clocks[layer], timestamp))
			}
		}
		if index >= settledIndex && slices.Min(captures) != slices.Max(captures) {
			return fmt.Errorf("with a lag of %v, the layers of picture %d have the capture times %v", lag, index, captures)
		}
	}
	return nil
}

func TestSimulcastLayersOfAPictureHaveOneCaptureTime(t *testing.T) {
	for _, lag := range []time.Duration{-time.Millisecond, 0, 10 * time.Millisecond} {
		requireSuccess(t, checkLayerAlignment(lag, 0x7654321, 0))
	}
	requireSuccess(t, checkLayerAlignment(-10*time.Millisecond, 0, 0))
}

func TestSlicesThatEachHaveAMarkerAreJoinedOrReported(t *testing.T) {
	const start = "\x00\x00\x00\x01"
	for _, sliceTicks := range []uint32{0, 1000} {
		assembler := frameAssembler{isH264: true}
		var actual, expected []string
		for number := range uint32(7) {
			units := []string{fmt.Sprint("\x41\x80", number), "\x41\x20", "\x41\x10"}
			if number%3 == 0 {
				units = []string{"\x67s", "\x68p", "\x65\x80", "\x65\x20", "\x65\x10"}
			}
			expected = append(expected, start+strings.Join(units, start))
			for index, unit := range units {
				header := rtp.Header{Marker: true, Timestamp: 9000*number + sliceTicks*uint32(index)}
				if frame, isComplete := assembler.addPacket(&rtp.Packet{Header: header, Payload: []byte(unit)}); isComplete {
					actual = append(actual, string(frame.Payload))
				}
			}
		}
		// The first slice is published before the second can show that the marker ends no picture.
		defect := assembler.takeDefect()
		if (defect != "") != (sliceTicks != 0) || defect == "" && !slices.Equal(actual[1:], expected[3:6]) {
			t.Errorf("slices %d ticks apart: the defect is %q, and the frames are %q", sliceTicks, defect, actual)
		}
	}
}

func TestUnfinishedFragmentsCountTowardTheFrameSize(t *testing.T) {
	assembler, fragment := frameAssembler{isH264: true}, append([]byte{0x7c, 0x05}, make([]byte, 1024)...)
	for range wire.MaxPictureSize/1024 + 1 {
		assembler.addPacket(&rtp.Packet{Payload: fragment})
	}
	if defect := assembler.takeDefect(); !strings.Contains(defect, "exceeds") {
		t.Errorf("the defect is %q", defect)
	}
}

func TestRareKeyframesAreReported(t *testing.T) {
	for seconds, isExpected := range map[int]bool{2: false, 4: false, 10: true, 1000: true} {
		health, isReported := &trackHealth{}, false
		keyframes := keyframeRequester{health: health}
		for index := range 30 * 60 {
			// The encoder pauses for a minute before frame 100.
			now := origin.Add(time.Duration(index)*time.Second/30 + time.Duration(min(index/100, 1))*time.Minute)
			if health.recordFrame(now); index%(30*seconds) == 0 {
				keyframes.recordKeyframe(now)
			}
			keyframes.takeRequest(now, true)
			isReported = isReported || health.getProblem(now) != ""
		}
		if isReported != isExpected {
			t.Errorf("with a keyframe every %d s, isReported is %t", seconds, isReported)
		}
	}
}

func TestLayerThatCannotPlayIsReported(t *testing.T) {
	for _, step := range []struct {
		layer      int
		hasPackets bool
		expected   string
	}{{0, false, "layer 0"}, {1, true, "layer 1"}, {2, false, "[]"}} {
		p, now := &publisher{video: newVideoHealth(origin, []string{"low", "middle", "high"})}, origin
		for ; now.Sub(origin) < 2*outageTimeout; now = now.Add(time.Second) {
			for layer, health := range p.video {
				if layer != step.layer || step.hasPackets {
					health.recordPacket(now)
				}
				if layer != step.layer {
					health.recordFrame(now)
				}
			}
		}
		if problems := fmt.Sprint(p.describeEncoder(now).Problems); !strings.Contains(problems, step.expected) {
			t.Errorf("step %+v: the problems are %s", step, problems)
		}
	}
}

func TestSimulcastLayersThatLeaveHighestFirstHaveOneCaptureTime(t *testing.T) {
	requireSuccess(t, checkLayerAlignment(-10*time.Millisecond, 0x7654321, 0))
}

func TestRunningEncodersLayersThatLeaveHighestFirstHaveOneCaptureTime(t *testing.T) {
	knownbug.ExpectFailure(t, "K58", checkLayerAlignment(-10*time.Millisecond, 0x7654321, 10))
}
