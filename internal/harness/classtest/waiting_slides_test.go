package classtest

import (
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
