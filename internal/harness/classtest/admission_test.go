package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/fanout/presence"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (p *person) waitUntilDismissed(expected wire.Dismissal) {
	p.cluster.t.Helper()
	p.waitUntilPhase(participant.PhaseEnded)
	p.host.Call(func(now timeline.Instant) {
		p.failIf(p.GetStatus(now).Dismissal != expected, "unexpected dismissal", p.GetStatus(now).Dismissal)
	})
}

// joinAt is join for a student who knows only one relay.
func (c *cluster) joinAt(user class.UserID, relay link.NodeID) *person {
	return c.joinWithConfig(link.RoleStudent, user, cleanLink, participant.Config{Relays: []link.NodeID{relay}})
}

func TestNewestSessionSilencesTheOlderOneOnAnotherRelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	first, classmate := c.joinAt("zuhra", firstRelay), c.joinAt("aziz", firstRelay)
	first.waitUntilPlaying()
	second := c.joinAt("zuhra", secondRelay)
	c.RunFor(500 * time.Millisecond)
	if first.phase != participant.PhaseEnded {
		t.Fatalf("the first session has phase %d 500 ms after the second joined", first.phase)
	}
	first.waitUntilDismissed(wire.DismissalReplaced)
	second.waitUntilPlaying()
	first.process.Kill()
	second.checkHears(teacher)

	// A client that ignores the dismissal is refused again, long after the cores' first records are gone.
	c.RunFor(3 * presence.AnnounceInterval)
	raw := connectRaw(first.client, firstRelay)
	c.RunFor(500 * time.Millisecond)
	frameCount := len(raw.frames)
	if c.RunFor(2 * time.Second); len(raw.frames) != frameCount {
		t.Errorf("the replaced session received %d frames after its dismissal", len(raw.frames)-frameCount)
	}
	second.checkHears(teacher)
	classmate.checkHears(teacher)
}

func TestStudentBannedWhileOfflineIsRefusedByEveryNode(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	moderator, classmate := c.join(link.RoleModerator, "moderator", cleanLink), c.joinAt("aziz", firstRelay)
	banned := c.joinAt("zuhra", firstRelay)
	banned.waitUntilPlaying()
	banned.process.Kill()
	moderator.commitRequest(class.Request{Kind: class.RequestBan, User: "zuhra"})
	moderator.host.Call(moderator.Close)
	// The second relay drops the idle class, so it learns of the ban from a snapshot.
	c.waitUntil("the second relay has no class", time.Minute, func() bool { return c.relays[1].GetStats().ClassCount == 0 })
	c.joinAt("lola", secondRelay).waitUntilPlaying()
	c.RunFor(2 * class.RemovalDuration)

	for _, node := range []link.NodeID{firstRelay, secondRelay, firstCore, secondCore} {
		raw, dismissal := connectRaw(banned.client, node), wire.Dismissal(0)
		raw.upstream.HandleNotice = func(_ timeline.Instant, notice *wire.Notice) { dismissal = notice.Dismissal }
		if c.RunFor(12 * time.Second); len(raw.frames) > 0 || dismissal != wire.DismissalBanned {
			t.Errorf("node %d sent %d frames and dismissal %d to the old ticket", node, len(raw.frames), dismissal)
		}
		raw.process.Kill()
	}
	rejoined := c.join(link.RoleStudent, "zuhra", badLink)
	if rejoined.waitUntilDismissed(wire.DismissalBanned); len(rejoined.played) > 0 {
		t.Errorf("a new session played %d frames", len(rejoined.played))
	}
	if answer := teacher.sendRequest(class.Request{Kind: class.RequestInvite, User: "zuhra"}); answer.Refusal != class.RefusalForbidden {
		t.Errorf("answer to the invitation of a banned student = %+v", answer)
	}
	classmate.checkHears(teacher)

	teacher.commitRequest(class.Request{Kind: class.RequestUnban, User: "zuhra"})
	c.join(link.RoleStudent, "zuhra", cleanLink).waitUntilPlaying()
}

func TestRemovedSpeakerLosesTheSlotAndReturnsAfterAMinute(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	moderator.waitUntilPlaying()
	speaker.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	if answer := moderator.commitRequest(class.Request{Kind: class.RequestRemove, User: speaker.identity.User}); answer.HandCount != 0 {
		t.Errorf("%d hands are raised after the removal", answer.HandCount)
	}
	speaker.waitUntilDismissed(wire.DismissalRemoved)
	c.RunFor(time.Second)
	if _, hasSlot := moderator.state.Stage.FindUser(speaker.identity.User); hasSlot || moderator.countHeard(time.Second, speaker)[0] > 0 {
		t.Errorf("the removed speaker is heard, or the stage is %+v", moderator.state.Stage)
	}
	c.join(link.RoleStudent, speaker.identity.User, cleanLink).waitUntilDismissed(wire.DismissalRemoved)
	c.RunFor(class.RemovalDuration)
	c.join(link.RoleStudent, speaker.identity.User, cleanLink).waitUntilPlaying()
}

