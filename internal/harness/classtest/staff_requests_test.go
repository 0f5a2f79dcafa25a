package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func (r *rawClient) sendRequest(request class.Request) {
	r.host.Call(func(timeline.Instant) {
		chunk := wire.AppendBody(nil, wire.ChunkRequest, class.AppendRequest(nil, &request))
		r.source.Session.QueueChunk(stream.MessageQueue, chunk, stream.OriginControl)
		r.source.RequestFlush()
	})
}

func TestRelayForwardsNoRequestOfAModerator(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	for expectedCount, node := range []link.NodeID{firstRelay, firstCore} {
		moderator := connectRaw(c.addClient(link.RoleModerator, "moderator", cleanLink), node)
		moderator.sendRequest(class.Request{Sequence: 1, Kind: class.RequestInvite, User: student.identity.User})
		if c.RunFor(2 * time.Second); student.invitationCount != expectedCount {
			t.Fatalf("%d invitations after a request to node %d, expected %d", student.invitationCount, node, expectedCount)
		}
	}
}

func TestModeratorWatchesAtARelayAndItsRequestsSurviveAnyCore(t *testing.T) {
	for _, core := range []link.NodeID{firstCore, secondCore} {
		t.Run(fmt.Sprint(core), func(t *testing.T) {
			c, _ := startClass(t, clusterOptions{})
			moderator := c.join(link.RoleModerator, "moderator", cleanLink)
			c.RunFor(3 * time.Second)
			moderator.commitRequest(class.Request{Kind: class.RequestListHands})
			c.processes[core].Kill()
			ban := moderator.submitRequest(class.Request{Kind: class.RequestBan, User: "student"})
			c.waitUntil("the ban is accepted", 3*time.Second,
				func() bool { return moderator.answers[ban].Outcome == class.OutcomeAccepted })
			if c.RunFor(5 * time.Second); moderator.getNode() != firstRelay && moderator.getNode() != secondRelay {
				t.Errorf("the moderator takes media from node %d, expected a relay", moderator.getNode())
			}
		})
	}
}

// A relay can seal a student's ticket with any user and session.
func TestStudentTicketWithAModeratorsSessionDisplacesNoRequest(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	students := c.joinStudents(2, cleanLink)
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	c.RunFor(3 * time.Second)
	var impostors []*rawClient
	for _, node := range []link.NodeID{firstCore, secondCore, firstRelay} {
		c.sessionCount = moderator.identity.Session - 1
		impostors = append(impostors, connectRaw(c.addClient(link.RoleStudent, "moderator", cleanLink), node))
	}
	// The first forgery precedes the moderator's session in floor control, and the second follows it.
	for index, student := range students {
		for _, impostor := range impostors {
			impostor.sendRequest(class.Request{Sequence: uint32(index + 1), Oldest: uint32(index + 1), Kind: class.RequestLeave})
		}
		c.RunFor(500 * time.Millisecond)
		moderator.commitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
	}
}
