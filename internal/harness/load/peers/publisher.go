package peers

import (
	"context"
	"sync"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	audioPayloadType, videoPayloadType = 111, 96
	packetSize                         = 1200
	// frameNumberCount numbers fit in the two bytes that fill a frame. They repeat after 200 s.
	frameNumberCount = 1 << 14
)

// Valid first bytes of a 20 ms Opus frame, a VP8 keyframe of 1280 by 720 pixels, and another VP8 frame.
var (
	opusHeader       = []byte{0x78}
	keyframeHeader   = []byte{0x10, 0x02, 0x00, 0x9d, 0x01, 0x2a, 0x00, 0x05, 0xd0, 0x02}
	interframeHeader = []byte{0x11, 0x02, 0x00}
)

// publishedFrame counts the viewers that received it whole and on time.
type publishedFrame struct {
	sentAt         time.Time
	size           int
	isVideo        bool
	deliveredCount int
}

// frameLog is safe for concurrent use.
type frameLog struct {
	mutex  sync.Mutex
	frames [frameNumberCount]publishedFrame
	count  int
}

// addFrame returns a payload of about size bytes that repeats the frame's number, so that the end of any
// packet names its frame, wherever a server cuts it.
func (l *frameLog) addFrame(header []byte, size int, isVideo bool) []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	number, payload := l.count%frameNumberCount, append(make([]byte, 0, size+2), header...)
	for len(payload) < max(size, len(header)+1) {
		payload = append(payload, 0x80|byte(number>>7), byte(number&0x7f))
	}
	l.frames[number] = publishedFrame{sentAt: time.Now(), size: len(payload), isVideo: isVideo}
	l.count++
	return payload
}

// getFrameNumber returns the number that the end of payload holds.
func getFrameNumber(payload []byte) (number int, isValid bool) {
	if len(payload) < 2 {
		return 0, false
	}
	high, low := payload[len(payload)-2], payload[len(payload)-1]
	if high < low {
		high, low = low, high
	}
	return int(high&0x7f)<<7 | int(low), high >= 0x80 && low < 0x80
}

// recordDelivery counts a frame of which size bytes have arrived, payload descriptors included, if that
// completes it. It reports whether it did.
func (l *frameLog) recordDelivery(number, size int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	frame := &l.frames[number]
	if size >= frame.size && time.Since(frame.sentAt) <= maxDelay {
		frame.deliveredCount++
	}
	return size >= frame.size
}

func (l *frameLog) getCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.count
}

// getDelivery returns the smaller of the shares of audio and video frames from first up to end that
// viewerCount viewers received.
func (l *frameLog) getDelivery(first, end, viewerCount int) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delivered, expected := map[bool]int{}, map[bool]int{}
	for index := first; index < end; index++ {
		frame := &l.frames[index%frameNumberCount]
		delivered[frame.isVideo] += frame.deliveredCount
		expected[frame.isVideo] += viewerCount
	}
	return min(float64(delivered[false])/float64(max(expected[false], 1)), float64(delivered[true])/float64(max(expected[true], 1)))
}

// publisher turns the scenario's teacher into RTP, with the sizes and times of its top layer.
type publisher struct {
	media  *synth.Media
	seed   uint64
	frames *frameLog
}

func newPublisher(media *synth.Media, seed uint64, frames *frameLog) *publisher {
	return &publisher{media: media, seed: seed, frames: frames}
}

// run writes packets until ctx is done. A failed write shows as frames that are not delivered.
func (p *publisher) run(ctx context.Context, writeAudio, writeVideo func(*rtp.Packet) error) {
	layers := p.media.TeacherVideo.Layers
	audio := synth.NewAudioSource(p.media.Audio, synth.Origin{}, p.seed, udp.Now())
	video := synth.NewVideoSource(p.media.TeacherVideo, synth.Origin{}, p.seed, udp.Now())
	audioPacketizer := rtp.NewPacketizer(packetSize, audioPayloadType, 1, &codecs.OpusPayloader{}, rtp.NewRandomSequencer(), 48000)
	videoPacketizer := rtp.NewPacketizer(packetSize, videoPayloadType, 2, &codecs.VP8Payloader{}, rtp.NewRandomSequencer(), 90000)
	for sleepFor(ctx, min(audio.GetDeadline(), video.GetDeadline()).Sub(udp.Now())) {
		if audio.GetDeadline() <= video.GetDeadline() {
			_ = writeAudio(audioPacketizer.Packetize(p.frames.addFrame(opusHeader, len(audio.GenerateFrame().Payload), false), 960)[0])
			continue
		}
		frames := video.GenerateFrames()
		frame, header := &frames[len(frames)-1], interframeHeader
		if frame.Reference == frame.Counter {
			header = keyframeHeader
		}
		tickCount := uint32(90000 / layers[len(layers)-1].FrameRate)
		for _, packet := range videoPacketizer.Packetize(p.frames.addFrame(header, len(frame.Payload), true), tickCount) {
			_ = writeVideo(packet)
		}
	}
}

// sleepFor returns false if ctx is done first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
