package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Payload bytes that no session uses.
const permittedMarker, forbiddenMarker = 200, 201

// startSpeaker promotes a student, and returns the stream of its grant.
func startSpeaker(c *cluster, teacher *person) (*person, wire.StreamID) {
	speaker := c.joinStudents(1, cleanLink)[0]
	teacher.promoteStudent(speaker)
	c.RunFor(500 * time.Millisecond)
	slot, _ := teacher.state.Stage.FindUser(speaker.identity.User)
	return speaker, wire.StreamID{Slot: slot, Grant: teacher.state.Stage[slot].Grant, Incarnation: 999}
}

func TestDemotedClientThatKeepsSendingReachesNobody(t *testing.T) {
	for name, node := range map[string]link.NodeID{"stamping core": firstCore, "other core": secondCore} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			observer := c.addObserver()
			speaker, id := startSpeaker(c, teacher)
			speaker.process.Kill()
			raw := connectRaw(speaker.client, node)
			if raw.publishAs(id, permittedMarker); observer.countFrames(permittedMarker) < 30 {
				t.Fatalf("the observer got %d frames of the speaker before the demotion", observer.countFrames(permittedMarker))
			}
			// These frames straddle the demotion's stamp.
			for index := range uint32(40) {
				c.Schedule(c.GetTime()+time.Duration(index)*10*time.Millisecond, func() {
					raw.sendFrame(wire.Frame{Stream: id, Sequence: permittedMarker<<16 + 25 + index}, permittedMarker, 40)
				})
			}
			demotion := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
			raw.publishAs(id, forbiddenMarker)
			newcomer := connectRaw(c.addClient(link.RoleStudent, "newcomer", cleanLink), secondRelay)
			// The slot's next holder must not revive the old grant. The other slots are taken first.
			for index := range class.StudentSlotCount - 1 {
				teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: class.UserID(rune('a' + index))})
			}
			_, next := startSpeaker(c, teacher)
			raw.publishAs(id, forbiddenMarker)
			raw.publishAs(next, forbiddenMarker)
			for _, frame := range slices.Concat(observer.frames, newcomer.frames) {
				if frame.Payload[0] == forbiddenMarker || frame.Stream.Grant == id.Grant && frame.Capture >= demotion.Stamp {
					t.Fatalf("frame %+v was forwarded after the demotion at %d", frame, demotion.Stamp)
				}
			}
			if len(newcomer.frames) == 0 || next.Slot != id.Slot {
				t.Errorf("the newcomer got %d frames, and slot %d followed slot %d", len(newcomer.frames), next.Slot, id.Slot)
			}
		})
	}
}

func TestStudentPublishesOnlyUnderItsOwnGrant(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	observer := c.addObserver()
	speaker, id := startSpeaker(c, teacher)
	students := c.joinStudents(2, cleanLink)
	invitation := teacher.commitRequest(class.Request{Kind: class.RequestInvite, User: students[0].identity.User})
	invited, outsider := connectRaw(students[0].client, firstCore), connectRaw(students[1].client, firstCore)
	for _, raw := range []*rawClient{invited, outsider, connectRaw(students[1].client, firstRelay)} {
		for _, claimed := range []wire.StreamID{{}, id, {Slot: id.Slot + 1}, {Slot: id.Slot + 1, Grant: invitation.Index}} {
			raw.publishAs(claimed, forbiddenMarker)
		}
	}
	raw := connectRaw(speaker.client, firstCore)
	raw.publishAs(wire.StreamID{}, forbiddenMarker)
	raw.publishAs(wire.StreamID{Slot: id.Slot + 1, Grant: id.Grant}, forbiddenMarker)
	raw.sendFrame(wire.Frame{Stream: id, Capture: 10e6}, forbiddenMarker, 40)
	students[1].checkHears(teacher, speaker)
	if count := observer.countFrames(forbiddenMarker); count > 0 || c.cores[0].GetStats().RefusedFrames == 0 || len(outsider.frames) > 0 {
		t.Errorf("%d forged frames were forwarded and %d refused; a student without a slot got %d frames from the core",
			count, c.cores[0].GetStats().RefusedFrames, len(outsider.frames))
	}
}

