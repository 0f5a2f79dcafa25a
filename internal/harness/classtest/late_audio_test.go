package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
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
