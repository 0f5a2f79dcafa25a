package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestRevocationEndsASessionOnlyIfNoNodeServesIt(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	revokePeople := func(nodeIndex int) {
		c.gateway.Call(func(now timeline.Instant) {
			c.cores[nodeIndex].DismissRevokedPeople(now, 1)
			c.relays[nodeIndex].DismissRevokedPeople(now, 1)
		})
	}
	revokePeople(0)
	c.RunFor(10 * time.Second)
	viewer.checkHears(teacher, speaker)

	viewer.cutLink(8 * time.Second)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher, speaker)

	revokePeople(0)
	revokePeople(1)
	c.RunFor(time.Second)
	for _, p := range []*person{teacher, speaker, viewer} {
		// The transport refuses tickets of the replaced key.
		c.setPartition(true, p.process, firstCore, secondCore, firstRelay, secondRelay)
	}
	c.RunFor(6 * time.Second)
	for _, p := range []*person{teacher, speaker, viewer} {
		p.failIf(p.readStatus().Dismissal != wire.DismissalRevoked, "the session has not ended as revoked", p.readStatus().Dismissal)
	}
}

func TestRevocationEndsASessionWhoseLastNodesRestartWithTheNewKey(t *testing.T) {
	c, _, _, _ := startSettledClass(t, clusterOptions{})
	viewer, _ := c.joinWithGateway(link.RoleStudent, false)
	c.replaceTicketKeyByRestart(viewer)
	dismissal := viewer.readStatus().Dismissal
	viewer.failIf(dismissal != wire.DismissalRevoked, "the session has not ended as revoked", dismissal)
}

// Without a gateway, a revocation looks like an outage, so the client has to keep dialing.
func TestClientWithoutAGatewayKeepsDialingAfterARevocationByRestart(t *testing.T) {
	c, teacher, _, viewer := startSettledClass(t, clusterOptions{})
	c.replaceTicketKeyByRestart(viewer)
	status := viewer.readStatus()
	viewer.failIf(status.Phase == participant.PhaseEnded || status.Node != 0, "is not waiting for a connection", status)
	c.setPartition(false, viewer.process, firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
}

func (c *cluster) replaceTicketKeyByRestart(viewer *person) {
	c.gateway.Call(func(now timeline.Instant) {
		c.cores[0].DismissRevokedPeople(now, 1)
		c.relays[0].DismissRevokedPeople(now, 1)
	})
	c.RunFor(10 * time.Second)
	// A restarted node refuses tickets of the replaced key without a notice.
	c.setPartition(true, viewer.process, firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(20 * time.Second)
}

// joinWithGateway returns a person whose gateway answers each check of the ticket with isAccepted, and the number of checks.
func (c *cluster) joinWithGateway(role link.Role, isAccepted bool) (p *person, checkCount *int) {
	checkCount = new(0)
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}, CheckTicket: func() {
		*checkCount++
		p.HandleTicketStatus(p.host.GetInstant(), isAccepted, nil)
	}}
	p = c.joinWithConfig(role, "checked", cleanLink, config)
	c.RunFor(6 * time.Second)
	return p, checkCount
}

func TestOutagesCauseFewChecksOfTheTicketAndEndNoSession(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer, checkCount := c.joinWithGateway(link.RoleStudent, true)
	c.processes[floorNode].Kill()
	c.processes[firstRelay].Kill()
	c.RunFor(20 * time.Second)
	viewer.failIf(*checkCount != 0, "asked a gateway while the teacher was heard", *checkCount)
	viewer.cutLink(35 * time.Second)
	c.RunFor(15 * time.Second)
	viewer.failIf(*checkCount < 3 || *checkCount > 5, "did not ask a gateway every 10 s", *checkCount)
	viewer.checkHears(teacher)
}

func TestRefusedTicketEndsATeacherWhomOneCoreGoesOnServing(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	teacher, _ := c.joinWithGateway(link.RoleTeacher, false)
	c.gateway.Call(func(now timeline.Instant) { c.cores[1].DismissRevokedPeople(now, 1) })
	c.RunFor(time.Minute)
	teacher.failIf(teacher.readStatus().Dismissal != 0, "has ended before a renewal was due", teacher.readStatus().Dismissal)
	c.RunFor(time.Minute)
	teacher.failIf(teacher.readStatus().Dismissal != wire.DismissalRevoked, "has not ended as revoked", teacher.readStatus().Dismissal)
}

func TestRevocationByRestartEndsASessionWithoutAGateway(t *testing.T) {
	c, _, _, viewer := startSettledClass(t, clusterOptions{})
	c.replaceTicketKeyByRestart(viewer)
	var err error
	if dismissal := viewer.readStatus().Dismissal; dismissal != wire.DismissalRevoked {
		err = fmt.Errorf("the dismissal is %d, expected DismissalRevoked", dismissal)
	}
	knownbug.ExpectFailure(t, "K136", err)
}
