package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/core"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func TestSeventhInvitationIsRefusedUntilASlotIsFree(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(class.StudentSlotCount+1, cleanLink)
	speakers, seventh := students[1:], students[0]
	for _, student := range speakers {
		teacher.inviteStudent(student)
		student.host.Call(student.Accept)
	}
	if answer := teacher.sendRequest(class.Request{
		Kind: class.RequestInvite, User: seventh.identity.User,
	}); answer.Refusal != class.RefusalStageFull {
		t.Fatalf("answer to the seventh invitation = %+v", answer)
	}
	for _, student := range speakers {
		student.waitUntilPhase(participant.PhaseOnStage)
	}
	c.RunFor(time.Second)
	seventh.checkHears(speakers...)
	speakers[0].commitRequest(class.Request{Kind: class.RequestLeave})
	teacher.promoteStudent(seventh)
	speakers[0].waitUntilPhase(participant.PhaseAudience)
	c.RunFor(time.Second)
	speakers[0].checkHears(teacher, seventh)
}

func TestInvitationThatReplacesAnotherAtOnceIsReported(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	teacher.inviteStudent(student)
	student.host.Call(student.Accept)
	teacher.host.Call(func(now timeline.Instant) {
		for _, kind := range []class.RequestKind{class.RequestDemote, class.RequestInvite} {
			if _, err := teacher.Submit(now, class.Request{Kind: kind, User: student.identity.User}); err != nil {
				t.Error(err)
			}
		}
	})
	c.RunFor(3 * time.Second)
	if student.invitationCount != 2 || student.phase != participant.PhaseInvited {
		t.Fatalf("invitationCount = %d in phase %v, expected 2 and no grant without new consent", student.invitationCount, student.phase)
	}
	student.host.Call(student.Accept)
	student.waitUntilPhase(participant.PhaseOnStage)
}

func TestAbandonedSlotsAreFreedAndOthersKept(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(3, cleanLink)
	kept, lost, invited := students[0], students[1], students[2]
	teacher.promoteStudent(kept)
	teacher.promoteStudent(lost)
	teacher.inviteStudent(invited)
	lost.process.Kill()
	start := c.GetTime()
	for _, expected := range []struct {
		student *person
		reason  class.ReleaseReason
		timeout time.Duration
	}{{lost, class.ReleaseDisconnected, core.SpeakerGracePeriod}, {invited, class.ReleaseExpired, core.InvitationTimeout}} {
		eventCount := len(teacher.events)
		c.waitUntil("a slot is released", time.Minute, func() bool {
			return len(teacher.events) > eventCount && teacher.events[len(teacher.events)-1].Kind == class.EventRelease
		})
		event, elapsed := teacher.events[len(teacher.events)-1], c.GetTime()-start
		if event.User != expected.student.identity.User || event.Reason != expected.reason ||
			(elapsed-expected.timeout).Abs() > time.Second {
			t.Fatalf("event after %v = %+v, expected reason %d after %v", elapsed, event, expected.reason, expected.timeout)
		}
	}
	if invited.tickCount > 0 {
		t.Error("the invited student was on stage without consent")
	}
	invited.waitUntilPhase(participant.PhaseAudience)
	invited.checkHears(teacher, kept)
}

func TestLateJoinerGetsTheBoardAndTheStage(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	teacher.showPages(1, 2, 0)
	for strokeID := range uint64(30) {
		teacher.commitRequest(makeDraw(strokeID, uint16(strokeID%3), 180))
	}
	teacher.commitRequest(class.Request{
		Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardErase, Page: 1, StrokeID: 4},
	})
	c.RunFor(3 * time.Second)
	joiners := []*person{c.join(link.RoleStudent, "clean", cleanLink), c.join(link.RoleStudent, "lossy", badLink)}
	// These follow the snapshot, and the undo needs its history.
	teacher.commitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardUndo, Page: 1}})
	last := teacher.commitRequest(makeDraw(30, 0, 5))
	for _, joiner := range joiners {
		c.waitUntil("the joiner has the teacher's board", 10*time.Second, func() bool {
			return joiner.state.Index == last.Index && joiner.hasStateOf(teacher)
		})
		if strokeCount := len(slices.Collect(joiner.state.Board.GetStrokes(1))); strokeCount != 10 || len(joiner.events) > 5 {
			t.Errorf("%s has %d strokes on page 1 after %d events, expected 10 from a snapshot", joiner.identity.User, strokeCount,
				len(joiner.events))
		}
		joiner.checkHears(teacher, speaker)
	}
}

