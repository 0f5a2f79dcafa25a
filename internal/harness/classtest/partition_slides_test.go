package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
)

// checkSlideBehindPartition separates the first core and the relays from floor control and the second core. The teacher reaches both
// sides, and turns to page. The result is an error if a student has that turn but not its slide.
func checkSlideBehindPartition(t *testing.T, page uint16) error {
	const timeout = 10 * time.Second
	c, teacher := startClass(t, clusterOptions{})
	c.uploadSlides(10)
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(4 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstCore, firstRelay, secondRelay)
	c.setPartition(true, c.processes[secondCore], firstCore, firstRelay, secondRelay)
	c.RunFor(4 * time.Second)
	teacher.commitRequest(makeShowPage(page))
	c.waitUntil("the page is shown", 5*time.Second, func() bool { return student.state.Board.CurrentPage == page })
	if c.RunFor(timeout); !student.hasSlideOf(page) {
		return fmt.Errorf("the student has shown page %d for %v without its slide", page, timeout)
	}
	return nil
}

func TestSlideFollowsItsPageTurnAcrossAPartition(t *testing.T) {
	t.Run("prefetched", func(t *testing.T) {
		if err := checkSlideBehindPartition(t, 8); err != nil {
			t.Error(err)
		}
	})
	t.Run("not prefetched", func(t *testing.T) { knownbug.ExpectFailure(t, "K370", checkSlideBehindPartition(t, 9)) })
}