func TestStudentCannotMakeATeachersRequests(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	lastEvent := teacher.state.Index
	for _, student := range []*person{viewer, speaker} {
		for _, request := range []class.Request{
			makeDraw(1, 0, 3), {Kind: class.RequestInvite, User: viewer.identity.User},
			{Kind: class.RequestDemote, User: speaker.identity.User},
			{Kind: class.RequestListHands}, {Kind: class.RequestLowerAllHands}, {Kind: class.RequestEnd},
			{Kind: class.RequestRelease, Slot: id.Slot, Fence: id.Grant, Reason: class.ReleaseExpired},
		} {
			if answer := student.sendRequest(request); answer.Refusal != class.RefusalForbidden {
				t.Errorf("request kind %d: answer = %+v", request.Kind, answer)
			}
		}
	}
	if c.RunFor(time.Second); teacher.state.Index != lastEvent {
		t.Errorf("a refused request caused event %d", teacher.state.Index)
	}
}

func TestSpeakerCannotFloodTheClass(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	observer := c.addObserver()
	speaker, id := startSpeaker(c, teacher)
	raw := connectRaw(speaker.client, firstCore)
	for sequence := range uint32(4000) {
		if raw.sendFrame(wire.Frame{Stream: id, Sequence: sequence}, permittedMarker, 1); sequence%10 == 0 {
			c.RunFor(5 * time.Millisecond)
		}
	}
	// A real speaker sends 100 frames in these two seconds.
	if c.RunFor(time.Second); observer.countFrames(permittedMarker) < 100 || observer.countFrames(permittedMarker) > 1000 {
		t.Errorf("%d of 4000 frames were forwarded", observer.countFrames(permittedMarker))
	}
}

func TestViewerThatTogglesItsSubscriptionIsDisconnected(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer, raw := c.joinStudents(1, cleanLink)[0], c.addObserver()
	for index := range 500 {
		raw.host.Call(func(timeline.Instant) {
			raw.source.SetDemand(stream.Demand{Active: index%2 == 0, Video: wire.AllVideo})
		})
		c.RunFor(time.Millisecond)
	}
	if viewer.checkHears(teacher); c.relays[0].GetStats().RateLimitedConnections != 1 {
		t.Errorf("%d connections were closed, expected 1", c.relays[0].GetStats().RateLimitedConnections)
	}
}

func TestSecondSessionReplacesTheFirst(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	secondTeacher, secondSpeaker := c.join(link.RoleTeacher, "teacher", cleanLink),
		c.join(link.RoleStudent, speaker.identity.User, cleanLink)
	if c.RunFor(2 * time.Second); secondSpeaker.tickCount > 0 {
		t.Error("the second session was on stage without its own consent")
	}
	teacher.waitUntilDismissed(wire.DismissalReplaced)
	speaker.waitUntilDismissed(wire.DismissalReplaced)
	// A client that ignores the dismissal can neither draw nor publish.
	observer, eventIndex := c.addObserver(), secondTeacher.state.Index
	for _, node := range []link.NodeID{firstCore, secondCore} {
		raw, stroke := connectRaw(teacher.client, node), makeDraw(1, 0, 1)
		stroke.Sequence, stroke.Oldest = 1000, 1000
		raw.host.Call(func(timeline.Instant) {
			raw.source.Session.QueueChunk(stream.MessageQueue, wire.AppendBody(nil, wire.ChunkRequest, class.AppendRequest(nil, &stroke)),
				stream.OriginControl)
		})
		raw.publishAs(wire.StreamID{Incarnation: 999}, forbiddenMarker)
		raw.process.Kill()
	}
	if secondTeacher.state.Index != eventIndex || observer.countFrames(forbiddenMarker) > 0 {
		t.Errorf("the replaced teacher added %d events and %d frames", secondTeacher.state.Index-eventIndex,
			observer.countFrames(forbiddenMarker))
	}
	secondSpeaker.host.Call(secondSpeaker.Accept)
	secondSpeaker.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(2 * time.Second)
	if counts := viewer.countHeard(time.Second, teacher, speaker); slices.Max(counts) > 0 {
		t.Errorf("the replaced sessions were heard: %v frames", counts)
	}
	teacher.host.Call(teacher.Close)
	speaker.host.Call(speaker.Close)
	c.RunFor(time.Second)
	viewer.checkHears(secondTeacher, secondSpeaker)
	secondTeacher.checkHears(secondSpeaker)
}

func TestTeacherWhomAnotherHasReplacedCannotDraw(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	substitute := c.join(link.RoleTeacher, "substitute", cleanLink)
	substitute.waitUntilPlaying()
	teacher.submitRequest(makeDraw(1, 0, 1))
	teacher.waitUntilDismissed(wire.DismissalReplaced)
	if c.RunFor(3 * time.Second); substitute.state.Board.GetSize() > 0 || len(teacher.answers) > 0 {
		t.Errorf("the replaced teacher's stroke is on the board, or has the answers %+v", teacher.answers)
	}
}
