package actor

import (
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// publisher is the microphone and the camera during one stay on stage.
type publisher struct {
	actor *Actor
	audio *synth.AudioSource
	video *synth.VideoSource
	// nominalBitrates are those of the video on a wide uplink.
	nominalBitrates participant.VideoBitrates
}

func newPublisher(a *Actor, start timeline.Instant) *publisher {
	media := &a.classPlan.Media
	videoConfig := media.StudentVideo
	if a.client.Role == link.RoleTeacher {
		videoConfig = media.TeacherVideo
	}
	return &publisher{
		actor: a, nominalBitrates: videoConfig.GetBitrates(),
		audio: synth.NewAudioSource(media.Audio, a.getOrigin(), a.random.Uint64(), start),
		video: synth.NewVideoSource(videoConfig, a.getOrigin(), a.random.Uint64(), start),
	}
}

func (a *Actor) getOrigin() synth.Origin {
	return synth.Origin{Author: getAuthor(a.client), Epoch: a.epoch}
}

func getAuthor(client *scenario.Client) uint32 { return uint32(client.Person) + 1 }

// publishDueFrames returns the true time of the next frame.
func (p *publisher) publishDueFrames(now timeline.Instant) timeline.Instant {
	a := p.actor
	local := a.clock.toLocal(now)
	for p.audio.GetDeadline() <= now {
		frame := p.audio.GenerateFrame()
		stream, _, isSent := a.participant.PublishAudio(local, participant.AudioInput{
			Capture: a.clock.toLocal(frame.Capture), Silent: frame.Silent, Payload: frame.Payload, LowPayload: frame.LowPayload,
		})
		p.recordFrame(frame, stream, isSent)
	}
	for p.video.GetDeadline() <= now {
		p.video.Bitrates = a.participant.GetVideoBitrates(local, p.nominalBitrates)
		frames := p.video.GenerateFrames()
		for index := range frames {
			frame := &frames[index]
			stream, _, isSent := a.participant.PublishVideo(local, participant.VideoInput{
				Capture: a.clock.toLocal(frame.Capture), Layer: int(frame.Layer),
				Keyframe: frame.IsKeyframe(), Discardable: frame.Discardable, Payload: frame.Payload,
			})
			p.recordFrame(frame, stream, isSent)
		}
	}
	return min(p.audio.GetDeadline(), p.video.GetDeadline())
}

// recordFrame leaves out the frames of a replaced session, which no viewer is expected to play.
func (p *publisher) recordFrame(frame *synth.Frame, stream wire.StreamID, isSent bool) {
	if a := p.actor; !a.hasLeft {
		a.recorder.RecordPublished(frame, stream, isSent)
	}
}