func TestModeratorManagesTheStageButCannotDrawOrPublish(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	moderator, student, observer := c.join(link.RoleModerator, "moderator", cleanLink), c.joinStudents(1, cleanLink)[0], c.addObserver()
	student.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	if hands := moderator.commitRequest(class.Request{Kind: class.RequestListHands}).Hands; len(hands) != 1 {
		t.Errorf("hands = %+v", hands)
	}
	moderator.promoteStudent(student)
	moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: student.identity.User})
	for author, requests := range map[*person][]class.Request{
		moderator: {makeDraw(1, 0, 3), {Kind: class.RequestEnd}, {Kind: class.RequestRaiseHand}},
		student: {{Kind: class.RequestRemove, User: "observer"}, {Kind: class.RequestBan, User: "observer"},
			{Kind: class.RequestUnban, User: "observer"}},
	} {
		for _, request := range requests {
			if answer := author.sendRequest(request); answer.Refusal != class.RefusalForbidden {
				t.Errorf("%s, request kind %d: answer = %+v", author.identity.User, request.Kind, answer)
			}
		}
	}
	if connectRaw(moderator.client, firstCore).publishAs(wire.StreamID{}, forbiddenMarker); observer.countFrames(forbiddenMarker) > 0 {
		t.Error("a moderator's frames were forwarded")
	}
	moderator.commitRequest(class.Request{Kind: class.RequestBan, User: teacher.identity.User})
	c.RunFor(time.Second)
	moderator.checkHears(teacher)
}

func TestRenewedRelayListReachesARelayThatTheJoinDidNotList(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	var tickets []string
	student := c.joinWithConfig(link.RoleStudent, "zuhra", badLink, participant.Config{
		Relays: []link.NodeID{firstRelay},
		HandleRenewal: func(notice *wire.Notice) {
			if notice.Ticket != "" {
				tickets = append(tickets, notice.Ticket)
			}
		},
	})
	c.waitUntil("the ticket is renewed", presence.AnnounceInterval+10*time.Second, func() bool { return len(tickets) > 0 })
	if c.RunFor(2 * time.Second); tickets[0] != "ticket of zuhra" {
		t.Errorf("tickets = %q", tickets)
	}
	c.processes[firstRelay].Kill()
	c.waitUntil("the student uses the second relay", 30*time.Second, func() bool { return c.relays[1].GetStats().ViewerCount == 1 })
	c.RunFor(3 * time.Second)
	student.checkHears(teacher)
}

func TestNodeThatHasJustJoinedTheClassSendsABannedStudentNothing(t *testing.T) {
	// A recent ban follows the snapshot as an event, and an older one is in a page of its own.
	for _, banAge := range []time.Duration{0, 5 * time.Second} {
		t.Run(fmt.Sprint(banAge), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.joinAt("aziz", firstRelay).waitUntilPlaying()
			// More events precede the ban than a parent sends at once.
			for strokeID := range uint64(600) {
				teacher.submitRequest(makeDraw(strokeID+1, 0, 2))
			}
			teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "zuhra"})
			c.RunFor(banAge)
			for _, core := range []link.NodeID{firstCore, secondCore} {
				c.GetNodePath(core, secondRelay).SetParams(c.GetTime(), netem.Params{Delay: 30 * time.Millisecond})
			}
			classmate := c.joinAt("lola", secondRelay)
			raw := connectRaw(c.addClient(link.RoleStudent, "zuhra", cleanLink), secondRelay)
			if c.RunFor(2 * time.Second); len(raw.frames) > 0 {
				t.Errorf("the relay sent %d frames", len(raw.frames))
			}
			classmate.checkHears(teacher)
		})
	}
}

func TestStudentGetsOnlyTheTeachersAudioWhileNoNodeHasTheBans(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.promoteStudent(c.joinStudents(1, cleanLink)[0])
	c.processes[floorNode].Pause()
	teacher.process.Kill()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore, firstRelay, secondRelay)
	teacher.reloadPage()
	raw := c.addObserver()
	c.RunFor(4 * time.Second)
	isOtherMedia := func(frame wire.Frame) bool { return !frame.IsAudio() || frame.Stream.Slot != class.TeacherSlot }
	if len(raw.frames) < 100 || slices.ContainsFunc(raw.frames, isOtherMedia) {
		t.Errorf("the relay sent %d frames, expected at least 100, all of the teacher's audio", len(raw.frames))
	}
	c.processes[floorNode].Resume()
	c.waitUntil("the student gets other media", 10*time.Second, func() bool { return slices.ContainsFunc(raw.frames, isOtherMedia) })
}
