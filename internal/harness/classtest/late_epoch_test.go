package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// durationTolerance covers the polling of waitUntil, and the time in which a client gets an event.
const durationTolerance = 200 * time.Millisecond

// stallDiskDuringReload submits request, and reloads the teacher, while the floor node's disk stalls for stallDuration. So both the
// request and the new session's claim are appended when the stall starts, and committed when it ends.
func (c *cluster) stallDiskDuringReload(teacher *person, request class.Request, stallDuration time.Duration) {
	c.disk.SetFull(true)
	teacher.submitRequest(request)
	c.RunFor(4 * cleanLink.Delay)
	teacher.reloadPage()
	c.RunFor(stallDuration)
	c.disk.SetFull(false)
}

func (p *person) waitUntilEvent(kind class.EventKind) {
	p.cluster.t.Helper()
	count := len(p.events)
	p.cluster.waitUntil(fmt.Sprint("an event of kind ", kind, " arrives"), 10*time.Second, func() bool {
		for ; count < len(p.events) && p.events[count].Kind != kind; count++ {
		}
		return count < len(p.events)
	})
}

func TestEveryDurationCountsFromTheEventsArrivalAfterADiskStall(t *testing.T) {
	const quizDuration = 10 * time.Second
	quiz := &class.Quiz{Text: "?", Options: []string{"a", "b"}, Duration: quizDuration}
	for name, test := range map[string]struct {
		request class.Request
		// checkDuration runs from the end of the stall.
		checkDuration func(c *cluster, student *person)
	}{
		"quiz": {class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: correctChoice}, func(c *cluster, student *person) {
			student.waitUntilEvent(class.EventQuizOpen)
			for end := c.GetTime() + quizDuration - durationTolerance; c.GetTime() < end; c.RunFor(10 * time.Millisecond) {
				student.failIf(student.state.Prompts.Quiz.Phase != class.QuizOpen, "the quiz has closed", student.state.Prompts.Quiz)
			}
			student.requireOutcome(student.tapOption(correctChoice), 0)
			student.requireReveal(maxRevealDelay+time.Second, 1)
		}},
		"removal": {class.Request{Kind: class.RequestRemove, User: "student"}, func(c *cluster, student *person) {
			c.waitUntil("the student is dismissed", 5*time.Second, func() bool { return student.phase != participant.PhaseAudience })
			c.RunFor(class.RemovalDuration - 4*time.Second)
			student.failIf(c.canStudentJoin(), "admitted within a minute of the dismissal", nil)
			c.RunFor(2 * time.Second)
			student.failIf(!c.canStudentJoin(), "refused over a minute after the dismissal", nil)
		}},
		"invitation": {class.Request{Kind: class.RequestInvite, User: "student"}, func(c *cluster, student *person) {
			student.waitUntilPhase(participant.PhaseInvited)
			c.RunFor(core.InvitationTimeout - durationTolerance)
			student.failIf(student.phase != participant.PhaseInvited, "the invitation has expired early", student.phase)
			student.waitUntilPhase(participant.PhaseAudience)
		}},
	} {
		for _, stallDuration := range []time.Duration{4 * time.Second, 70 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", stallDuration), func(t *testing.T) {
				c, teacher := startClass(t, withWallClock)
				student := c.join(link.RoleStudent, "student", cleanLink)
				student.allowsEarlyStamps = true
				c.RunFor(3 * time.Second)
				c.stallDiskDuringReload(teacher, test.request, stallDuration)
				test.checkDuration(c, student)
			})
		}
	}
}

func TestQuizCountsFromItsArrivalAlthoughItsStampWasInTransit(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	student.allowsEarlyStamps, teacher.allowsEarlyStamps = true, true
	quiz := &class.Quiz{Text: "?", Options: []string{"a", "b"}, Duration: 5 * time.Second}
	teacher.submitRequest(class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: correctChoice})
	c.RunFor(2 * cleanLink.Delay)
	teacher.link.SetProfile(c.GetTime(), netem.Profile{Up: netem.Params{Outage: true}, Down: cleanLink})
	c.RunFor(time.Second)
	student.failIf(student.state.Prompts.Quiz.ID != 0, "the quiz has arrived", student.state.Prompts.Quiz)
	teacher.setLink(cleanLink)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.RunFor(quiz.Duration - durationTolerance)
	student.requireOutcome(student.tapOption(correctChoice), 0)
}

func TestAnswerCountsUntilAStalledCloseArrives(t *testing.T) {
	for _, duration := range []time.Duration{0, time.Minute} {
		t.Run(fmt.Sprint("duration ", duration), func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			students := c.joinStudents(2, cleanLink)
			students[0].allowsEarlyStamps, students[1].allowsEarlyStamps = true, true
			id := teacher.openQuiz(duration)
			c.stallDiskDuringReload(teacher, class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, 6*time.Second)
			students[0].failIf(students[0].state.Prompts.Quiz.Phase != class.QuizOpen, "the close has arrived", nil)
			students[0].requireOutcome(students[0].tapOption(correctChoice), 0)
			students[1].requireReveal(maxRevealDelay+time.Second, 1)
			students[1].requireStored(students[1].tapOption(correctChoice), true)
		})
	}
}

