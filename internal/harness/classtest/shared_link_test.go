package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

func TestStudentsBehindOneLinkKeepTheTeachersAudio(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.sharedLink = netem.NewLink(netem.Profile{Up: cleanLink, Down: cleanLink}, 1)
	students := c.joinStudents(20, cleanLink)
	teacher.videoSize = 4000
	c.RunFor(5 * time.Second)
	c.sharedLink.Down.SetParams(c.GetTime(), netem.Params{Delay: cleanLink.Delay, BitsPerSecond: 6e6, QueueDepth: 500 * time.Millisecond})
	c.RunFor(5 * time.Second)
	countPlayedFrames := func() (count int) {
		for _, student := range students {
			count += len(student.played)
		}
		return count
	}
	before := countPlayedFrames()
	c.RunFor(20 * time.Second)
	if count, expected := countPlayedFrames()-before, 995*len(students); count < expected {
		t.Errorf("%d audio frames played, expected at least %d", count, expected)
	}
}
