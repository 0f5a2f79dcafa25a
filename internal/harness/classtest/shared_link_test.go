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

// countFramesOnSharedLink returns the audio frames that the students play from 5 to 25 s after their link's capacity has fallen.
func countFramesOnSharedLink(t *testing.T, joinDelay, queueDepth time.Duration) int {
	c, teacher := startClass(t, clusterOptions{})
	c.sharedLink = netem.NewLink(netem.Profile{Up: cleanLink, Down: cleanLink}, 1)
	c.RunFor(joinDelay)
	students := c.joinStudents(sharingStudentCount, cleanLink)
	teacher.videoSize = 4000
	c.RunFor(5 * time.Second)
	c.sharedLink.Down.SetParams(c.GetTime(), netem.Params{Delay: cleanLink.Delay, BitsPerSecond: 6e6, QueueDepth: queueDepth})
	c.RunFor(5 * time.Second)
	countPlayedFrames := func() (count int) {
		for _, student := range students {
			count += len(student.played)
		}
		return count
	}
	before := countPlayedFrames()
	c.RunFor(20 * time.Second)
	return countPlayedFrames() - before
}
