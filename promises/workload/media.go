package workload

import (
	"fmt"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/promises/history"
)

const (
	speechFrameSize = 80
	// One video frame is captured with every third audio frame.
	ticksPerVideoFrame = 3
	framesPerKeyframe  = 32
	keyframeSizeFactor = 6
	studentFrameSize   = 650
)

// teacherFrameSizes gives layers of about 150, 450 and 1,200 kbit/s.
var teacherFrameSizes = []int{1000, 3000, 8000}

// mediaSource is a session's synthetic microphone and camera.
type mediaSource struct {
	*session
	random     generator
	isSpeaking bool
	// toggleAt is the end of the current sentence or pause.
	toggleAt history.Time
	// references holds, for each layer, the number of the last frame that is not discardable.
	references [client.LayerCount]uint32
}

// publishMedia offers frames in every phase but PhaseAudience, so also before consent and after a release.
func (s *session) publishMedia() {
	source := mediaSource{session: s, random: s.class.newGenerator(fmt.Sprint("media", s.record.ID))}
	start, clientStart := s.class.readClock(), client.ReadClock()
	for tick := uint32(0); ; tick++ {
		offset := time.Duration(tick) * client.AudioFrameDuration
		if !sleepFor(s.lifetime, start+offset+client.AudioFrameDuration-s.class.readClock()) {
			return
		}
		if s.getPhase() == client.PhaseAudience {
			continue
		}
		header := history.Payload{Captured: start + offset, Publisher: s.record.ID, Number: tick + 1}
		source.publishAudioFrame(header, clientStart.Add(offset))
		if tick%ticksPerVideoFrame == 0 {
			header.Number = tick/ticksPerVideoFrame + 1
			source.publishVideoFrames(header, clientStart.Add(offset))
		}
		s.lastPublished.Store(int64(header.Captured))
	}
}

func (m *mediaSource) publishAudioFrame(header history.Payload, capture client.Instant) {
	if header.Captured >= m.toggleAt {
		m.isSpeaking = !m.isSpeaking
		m.toggleAt = header.Captured + m.random.drawDuration(200*time.Millisecond, time.Second)
		if m.isSpeaking {
			m.toggleAt += m.random.drawDuration(0, 3*time.Second)
		}
	}
	size := 0
	if m.isSpeaking {
		size = m.varySize(speechFrameSize)
	}
	payload := encodePayload(m.class.record.Name, header, size, m.random)
	// Speech that the client does not send is owed to the listeners all the same.
	_, _ = m.PublishAudio(client.AudioInput{Capture: capture, Silent: !m.isSpeaking, Payload: payload})
	if m.isSpeaking {
		m.record.Speech = append(m.record.Speech, history.Speech{Captured: header.Captured, Number: header.Number})
	}
}

func (m *mediaSource) publishVideoFrames(header history.Payload, capture client.Instant) {
	sizes := []int{studentFrameSize}
	if m.record.Role == history.Teacher {
		sizes = teacherFrameSizes
	}
	for layer, size := range sizes {
		input := client.VideoInput{Capture: capture, Layer: layer, Keyframe: header.Number%framesPerKeyframe == 1}
		input.Discardable = header.Number%2 == 0
		header.Track, header.Reference = uint32(layer+1), m.references[layer]
		if input.Keyframe {
			header.Reference, size = 0, size*keyframeSizeFactor
		}
		if !input.Discardable {
			m.references[layer] = header.Number
		}
		input.Payload = encodePayload(m.class.record.Name, header, m.varySize(size), m.random)
		_, _ = m.PublishVideo(input) // Like an encoder, the source goes on whether or not the frame was sent.
	}
}

func (m *mediaSource) varySize(mean int) int { return mean*2/3 + m.random.IntN(mean*2/3) }
