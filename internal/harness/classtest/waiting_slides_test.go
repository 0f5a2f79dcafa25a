package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func TestWaitingStudentDecryptsNoSlide(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestSchedule}, func(error) {})
	})
	c.RunFor(time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	early := c.join(link.RoleStudent, "early", cleanLink)
	prefetched := early.observePrefetch()
	c.RunFor(time.Second)
	c.uploadSlides(3)
	teacher.commitRequest(makeShowPage(2))
	c.RunFor(10 * time.Second)
	late := c.join(link.RoleStudent, "late", cleanLink)
	c.RunFor(3 * time.Second)
	teacher.commitRequest(makeShowPage(1))
	if len(early.slides)+len(late.slides) != 0 || !prefetched[3] || !teacher.hasSlideOf(2) {
		t.Fatalf("slides before the start: students %v and %v, prefetched %v, teacher %v; expected slide 3 only in the last two",
			early.slides, late.slides, prefetched, teacher.slides)
	}
	teacher.commitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(3 * time.Second)
	for _, student := range []*person{early, late} {
		student.failIf(!student.hasSlideOf(1) || len(student.slides) != 1, "expected only slide 2", student.slides)
	}
}

// startScheduledClass returns a class that waits for its start on page 2 of three with slides.
func startScheduledClass(t *testing.T) (c *cluster, teacher, student *person) {
	c = startCluster(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestSchedule}, func(error) {})
	})
	c.RunFor(time.Second)
	teacher, student = c.joinScheduledClass(link.RoleTeacher, "teacher"), c.joinScheduledClass(link.RoleStudent, "student")
	c.RunFor(time.Second)
	c.uploadSlides(3)
	teacher.commitRequest(makeShowPage(2))
	c.RunFor(10 * time.Second)
	return c, teacher, student
}

func TestStartWithoutAQuorumDecryptsOnlyTheShownSlide(t *testing.T) {
	for name, areRelaysBehind := range map[string]bool{"current relays": false, "relays without the page turn": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher, early := startScheduledClass(t)
			cutOffRelays := func(isCutOff bool) {
				for _, relay := range []link.NodeID{firstRelay, secondRelay} {
					c.setPartition(isCutOff, c.processes[relay], firstCore, secondCore)
				}
			}
			cutOffRelays(areRelaysBehind)
			teacher.commitRequest(makeShowPage(1))
			c.setFloorCutOff(true)
			teacher.submitRequest(class.Request{Kind: class.RequestStart})
			c.RunFor(4 * time.Second)
			cutOffRelays(false)
			late := c.joinScheduledClass(link.RoleStudent, "late")
			c.RunFor(8 * time.Second)
			for _, student := range []*person{early, late} {
				student.failIf(student.state.Lifecycle.HasStarted, "the log has the start", student.state.Lifecycle)
				student.failIf(student.hasSlideOf(0) || student.hasSlideOf(2), "expected only slide 2", student.slides)
				student.failIf(!student.hasSlideOf(1), "expected the slide of page 1", student.slides)
			}
		})
	}
}

func TestStartRightAfterAPageTurnWithoutAQuorumDecryptsOnlyItsSlide(t *testing.T) {
	c, teacher, student := startScheduledClass(t)
	c.setFloorCutOff(true)
	teacher.submitRequest(makeShowPage(1))
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(4 * time.Second)
	student.checkHears(teacher)
	student.failIf(len(student.slides) != 1 || !student.hasSlideOf(1), "expected only the slide of page 1", student.slides)
}

func TestStartWithoutAPageDecryptsNoSlide(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"committed start": true, "attested start": false} {
		t.Run(name, func(t *testing.T) {
			c, teacher, student := startScheduledClass(t)
			c.setFloorCutOff(!hasQuorum)
			teacher.submitRequest(class.Request{Kind: class.RequestStart, HasPage: true, Board: class.BoardOperation{Page: class.NoPage}})
			c.RunFor(4 * time.Second)
			student.checkHears(teacher)
			c.setFloorCutOff(false)
			c.waitUntil("the log has the start", 5*time.Second, func() bool { return student.state.Lifecycle.HasStarted })
			c.RunFor(2 * time.Second)
			student.failIf(len(student.slides) != 0, "expected no slide", student.slides)
			student.failIf(student.state.Board.CurrentPage != 3, "expected a new page", student.state.Board.CurrentPage)
		})
	}
}

func TestTurnBeforeTheFirstSnapshotReachesARunningClass(t *testing.T) {
	c, teacher, student := startScheduledClass(t)
	teacher.commitRequest(class.Request{Kind: class.RequestStart})
	c.joinScheduledClass(link.RoleTablet, "teacher").submitRequest(makeShowPage(1))
	c.waitUntil("the student has the turn", 5*time.Second, func() bool { return student.state.Board.CurrentPage == 1 })
}

// checkTabletTurnsBeforeStart turns to page 1 and back on the tablet, and then starts the class on the laptop, which has neither turn.
// isStartFirst selects the device that reaches floor control first. The result is an error if a student decrypts the slide of page 1.
func checkTabletTurnsBeforeStart(t *testing.T, isStartFirst bool) error {
	c, teacher, student := startScheduledClass(t)
	// If the turns commit first, they get the stamp of a core's epoch, while the student plays frames of the laptop's earlier epoch.
	student.allowsEarlyStamps = !isStartFirst
	tablet := c.joinScheduledClass(link.RoleTablet, "teacher")
	c.RunFor(3 * time.Second)
	c.setPartition(true, tablet.process, firstCore, secondCore, firstRelay, secondRelay)
	c.setFirstRegionCutOff(!isStartFirst, teacher, student)
	c.RunFor(3 * time.Second)
	tablet.submitRequest(makeShowPage(1))
	sequence := tablet.submitRequest(makeShowPage(2))
	c.RunFor(time.Second)
	teacher.submitRequest(class.Request{Kind: class.RequestStart})
	c.RunFor(3 * time.Second)
	c.setPartition(false, tablet.process, secondCore, secondRelay)
	tablet.requireOutcome(sequence, 0)
	student.failIf(student.state.Lifecycle.HasStarted != isStartFirst, "unexpected lifecycle at the turns' commit", student.state.Lifecycle)
	c.setFirstRegionCutOff(false, teacher, student)
	c.RunFor(8 * time.Second)
	student.failIf(!student.hasSlideOf(2), "expected the slide of page 2", student.slides)
	if student.hasSlideOf(1) {
		return fmt.Errorf("%s has the slide of page 1, which the tablet left before the start", student.identity.User)
	}
	return nil
}

func TestStartRevealsNoSlideThatAnotherSessionHasPassed(t *testing.T) {
	for name, isStartFirst := range map[string]bool{"the tablet is connected first": false, "the laptop is connected first": true} {
		t.Run(name, func(t *testing.T) {
			if err := checkTabletTurnsBeforeStart(t, isStartFirst); err != nil {
				t.Error(err)
			}
		})
	}
}
