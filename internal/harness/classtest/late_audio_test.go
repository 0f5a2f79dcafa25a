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
			c.RunFor(8 * time.Second)
			playedCount := len(viewer.played)
			c.RunFor(4 * time.Second)
			audio := slices.DeleteFunc(slices.Clone(viewer.played[playedCount:]), func(frame wire.Frame) bool { return !frame.IsAudio() })
			if len(audio) < 195 {
				t.Errorf("with a lag of %v, %d of 200 audio frames played", lag, len(audio))
			}
		})
	}
}