func TestEndOfClassEndsEveryoneAndFreesTheNodes(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, badLink)[0]
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(_ directory.ClassRecord, err error) {
			if err != nil {
				t.Error(err)
			}
		})
	})
	for _, p := range []*person{teacher, speaker, viewer} {
		p.waitUntilPhase(participant.PhaseEnded)
	}
	c.RunFor(2 * time.Second)
	c.join(link.RoleStudent, "late", cleanLink).waitUntilPhase(participant.PhaseEnded)
	c.waitUntil("no node has the class", 2*time.Minute, func() bool {
		return c.cores[0].GetStats().ClassCount+c.cores[1].GetStats().ClassCount+c.relays[0].GetStats().ClassCount+
			c.relays[1].GetStats().ClassCount == 0
	})
	for _, worker := range c.relays {
		if stats := worker.GetStats(); stats.ViewerCount != 0 || stats.ConnectionCount != 0 {
			t.Errorf("relay stats = %+v", stats)
		}
	}
}

func TestHubsWithLateHeartbeatsDoNotKeepAnEndedClassOnEachOther(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasFallbackParents: true})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	teacher.waitUntilPhase(participant.PhaseEnded)
	viewer.waitUntilPhase(participant.PhaseEnded)
	for range 15 {
		c.processes[firstCore].Pause()
		c.RunFor(300 * time.Millisecond)
		c.processes[firstCore].Resume()
		c.RunFor(4 * time.Second)
	}
	if count := c.relays[0].GetStats().ClassCount + c.relays[1].GetStats().ClassCount; count > 0 {
		t.Errorf("%d relays still have the class a minute after its end", count)
	}
}

func TestHubsOfOneCoreDoNotKeepAnEndedClassOnEachOther(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasSiblingParents: true})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.EndClass(now, className, func(directory.ClassRecord, error) {})
	})
	teacher.waitUntilPhase(participant.PhaseEnded)
	viewer.waitUntilPhase(participant.PhaseEnded)
	c.waitUntil("no node has the class", 2*time.Minute, func() bool {
		return c.cores[0].GetStats().ClassCount+c.relays[0].GetStats().ClassCount+c.relays[1].GetStats().ClassCount == 0
	})
}

// The relay's snapshot still shows the slot, and no core serves the student once it is released.
func TestSpeakerWhoRejoinsWhileNoCoreServesItHearsTheRelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	for attempt := range 12 {
		teacher.promoteStudent(student)
		student.process.Kill()
		c.RunFor(9 * time.Second)
		student = c.join(link.RoleStudent, student.identity.User, badLink)
		c.RunFor(time.Duration(attempt) * 50 * time.Millisecond)
		release := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
		c.waitUntil("the student has applied its release", 6*time.Second, func() bool { return student.state.Index >= release.Index })
		student.waitUntilPhase(participant.PhaseAudience)
		student.waitUntilPlaying()
	}
}

func TestStudentsWithoutVideoOnJustWideLinksGetTheWideDelay(t *testing.T) {
	// Each student is one random trial, and 16 of them gave a result that any change of timing could flip.
	const studentCount, minWideCount = 128, 80
	params := netem.Params{
		Delay: 35 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.34,
		BitsPerSecond: 1_025_000, QueueDepth: 130 * time.Millisecond,
	}
	c, teacher := startClass(t, clusterOptions{})
	wideCount := 0
	for index := range studentCount {
		student := c.join(link.RoleStudent, class.UserID(fmt.Sprint("student-", index)), params)
		student.host.Call(func(now timeline.Instant) { student.SetVideoPreference(now, participant.VideoPreference{}) })
		c.RunFor(6 * time.Second)
		teacher.promoteStudent(student)
		c.RunFor(800 * time.Millisecond)
		if student.GetStatus(student.host.GetInstant()).Delay < 350*time.Millisecond {
			wideCount++
		}
		teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
		student.host.Call(student.Close)
	}
	if t.Logf("%d of %d", wideCount, studentCount); wideCount < minWideCount {
		t.Errorf("%d students have the delay of a wide link, expected at least %d", wideCount, minWideCount)
	}
}
