package classtest

import (
	"testing"
	"time"
)

func TestSlidesFreezeNoVideoOnALinkThatJustCarriesIt(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	// That is 450 kbit/s.
	teacher.videoSize = 2250
	c.uploadSlides(30)
	cappedLink := cleanLink
	cappedLink.BitsPerSecond, cappedLink.QueueDepth = 760_000, 200*time.Millisecond
	student := c.joinStudents(1, cappedLink)[0]
	c.RunFor(10 * time.Second)
	student.checkShowsVideo(teacher)
	firstPicture := len(student.shown)
	for _, page := range []uint16{8, 16, 24} {
		teacher.commitRequest(makeShowPage(page))
		c.RunFor(8 * time.Second)
		student.failIf(!student.hasSlideOf(page), "the shown slide is missing", page)
	}
	for index := firstPicture; index < len(student.shown); index++ {
		if gap := student.shown[index].Capture.Sub(student.shown[index-1].Capture); gap > 500*time.Millisecond {
			t.Errorf("the video froze for %v", gap)
		}
	}
}
