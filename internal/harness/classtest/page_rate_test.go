package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestShownPageLoadsAtTheRateOfAWideLink(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.joinStudents(1, cleanLink)
	// The page has 3.6 MB.
	const strokeCount, batchSize = 4000, 100
	for stroke := range uint64(strokeCount) {
		if request := makeDraw(stroke, 0, 180); stroke%batchSize == batchSize-1 {
			teacher.commitRequest(request)
		} else {
			teacher.submitRequest(request)
		}
	}
	c.RunFor(2 * time.Second)
	for _, test := range []struct {
		user          class.UserID
		bitsPerSecond int64
		timeout       time.Duration
	}{{"wide", 20_000_000, 5 * time.Second}, {"medium", 5_000_000, 8 * time.Second}, {"slow", 1_500_000, 26 * time.Second}} {
		cappedLink := cleanLink
		cappedLink.BitsPerSecond, cappedLink.QueueDepth = test.bitsPerSecond, 100*time.Millisecond
		joiner := c.join(link.RoleStudent, test.user, cappedLink)
		joiner.waitUntilPlaying()
		c.RunFor(time.Second)
		c.waitUntil("the page has loaded", test.timeout, func() bool { return joiner.readStatus().MissingPageCount == 0 })
		c.RunFor(2 * time.Second)
		joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", test.user)
		joiner.checkShowsVideo(teacher)
		joiner.checkNoTeacherAudioLost()
	}
}
