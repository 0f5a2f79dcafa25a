package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestAudioThatIsPublishedLateBesideVideoPlays(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, 350 * time.Millisecond, 550 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			viewer := c.join(link.RoleStudent, "viewer", cleanLink)
			c.RunFor(2 * time.Second)
			// The encoder's audio stalls, and then arrives that much later.
			teacher.audioLag, teacher.isAudioPaused = lag, true
			c.RunFor(lag)
			teacher.isAudioPaused = false
			playedCount := len(viewer.played)
			c.RunFor(12 * time.Second)
			audio := slices.DeleteFunc(slices.Clone(viewer.played[playedCount:]), func(frame wire.Frame) bool { return !frame.IsAudio() })
			viewer.checkNoTeacherAudioLost()
			// The frames of the last lag are still in the viewer's buffer.
			if expected := int((12*time.Second - lag) / wire.AudioFrameDuration); len(audio) < expected {
				t.Errorf("with a lag of %v, %d audio frames played, expected at least %d", lag, len(audio), expected)
			}
		})
	}
}

// checkRefusesEarlierCaptures runs 100 ms, and then publishes media from before and from after the call.
func (p *person) checkRefusesEarlierCaptures(refusesVideo bool) {
	p.cluster.t.Helper()
	p.cluster.RunFor(100 * time.Millisecond)
	for _, lag := range []time.Duration{400 * time.Millisecond, 50 * time.Millisecond} {
		var isAudioSent, isVideoSent bool
		p.host.Call(func(now timeline.Instant) {
			capture, payload := now.Add(-lag), []byte{byte(p.identity.Session)}
			_, _, isAudioSent = p.PublishAudio(now, participant.AudioInput{Capture: capture, Payload: payload})
			_, _, isVideoSent = p.PublishVideo(now, participant.VideoInput{Capture: capture, Keyframe: true, Payload: payload})
		})
		if isLater := lag < 100*time.Millisecond; isAudioSent != isLater || isVideoSent != (isLater || !refusesVideo) {
			p.cluster.t.Errorf("%s with a lag of %v: isAudioSent = %t, isVideoSent = %t", p.identity.User, lag, isAudioSent, isVideoSent)
		}
	}
}

func TestMediaFromBeforeAStartAConsentOrAnUnmuteIsRefused(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestSchedule}, func(error) {})
	})
	c.RunFor(time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	speaker := c.join(link.RoleStudent, "speaker", cleanLink)
	c.RunFor(3 * time.Second)
	teacher.commitRequest(class.Request{Kind: class.RequestStart})
	teacher.checkRefusesEarlierCaptures(true)

	c.RunFor(time.Second)
	teacher.promoteStudent(speaker)
	speaker.checkRefusesEarlierCaptures(true)

	teacher.setMuted(speaker, true)
	c.RunFor(2 * time.Second)
	teacher.setMuted(speaker, false)
	c.RunFor(100 * time.Millisecond)
	speaker.checkRefusesEarlierCaptures(false)
}
