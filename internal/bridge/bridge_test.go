package bridge

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
)

const origin = client.Instant(1_000_000)

func TestReorderBufferWaitsForGapsUntilItsTimeout(t *testing.T) {
	buffer := reorderBuffer{timeout: 100 * time.Millisecond}
	for _, step := range []struct {
		milliseconds int
		number       uint16
		// expected holds pairs of a released sequence number and the loss before it.
		expected []int
	}{
		{0, 65534, []int{65534, 0}},
		{500, 0, nil},
		{510, 65534, nil},
		{599, 65535, []int{65535, 0, 0, 0}},
		{600, 3, nil},
		{690, 5, nil},
		{700, 6, []int{3, 2, 5, 1, 6, 0}},
		{710, 2, nil},
		{720, 7, []int{7, 0}},
	} {
		var actual []int
		buffer.addPacket(origin.Add(time.Duration(step.milliseconds)*time.Millisecond),
			&rtp.Packet{Header: rtp.Header{SequenceNumber: step.number}}, func(packet *rtp.Packet, lostCount int) {
				actual = append(actual, int(packet.SequenceNumber), lostCount)
			})
		if !slices.Equal(actual, step.expected) {
			t.Errorf("packet %d at %d ms released %v, expected %v", step.number, step.milliseconds, actual, step.expected)
		}
	}
}

func TestCaptureClockIgnoresJitterAndFollowsDriftWrapAndPause(t *testing.T) {
	for _, drift := range []float64{-200e-6, 200e-6} {
		random, clock := rand.New(rand.NewPCG(1, 2)), captureClock{clockRate: audioClockRate}
		// One hour of audio. The source stops for 5 s in the middle, and its timestamps do not show that.
		const packetCount, pauseIndex = 180_000, 90_000
		for index := range packetCount {
			sent := origin.Add(time.Duration(float64(index) * float64(20*time.Millisecond) * (1 + drift)))
			if index >= pauseIndex {
				sent = sent.Add(5 * time.Second)
			}
			timestamp := uint32(0xfff00000 + index*960)
			arrival := sent.Add(time.Duration(random.Float64() * float64(19*time.Millisecond)))
			clock.addArrival(arrival, timestamp)
			capture := clock.getCapture(timestamp)
			if isSettled := index%pauseIndex > 110; capture > arrival || isSettled && capture.Sub(sent).Abs() > 5*time.Millisecond {
				t.Fatalf("drift %v: packet %d has a capture time %v after its sending and %v before its arrival", drift, index,
					capture.Sub(sent), arrival.Sub(capture))
			}
		}
	}
}

// createFrame returns a frame of three packets. An H.264 frame has two slices.
func createFrame(isH264, isKeyframe bool, number byte) (frame []byte, packets []*rtp.Packet) {
	var payloader rtp.Payloader = &codecs.VP8Payloader{}
	filler := strings.Repeat(string(rune('A'+number)), 100)
	text := map[bool]string{true: "\x10\x00\x00\x9d\x01\x2a", false: "\x11"}[isKeyframe] + filler + filler + filler
	if isH264 {
		const start = "\x00\x00\x00\x01"
		payloader, text = &codecs.H264Payloader{}, start+"\x41"+filler+start+"\x41"+filler+filler
		if isKeyframe {
			text = start + "\x67s" + start + "\x68p" + start + "\x65" + filler + start + "\x65" + filler
		}
	}
	for _, payload := range payloader.Payload(120, []byte(text)) {
		packets = append(packets, &rtp.Packet{Header: rtp.Header{Timestamp: 3000 * uint32(number)}, Payload: payload})
	}
	packets[len(packets)-1].Marker = true
	return []byte(text), packets
}

func TestAssemblerOutputsOnlyFramesWithAllReferences(t *testing.T) {
	const frameCount, keyframeInterval, packetsPerFrame = 9, 3, 3
	for _, isH264 := range []bool{false, true} {
		for lostIndex := range frameCount * packetsPerFrame {
			assembler := frameAssembler{isH264: isH264}
			var actual, expected [][]byte
			for number := range frameCount {
				frame, packets := createFrame(isH264, number%keyframeInterval == 0, byte(number))
				if lostFrame := lostIndex / packetsPerFrame; number < lostFrame || number/keyframeInterval > lostFrame/keyframeInterval {
					expected = append(expected, frame)
				}
				for index, packet := range packets {
					assembler.addPacket(&rtp.Packet{}) // Padding changes nothing.
					if number*packetsPerFrame+index == lostIndex {
						assembler.discardReferences()
					} else if output, isComplete := assembler.addPacket(packet); isComplete {
						actual = append(actual, output.Payload)
					}
				}
			}
			if !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Errorf("H.264 %t, packet %d lost: frames are %.12q, expected %.12q", isH264, lostIndex, actual, expected)
			}
		}
	}
}