func TestReleaseIsStampedAfterEveryPlayedFrameAlthoughADiskStalls(t *testing.T) {
	for name, kind := range map[string]class.RequestKind{
		"demotion": class.RequestDemote, "removal": class.RequestRemove, "ban": class.RequestBan,
	} {
		for _, stallDuration := range []time.Duration{2 * time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint(name, " after ", stallDuration), func(t *testing.T) {
				c, teacher, speaker, viewer := startSettledClass(t, withWallClock)
				viewer.allowsEarlyStamps, speaker.allowsEarlyStamps = true, true
				slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
				c.stallDiskDuringReload(teacher, class.Request{Kind: kind, User: speaker.identity.User}, stallDuration)
				viewer.waitUntilEvent(class.EventRelease)
				lead := viewer.lastCaptures[slot][0].Sub(viewer.released[slot].end)
				viewer.failIf(lead > 0, "played the speaker after the release's stamp", lead)
			})
		}
	}
}

// checkVideoPrecedesEvent waits for the next event of kind, and returns an error if viewer has seen later video without it.
func (p *person) checkVideoPrecedesEvent(kind class.EventKind) error {
	var lastShown timeline.ClassTime
	for count, deadline := len(p.events), p.cluster.GetTime()+10*time.Second; p.cluster.GetTime() < deadline; {
		lastShown = p.lastCaptures[class.TeacherSlot][1]
		p.cluster.RunFor(time.Millisecond)
		if index := slices.IndexFunc(p.events[count:], func(event class.Event) bool { return event.Kind == kind }); index >= 0 {
			if lead := lastShown.Sub(p.events[count+index].Stamp); lead >= 0 {
				return fmt.Errorf("video was shown until %v after the stamp of an event that the viewer lacked", lead)
			}
			p.cluster.RunFor(2 * time.Second)
			p.failIf(p.lastCaptures[class.TeacherSlot][1] <= lastShown, "video has not resumed", lastShown)
			return nil
		}
	}
	p.cluster.t.Fatalf("no event of kind %d arrives within 10 s", kind)
	return nil
}

func TestStrokeIsStampedAfterEveryShownFrameAlthoughADiskStalls(t *testing.T) {
	for kind, request := range map[class.EventKind]class.Request{
		class.EventBoard: makeDraw(1, 0, 4), class.EventInvite: {Kind: class.RequestInvite, User: "another"},
	} {
		for _, stallDuration := range []time.Duration{time.Second, 8 * time.Second} {
			t.Run(fmt.Sprint("kind ", kind, " after ", stallDuration), func(t *testing.T) {
				c, teacher, speaker, viewer := startSettledClass(t, withWallClock)
				viewer.allowsEarlyStamps, speaker.allowsEarlyStamps = true, true
				c.stallDiskDuringReload(teacher, request, stallDuration)
				if err := viewer.checkVideoPrecedesEvent(kind); err != nil {
					t.Error(err)
				}
			})
		}
	}
}

// checkTakeoverInAStall calls startStall, which stalls the disk, causes an event of kind, and lets another device join.
func checkTakeoverInAStall(t *testing.T, kind class.EventKind, startStall func(c *cluster, teacher *person)) error {
	c, teacher, speaker, viewer := startSettledClass(t, withWallClock)
	viewer.allowsEarlyStamps, speaker.allowsEarlyStamps, teacher.allowsEarlyStamps = true, true, true
	startStall(c, teacher)
	c.RunFor(8 * time.Second)
	c.disk.SetFull(false)
	return viewer.checkVideoPrecedesEvent(kind)
}

func TestStrokeIsStampedAfterEveryShownFrameAlthoughADiskStallsDuringATakeover(t *testing.T) {
	for _, joinDelay := range []time.Duration{0, 4 * cleanLink.Delay, 400 * time.Millisecond, 2 * time.Second} {
		t.Run(joinDelay.String(), func(t *testing.T) {
			if err := checkTakeoverInAStall(t, class.EventBoard, func(c *cluster, teacher *person) {
				c.disk.SetFull(true)
				teacher.submitRequest(makeDraw(1, 0, 4))
				c.RunFor(joinDelay)
				c.join(link.RoleTeacher, "teacher", cleanLink)
			}); err != nil {
				t.Error(err)
			}
		})
	}
}

// A short stall makes the first claims race with a stroke. The device is then offline until a second stall has started.
func TestEventIsStampedAfterEveryShownFrameAlthoughADiskStallsTwiceDuringATakeover(t *testing.T) {
	knownbug.ExpectFailure(t, "K121", checkTakeoverInAStall(t, class.EventBan, func(c *cluster, teacher *person) {
		moderator := c.join(link.RoleModerator, "moderator", cleanLink)
		moderator.allowsEarlyStamps = true
		c.RunFor(2 * time.Second)
		c.disk.SetFull(true)
		teacher.submitRequest(makeDraw(1, 0, 4))
		c.RunFor(4 * cleanLink.Delay)
		successor := c.join(link.RoleTeacher, "teacher", cleanLink)
		c.RunFor(200 * time.Millisecond)
		successor.setOffline(true)
		c.RunFor(4 * cleanLink.Delay)
		c.disk.SetFull(false)
		c.RunFor(300 * time.Millisecond)
		c.disk.SetFull(true)
		moderator.submitRequest(class.Request{Kind: class.RequestBan, User: "another"})
		c.RunFor(4 * cleanLink.Delay)
		successor.setOffline(false)
	}))
}
