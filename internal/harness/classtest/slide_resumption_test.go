package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
)

func TestNewParentResumesAnIncompleteSlide(t *testing.T) {
	for name, changeParent := range map[string]func(teacher, student *person){
		"promotion": func(teacher, student *person) {
			teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
		},
		"both relays restart": func(teacher, _ *person) { teacher.cluster.restartNodes(firstRelay, secondRelay) },
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			teacher.videoSize = 750
			c.uploadSlides(21)
			student := c.joinStudents(1, getSlowFairLink())[0]
			c.RunFor(10 * time.Second)
			transferDuration := teacher.turnPage(10, student, 15*time.Second)
			teacher.commitRequest(makeShowPage(20))
			c.RunFor(transferDuration * 3 / 4)
			student.failIf(student.hasSlideOf(20), "the slide is complete before the parent changes", transferDuration)
			changeParent(teacher, student)
			start := c.GetTime()
			c.waitUntil("the slide is complete", 15*time.Second, func() bool { return student.hasSlideOf(20) })
			if elapsed, limit := c.GetTime()-start, transferDuration*3/4; elapsed > limit {
				t.Errorf("the last quarter of the slide took %v, expected at most %v", elapsed, limit)
			}
		})
	}
}

func TestNextSlideHasADeadlineBeforeTheFirstPageTurn(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.videoSize = 750
	c.uploadSlides(2)
	student := c.joinStudents(1, getSlowFairLink())[0]
	prefetched := student.observePrefetch()
	c.waitUntil("the shown slide is complete", 15*time.Second, func() bool { return student.hasSlideOf(0) })
	c.waitUntil("the next slide is complete", 9*time.Second, func() bool { return prefetched[2] })
}

func getSlowFairLink() netem.Params {
	params := narrowLink
	params.LossRate = 0.1
	return params
}