func FuzzAssembler(f *testing.F) {
	f.Add(true, []byte("\x7c\x85a"), []byte("\x7c\x45b"))
	f.Add(false, []byte("\x10\x10\x00\x00\x9d\x01\x2a"), []byte("\x00size"))
	f.Fuzz(func(t *testing.T, isH264 bool, first, second []byte) {
		assembler := frameAssembler{isH264: isH264}
		assembler.addPacket(&rtp.Packet{Payload: first})
		if frame, isComplete := assembler.addPacket(&rtp.Packet{Header: rtp.Header{Marker: true}, Payload: second}); isComplete &&
			!frame.Keyframe {
			t.Fatalf("the first frame %x is not a keyframe", frame.Payload)
		}
	})
}

func TestFullQueueDropsVideoUntilAKeyframeAndKeepsAudio(t *testing.T) {
	v := &viewer{session: &session{}, video: &outputTrack{}, frames: make(chan *packetizedFrame, frameQueueLength)}
	v.hasConnected.Store(true)
	keyframe, delta := &packetizedFrame{codec: webrtc.MimeTypeVP8, isKeyframe: true}, &packetizedFrame{codec: webrtc.MimeTypeVP8}
	for v.queueFrame(keyframe) {
	}
	if !v.queueFrame(&packetizedFrame{codec: webrtc.MimeTypeOpus}) {
		t.Error("video filled the queue against audio")
	}
	for len(v.frames) > 0 {
		<-v.frames
	}
	for _, frame := range []*packetizedFrame{delta, keyframe, delta} {
		v.queueFrame(frame)
	}
	if len(v.frames) != 2 || <-v.frames != keyframe {
		t.Error("video did not resume at the keyframe")
	}
}

func TestSpeakersShareTheOfferedTracks(t *testing.T) {
	v := &viewer{audio: []*outputTrack{{}, {}}}
	for _, step := range []struct {
		milliseconds  int
		slot          client.Slot
		isSilent      bool
		expectedIndex int
	}{
		{0, 0, true, 0}, {0, 5, true, -1}, {0, 3, false, 1}, {200, 5, false, -1}, {400, 3, true, 1}, {400, 5, false, 1},
		{420, 3, false, -1},
	} {
		capture := client.ClassTime(origin.Add(time.Duration(step.milliseconds) * time.Millisecond))
		track := v.selectTrack(&packetizedFrame{codec: webrtc.MimeTypeOpus, slot: step.slot, capture: capture, isSilent: step.isSilent})
		if index := slices.Index(v.audio, track); index != step.expectedIndex {
			t.Errorf("step %+v: the track index is %d", step, index)
		}
	}
}

func TestSlowEventStreamIsClosedInsteadOfSkipping(t *testing.T) {
	v := &viewer{}
	f := &feed{viewers: map[*viewer]struct{}{v: {}}}
	events := f.subscribeEvents(v).messages
	for range eventQueueLength {
		f.broadcastEvent([]byte("{}"))
	}
	<-events
	f.broadcastEvent([]byte("after the gap"))
	if v.events != nil || len(events) != eventQueueLength-1 {
		t.Errorf("the stream is still open, or holds %d events", len(events))
	}
}

func TestEventStreamsAreRateLimited(t *testing.T) {
	v := &viewer{}
	f := &feed{viewers: map[*viewer]struct{}{v: {}}}
	for range 100 {
		if f.subscribeEvents(v) == nil {
			return
		}
	}
	t.Error("100 consecutive subscriptions were accepted")
}

func TestViewersBeyondTheLimitAreRefused(t *testing.T) {
	key := feedKey{className: "physics"}
	s := &Server{ctx: t.Context(), load: loadMeter{coreCount: 64}}
	s.feeds = map[feedKey]*feed{key: {ctx: t.Context(), cancel: func(error) {}, referenceCount: maxViewerCount - 1}}
	_, firstErr := s.acquireFeed(context.WithoutCancel(t.Context()), key)
	_, secondErr := s.acquireFeed(t.Context(), key)
	if refusal, isRefusal := errors.AsType[*api.Error](secondErr); firstErr != nil || !isRefusal ||
		refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("the errors are %v and %v, expected none and status 503", firstErr, secondErr)
	}
}

func TestAnswerListsOnlyThePublicAddress(t *testing.T) {
	actual := replaceCandidates("a=mid:0\r\na=candidate:7 1 udp 1 10.0.0.1 9 typ host\r\na=candidate:8 1 udp 1 10.0.0.2 9 typ "+
		"host\r\na=end-of-candidates\r\n",
		netip.MustParseAddrPort("192.0.2.1:443"))
	if strings.Contains(actual, "10.0.0.") || strings.Count(actual, " 192.0.2.1 443 ") != 2 ||
		!strings.HasSuffix(actual, "passive\r\na=end-of-candidates\r\n") {
		t.Errorf("the answer is %q", actual)
	}
}

func TestVideoTimestampsKeepTheClockRate(t *testing.T) {
	const frameRate, seconds = 30, 60
	track := outputTrack{kind: webrtc.RTPCodecTypeVideo}
	for index := range frameRate*seconds + 1 {
		track.advanceTimestamp(client.ClassTime(1).Add(time.Duration(index) * time.Second / frameRate))
	}
	// The first frame advances the timestamp by 1.
	if expected := uint32(1 + seconds*videoClockRate); track.timestamp != expected {
		t.Errorf("timestamp = %d after %d s, expected %d", track.timestamp, seconds, expected)
	}
}
