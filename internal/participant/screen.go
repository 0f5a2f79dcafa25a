package participant

import (
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// screenTimeout is the time without a frame after which a share has ended. It exceeds the time after which
// nodes drop a track, so a share that resumes later starts from a whole keyframe.
const screenTimeout = 2 * time.Second

// PublishScreen is PublishVideo for the teacher's shared screen, which takes the camera's layers. An empty
// payload repeats the layer's last picture, and no frame is discardable. The share ends with the next
// frame of the camera, or after 2 s without a frame.
func (p *Participant) PublishScreen(now timeline.Instant, input VideoInput) (wire.StreamID, uint32, bool) {
	if !p.isTeacher() || input.Keyframe && len(input.Payload) == 0 {
		return wire.StreamID{}, 0, false
	}
	input.Discardable = false
	return p.publishPicture(now, input, true)
}

func (b *publisher) recordPicture(now timeline.Instant, isScreen bool) {
	b.screenUntil = 0
	if isScreen {
		b.screenUntil = now.Add(screenTimeout)
	}
}

func (p *Participant) isSharingScreen(now timeline.Instant) bool {
	return p.publisher != nil && now < p.publisher.screenUntil
}
