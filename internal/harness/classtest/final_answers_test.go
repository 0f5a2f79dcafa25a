package classtest

import (
	"fmt"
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

func (p *person) checkNoQuorumRefusals(sequences []uint32) {
	p.cluster.t.Helper()
	for index, sequence := range sequences {
		if answer := p.answers[sequence]; answer.Refusal != class.RefusalNoQuorum {
			p.cluster.t.Errorf("%s: invitation %d has outcome %d, expected RefusalNoQuorum", p.identity.User, index, answer.Outcome)
		}
	}
}

// The cores report the loss in turn, over a second after the stall, and a moderator's requests move from one to the next.
func TestEveryPromotionIsRefusedWhileTheCoresNoticeAStalledDisk(t *testing.T) {
	for _, hasThirdCore := range []bool{false, true} {
		for _, stallDelay := range []time.Duration{0, 250 * time.Millisecond} {
			t.Run(fmt.Sprint("third core ", hasThirdCore, ", stall after ", stallDelay), func(t *testing.T) {
				options := withWallClock
				options.hasThirdCore = hasThirdCore
				c, teacher := startClass(t, options)
				authors := []*person{teacher, c.join(link.RoleModerator, "moderator", cleanLink)}
				c.RunFor(2*time.Second + stallDelay)
				c.disk.SetFull(true)
				c.RunFor(time.Second)
				sequences := map[*person][]uint32{}
				for range 20 {
					for _, author := range authors {
						sequence := author.submitRequest(class.Request{Kind: class.RequestInvite, User: "student"})
						sequences[author] = append(sequences[author], sequence)
					}
					c.RunFor(100 * time.Millisecond)
				}
				c.RunFor(400 * time.Millisecond)
				for _, author := range authors {
					author.checkNoQuorumRefusals(sequences[author])
				}
			})
		}
	}
}

// A teacher's absence changes the rank of the cores before any has noticed the stall.
func TestModeratorsPromotionIsRefusedWhileTheTeacherReloadsInAStall(t *testing.T) {
	for _, absence := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		t.Run(absence.String(), func(t *testing.T) {
			options := withWallClock
			options.hasThirdCore = true
			c, teacher := startClass(t, options)
			moderator := c.join(link.RoleModerator, "moderator", cleanLink)
			c.RunFor(2 * time.Second)
			c.disk.SetFull(true)
			c.RunFor(time.Second)
			var sequences []uint32
			for elapsed := time.Duration(0); elapsed < 2*time.Second; elapsed += 100 * time.Millisecond {
				sequences = append(sequences, moderator.submitRequest(class.Request{Kind: class.RequestInvite, User: "student"}))
				if elapsed == 0 {
					teacher.host.Call(teacher.Close)
				}
				if elapsed == absence {
					c.join(link.RoleTeacher, "teacher", cleanLink)
				}
				c.RunFor(100 * time.Millisecond)
			}
			c.RunFor(400 * time.Millisecond)
			moderator.checkNoQuorumRefusals(sequences)
		})
	}
}

func TestPromotionIsRefusedAlthoughItsCoreDiesAfterADiskHasStalled(t *testing.T) {
	for name, scenario := range map[string]struct {
		role       link.Role
		deathDelay time.Duration
	}{"teacher": {link.RoleTeacher, 2 * time.Second}, "moderator": {link.RoleModerator, 4 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			c, author := startClass(t, withWallClock)
			if scenario.role == link.RoleModerator {
				author = c.join(link.RoleModerator, "moderator", cleanLink)
			}
			c.RunFor(3 * time.Second)
			c.disk.SetFull(true)
			c.RunFor(scenario.deathDelay)
			c.processes[firstCore].Kill()
			sequence := author.submitRequest(class.Request{Kind: class.RequestInvite, User: "student"})
			c.RunFor(500 * time.Millisecond)
			author.checkNoQuorumRefusals([]uint32{sequence})
		})
	}
}

func TestPromotionIsRefusedAlthoughANodeStallsWithoutAQuorum(t *testing.T) {
	for name, loseQuorum := range map[string]func(c *cluster, isLost bool){
		"partition":    (*cluster).setFloorCutOff,
		"stalled disk": func(c *cluster, isLost bool) { c.disk.SetFull(isLost) },
	} {
		for _, stalled := range []link.NodeID{firstCore, secondCore, firstRelay, secondRelay} {
			for _, stall := range []time.Duration{200 * time.Millisecond, 3 * time.Second} {
				t.Run(fmt.Sprint(name, ", node ", stalled, " for ", stall), func(t *testing.T) {
					c, teacher := startClass(t, withWallClock)
					moderator, invitee := c.join(link.RoleModerator, "moderator", cleanLink), c.joinStudents(1, cleanLink)[0]
					invitation := teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: invitee.identity.User}).Index
					c.RunFor(3 * time.Second)
					loseQuorum(c, true)
					c.RunFor(time.Second)
					c.processes[stalled].Pause()
					c.Schedule(c.GetTime()+stall, c.processes[stalled].Resume)
					sequences := map[*person]uint32{
						teacher:   teacher.submitRequest(class.Request{Kind: class.RequestInvite, User: "first"}),
						moderator: moderator.submitRequest(class.Request{Kind: class.RequestInvite, User: "second"}),
						invitee:   invitee.submitRequest(class.Request{Kind: class.RequestAccept, Fence: invitation}),
					}
					c.RunFor(500 * time.Millisecond)
					for author, sequence := range sequences {
						author.checkNoQuorumRefusals([]uint32{sequence})
					}
					loseQuorum(c, false)
					c.RunFor(stall + 2*time.Second)
					teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: "third"})
					for _, slot := range teacher.state.Stage {
						isRefused := slot.User == "first" || slot.User == "second" || slot.Grant != 0
						teacher.failIf(isRefused, "a refused promotion has a slot", slot)
					}
				})
			}
		}
	}
}

// The invitation leaves before any core has noticed the loss, so its author cannot know whether it is in the log.
func TestPendingInvitationIsWithdrawnInALongOutage(t *testing.T) {
	for name, failCore := range map[string]func(c *cluster){
		"running core": func(*cluster) {},
		"dead core":    func(c *cluster) { c.processes[firstCore].Kill() },
		"core that stalls beyond the outage": func(c *cluster) {
			c.processes[firstCore].Pause()
			c.Schedule(c.GetTime()+12*time.Second, c.processes[firstCore].Resume)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			student := c.joinStudents(1, cleanLink)[0]
			invitation := class.Request{Kind: class.RequestInvite, User: student.identity.User}
			c.RunFor(3 * time.Second)
			c.setFloorCutOff(true)
			failCore(c)
			sequence := teacher.submitRequest(invitation)
			c.RunFor(8 * time.Second)
			c.setFloorCutOff(false)
			c.RunFor(8 * time.Second)
			teacher.checkNoQuorumRefusals([]uint32{sequence})
			student.failIf(student.invitationCount != 0, "invitations after a withdrawal", student.invitationCount)
			teacher.commitRequest(invitation)
		})
	}
}

func TestPendingInvitationOutlastsAnElection(t *testing.T) {
	c, teacher := startClass(t, withWallClock)
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(true)
	teacher.submitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
	c.RunFor(2500 * time.Millisecond)
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	student.failIf(student.invitationCount != 1, "invitations after a short outage", student.invitationCount)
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
