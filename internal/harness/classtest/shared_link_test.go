package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

const sharingStudentCount = 20

func TestStudentsBehindOneLinkKeepTheTeachersAudio(t *testing.T) {
	const runCount = 8
	for index := range runCount {
		delay := time.Duration(index) * 7 * time.Millisecond
		t.Run(delay.String(), func(t *testing.T) {
			if count, expected := countFramesOnSharedLink(t, delay, 500*time.Millisecond), 995*sharingStudentCount; count < expected {
				t.Errorf("%d audio frames played, expected at least %d", count, expected)
			}
		})
	}
}

// Behind such a queue no frame plays, so none counts as missed.
func TestStudentsBehindOneLinkStopVideoThatDelaysItByOverASecond(t *testing.T) {
	if count, expected := countFramesOnSharedLink(t, 0, 1500*time.Millisecond), 900*sharingStudentCount; count < expected {
		t.Errorf("%d audio frames played, expected at least %d", count, expected)
	}
}

// countFramesOnSharedLink returns how many the students play of the audio frames that are due from 5 to 25 s after their link's capacity
// has fallen. It selects them by capture time, so that a falling playout delay hides no loss and a rising one counts as none.
func countFramesOnSharedLink(t *testing.T, joinDelay, queueDepth time.Duration) int {
	c, teacher := startClass(t, clusterOptions{})
	c.sharedLink = netem.NewLink(netem.Profile{Up: cleanLink, Down: cleanLink}, 1)
	c.RunFor(joinDelay)
	students := c.joinStudents(sharingStudentCount, cleanLink)
	teacher.videoSize = 4000
	c.RunFor(5 * time.Second)
	start := students[0].played[len(students[0].played)-1].Capture.Add(5 * time.Second)
	c.sharedLink.Down.SetParams(c.GetTime(), netem.Params{Delay: cleanLink.Delay, BitsPerSecond: 6e6, QueueDepth: queueDepth})
	// No frame plays more than half a second later than at the delay of a clean link.
	c.RunFor(25500 * time.Millisecond)
	count := 0
	for _, student := range students {
		for _, frame := range student.played {
			if frame.Capture > start && frame.Capture <= start.Add(20*time.Second) {
				count++
			}
		}
	}
	return count
}
