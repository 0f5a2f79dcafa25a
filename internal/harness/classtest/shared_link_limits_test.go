package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/netem"
)

func TestStudentsBehindOneLinkLoseNoSpeechWhenItsRateFalls(t *testing.T) {
	for _, bitsPerStudent := range []int64{10e6, 300e3} {
		t.Run(fmt.Sprint(bitsPerStudent), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.sharedLink = netem.NewLink(netem.Profile{Up: cleanLink, Down: cleanLink}, 1)
			students := c.joinStudents(sharingStudentCount, cleanLink)
			teacher.videoSize = 4000
			c.RunFor(5 * time.Second)
			c.sharedLink.Down.SetParams(c.GetTime(), netem.Params{
				Delay: cleanLink.Delay, BitsPerSecond: bitsPerStudent * sharingStudentCount, QueueDepth: 500 * time.Millisecond,
			})
			c.RunFor(10 * time.Second)
			lostCount := 0
			for _, student := range students {
				first, last := student.played[0], student.played[len(student.played)-1]
				lostCount += int(last.Sequence-first.Sequence) + 1 - len(student.played)
			}
			var err error
			if lostCount != 0 {
				err = fmt.Errorf("the students have lost %d audio frames", lostCount)
			}
			if bitsPerStudent < 1.5e6 {
				knownbug.ExpectFailure(t, "K55", err)
			} else if err != nil {
				t.Error(err)
			}
		})
	}
}
