package classtest

import (
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

// joinOnStallingLink returns a student whose downlink passes nothing in the last 2 s of every 10 s, just after the first of those stalls.
func (c *cluster) joinOnStallingLink() *person {
	trace, err := netem.ParseCapacityTrace(strings.NewReader("0 4\n8 0\n9 0\n"))
	if err != nil {
		c.t.Fatal(err)
	}
	student, params := c.joinStudents(1, cleanLink)[0], cleanLink
	params.Trace, params.TraceOffset, params.QueueDepth = trace, -c.GetTime(), 2*time.Second
	student.link.Down.SetParams(c.GetTime(), params)
	c.RunFor(12 * time.Second)
	return student
}

func TestKnownStallCausesNoSecondStreamAndNoHandshake(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinOnStallingLink()
	c.RunFor(6500 * time.Millisecond)
	down, up := student.link.Down.GetStats().SentBytes, student.link.Up.GetStats().SentBytes
	c.RunFor(1400 * time.Millisecond)
	const bytesPerKbps = 1.4 * 1000 / 8
	downKbps := float64(student.link.Down.GetStats().SentBytes-down) / bytesPerKbps
	upKbps := float64(student.link.Up.GetStats().SentBytes-up) / bytesPerKbps
	if downKbps > 50 || upKbps > 20 {
		t.Errorf("the stalled link was offered %.0f kbit/s down and %.0f up, expected at most 50 and 20", downKbps, upKbps)
	}
	c.RunFor(2 * time.Second)
	student.checkShowsVideo(teacher)
}

func TestStudentOnAStallingLinkLosesNoAudioWithItsRelay(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinOnStallingLink()
	student.played = nil
	c.processes[student.getNode()].Kill()
	c.RunFor(4 * time.Second)
	if len(student.played) < 190 || countMissedFrames(student.played) > 0 {
		t.Errorf("%d of 200 frames played, and %d were skipped", len(student.played), countMissedFrames(student.played))
	}
}
