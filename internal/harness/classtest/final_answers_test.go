package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

func TestOlderSessionIsDismissedWhenItsHandCannotCount(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	older := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(time.Second)
	older.process.Pause()
	c.RunFor(35 * time.Second)
	newer := c.join(link.RoleStudent, "student", cleanLink)
	newer.commitRequest(class.Request{Kind: class.RequestLowerHand})
	newer.process.Kill()
	// The cores forget the newer session.
	c.RunFor(190 * time.Second)
	older.process.Resume()
	c.RunFor(5 * time.Second)
	sequence := older.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	if c.RunFor(2 * time.Second); older.answers[sequence].Outcome != 0 || older.phase != participant.PhaseEnded {
		t.Fatalf("outcome %d in phase %d, expected none and the end of the session", older.answers[sequence].Outcome, older.phase)
	}
}

func TestPromotionIsRefusedHoweverManyRequestsWait(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	authors := []*person{teacher, c.join(link.RoleModerator, "moderator", cleanLink)}
	c.RunFor(time.Second)
	c.processes[floorNode].Pause()
	for range 50 {
		for _, author := range authors {
			author.submitRequest(class.Request{Kind: class.RequestListHands})
		}
		c.RunFor(time.Second)
	}
	for _, author := range authors {
		ban := author.submitRequest(class.Request{Kind: class.RequestBan, User: "other"})
		invitation := author.submitRequest(class.Request{Kind: class.RequestInvite, User: "student"})
		c.RunFor(500 * time.Millisecond)
		if refusal := author.answers[invitation].Refusal; refusal != class.RefusalNoQuorum {
			t.Errorf("%s: the invitation has refusal %d, expected NoQuorum", author.identity.User, refusal)
		}
		if outcome := author.answers[ban].Outcome; outcome != class.OutcomePending {
			t.Errorf("%s: the ban has outcome %d, expected pending", author.identity.User, outcome)
		}
	}
}

func TestLateDuplicateOfARefusedPromotionHasNoEffect(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	moderator := connectRaw(c.addClient(link.RoleModerator, "moderator", cleanLink), firstCore)
	sendInvitation := func(sequence uint32) {
		moderator.sendRequest(class.Request{Sequence: sequence, Kind: class.RequestInvite, User: student.identity.User})
		c.RunFor(2 * time.Second)
	}
	c.processes[floorNode].Pause()
	c.RunFor(2 * time.Second)
	sendInvitation(1)
	c.processes[floorNode].Resume()
	c.RunFor(35 * time.Second)
	if sendInvitation(1); student.invitationCount != 0 {
		t.Fatal("the refused invitation took effect")
	}
	if sendInvitation(2); student.invitationCount != 1 {
		t.Fatal("a new invitation had no effect")
	}
}

// The gateway has created the class in the directory, and has timed out before class.RequestSchedule.
func TestInterruptedCreationLeavesAScheduledClassWaiting(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{IsScheduled: true})
	student := c.join(link.RoleStudent, "student", cleanLink)
	if c.RunFor(5 * time.Second); len(student.played) > 0 || student.state.Lifecycle.HasStarted {
		t.Fatalf("the student has %d frames and the lifecycle %+v before the start", len(student.played), student.state.Lifecycle)
	}
	teacher.commitRequest(class.Request{Kind: class.RequestStart})
	c.waitUntilClassState(participant.ClassLive, teacher, student)
}

func TestTeacherSessionsOfOneGatewayHaveDistinctStreams(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	streams := map[wire.StreamID]bool{}
	// The numbers are equal modulo the primes that fit in one and in two bytes.
	for _, tick := range []uint64{1, 1 + 127*16381} {
		c.sessionCount = tick<<16 + 1
		c.join(link.RoleTeacher, "teacher", cleanLink)
		c.RunFor(3 * time.Second)
		streams[student.played[len(student.played)-1].Stream] = true
	}
	if len(streams) != 2 {
		t.Fatalf("two sessions have the streams %v", streams)
	}
}
