package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func (p *person) getClassState() (state participant.ClassState) {
	p.host.Call(func(now timeline.Instant) { state = p.GetStatus(now).Lifecycle.State })
	return state
}

func (c *cluster) waitUntilClassState(expected participant.ClassState, people ...*person) {
	c.t.Helper()
	c.waitUntil(fmt.Sprint("the class has the state ", expected), 3*time.Second, func() bool {
		return !slices.ContainsFunc(people, func(p *person) bool { return p.getClassState() != expected })
	})
}

func TestScheduledClassIsSilentAndUnattendedUntilItsStart(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestSchedule}, func(error) {})
	})
	c.RunFor(time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(10 * time.Second)
	c.waitUntilClassState(participant.ClassWaiting, teacher, student)
	if count := len(student.played) + len(student.shown); count > 0 {
		t.Fatalf("the student got %d frames before the start, expected none", count)
	}
	teacher.commitRequest(class.Request{Kind: class.RequestStart})
	startedAt := c.GetTime()
	c.waitUntil("the student hears the teacher", time.Second, func() bool { return len(student.played) > 0 })
	c.waitUntilClassState(participant.ClassLive, teacher, student)
	c.RunFor(5 * time.Second)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"student": -startedAt})
}

func TestTeachersAbsenceFreesTheStageAndIsNotAttended(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	joinedAt, speaker := c.GetTime(), c.join(link.RoleStudent, "speaker", cleanLink)
	teacher.promoteStudent(speaker)
	teacher.process.Kill()
	leftAt := c.GetTime()
	c.waitUntilClassState(participant.ClassAway, speaker)
	c.RunUntil(leftAt + core.TeacherGracePeriod - time.Second)
	if speaker.phase != participant.PhaseOnStage {
		t.Fatalf("phase = %d within the grace period, expected the stage", speaker.phase)
	}
	c.RunFor(4 * time.Second)
	if last := speaker.events[len(speaker.events)-1]; last.Kind != class.EventRelease || last.Reason != class.ReleaseTeacherAway {
		t.Fatalf("last event = %+v, expected a release because the teacher is away", last)
	}
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.waitUntilClassState(participant.ClassLive, speaker)
	// The absence begins a second after the teacher's last frame.
	absence := c.GetTime() - leftAt - time.Second
	c.RunFor(3 * time.Second)
	c.endClassAndCheckAttendance(map[class.UserID]time.Duration{"speaker": -joinedAt - absence})
}

func TestLossyLinkNeverShowsTheTeacherAsAway(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	students := c.joinStudents(5, badLink)
	c.waitUntilClassState(participant.ClassLive, students...)
	for range 100 {
		c.RunFor(200 * time.Millisecond)
		for _, student := range students {
			if state := student.getClassState(); state != participant.ClassLive {
				t.Fatalf("state = %d at %v, expected a live class", state, c.GetTime())
			}
		}
	}
}

func TestSpeakerIsToldOfALostUplinkOnly(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker := c.join(link.RoleStudent, "speaker", badLink)
	teacher.promoteStudent(speaker)
	for range 100 {
		c.RunFor(200 * time.Millisecond)
		if state := speaker.getClassState(); state != participant.ClassLive {
			t.Fatalf("state = %d at %v, expected a live class", state, c.GetTime())
		}
	}
	for _, expected := range []participant.ClassState{participant.ClassUnreachable, participant.ClassLive} {
		for _, node := range c.processes {
			c.SetBlocked(speaker.process, node, expected == participant.ClassUnreachable)
		}
		c.waitUntilClassState(expected, speaker)
	}
}

func TestBansAreListedByPages(t *testing.T) {
	_, teacher := startClass(t, clusterOptions{})
	var expected, listed []class.UserID
	for index := range 30 {
		expected = append(expected, class.UserID(fmt.Sprintf("%040d", index)))
		teacher.commitRequest(class.Request{Kind: class.RequestBan, User: expected[index]})
	}
	teacher.commitRequest(class.Request{Kind: class.RequestRemove, User: "removed"})
	for request, hasMore := (class.Request{Kind: class.RequestListBans}), true; hasMore; {
		answer := teacher.commitRequest(request)
		for _, banned := range answer.Hands {
			listed, request.User = append(listed, banned.User), banned.User
		}
		hasMore = answer.RemainingHands.After != 0
	}
	if !slices.Equal(listed, expected) {
		t.Errorf("bans = %v, expected %v", listed, expected)
	}
}
