package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// cutOffNodes separates nodes from floor control, the second core and the second relay.
func (c *cluster) cutOffNodes(isCutOff bool, nodes ...link.NodeID) {
	for _, node := range nodes {
		c.setPartition(isCutOff, c.processes[node], floorNode, secondCore, secondRelay)
	}
}

func TestUnbannedStudentPassesOverARelayThatLacksTheUnban(t *testing.T) {
	for _, kind := range []class.RequestKind{class.RequestBan, class.RequestRemove} {
		for _, hasCore := range []bool{false, true} {
			t.Run(fmt.Sprint("request ", kind, ", with a core ", hasCore), func(t *testing.T) {
				c, teacher := startClass(t, clusterOptions{})
				c.setPartition(true, teacher.process, firstCore)
				c.joinAt("classmate", firstRelay).allowsEarlyStamps = true
				c.RunFor(3 * time.Second)
				teacher.commitRequest(class.Request{Kind: kind, User: "unbanned"})
				teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
				c.RunFor(time.Second)
				c.cutOffNodes(true, firstCore, firstRelay)
				c.setPartition(!hasCore, c.processes[firstRelay], firstCore)
				teacher.commitRequest(class.Request{Kind: class.RequestUnban, User: "unbanned"})
				unbanned, banned := c.join(link.RoleStudent, "unbanned", cleanLink), c.joinAt("banned", firstRelay)
				c.RunFor(3 * time.Second)
				unbanned.checkHears(teacher)
				c.cutOffNodes(false, firstCore, firstRelay)
				banned.waitUntilDismissed(wire.DismissalBanned)
				banned.failIf(len(banned.played)+len(banned.events) > 0 || banned.state.Index > 0, "got the class", len(banned.played))
			})
		}
	}
}

func TestViewerLeavesAReplacedTeacherDuringAPartition(t *testing.T) {
	const thirdRelay = thirdCore + 1
	for name, setup := range map[string]struct {
		relays  []link.NodeID
		timeout time.Duration
	}{
		"standby with the quorum": {[]link.NodeID{firstRelay, secondRelay}, 2 * time.Second},
		"standby that is cut off": {[]link.NodeID{firstRelay, thirdRelay, secondRelay}, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, first := startClass(t, clusterOptions{})
			c.addRelay(thirdRelay)
			viewers := make([]*person, 8)
			for index := range viewers {
				user := class.UserID(fmt.Sprint("viewer-", index))
				viewers[index] = c.joinWithConfig(link.RoleStudent, user, cleanLink, participant.Config{Relays: setup.relays})
				viewers[index].allowsEarlyStamps = true
			}
			c.RunFor(6 * time.Second)
			c.cutOffNodes(true, firstCore, firstRelay, thirdRelay)
			c.setPartition(true, first.process, secondCore)
			c.RunFor(3 * time.Second)
			second := c.join(link.RoleTeacher, "teacher", cleanLink)
			c.setPartition(true, second.process, firstCore)
			sequence := second.submitRequest(makeDraw(1, 0, 4))
			c.RunFor(setup.timeout)
			for _, viewer := range viewers {
				hasStroke := second.answers[sequence].Index != 0 && viewer.state.Index >= second.answers[sequence].Index
				viewer.failIf(!hasStroke || countFramesOf(second, viewer.played) == 0, "stays with the first session", viewer.state.Index)
			}
			joiner := c.joinStudents(1, cleanLink)[0]
			c.RunFor(3 * time.Second)
			joiner.checkShowsVideo(second)
			joiner.failIf(countFramesOf(first, joiner.shown) > 0, "showed the first session", len(joiner.shown))
		})
	}
}

// checkWaitsForBanStatus requires that the student is neither dismissed nor served, and has been told the reason.
func (p *person) checkWaitsForBanStatus() {
	status := p.readStatus()
	p.failIf(status.Dismissal != 0 || !status.Lifecycle.IsExclusionPending, "is not waiting for a quorum's decision on the ban", status)
	p.failIf(len(p.shown) > 0, "got video", len(p.shown))
}

// joinUnbannedStudentWithoutQuorum joins a student whose unban the cores lack.
func joinUnbannedStudentWithoutQuorum(t *testing.T, cutOffRelays ...link.NodeID) (c *cluster, teacher, unbanned *person) {
	c, teacher, _, _ = startSettledClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "unbanned"})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	isAcknowledged := false
	c.gateway.Call(func(now timeline.Instant) {
		request := class.Request{Kind: class.RequestUnban, User: "unbanned"}
		c.directory.SubmitRequest(now, c.route, request, func(err error) { isAcknowledged = err == nil })
	})
	c.waitUntil("the unban is acknowledged", 3*time.Second, func() bool { return isAcknowledged })
	c.setPartition(true, c.processes[floorNode], cutOffRelays...)
	unbanned = c.join(link.RoleStudent, "unbanned", cleanLink)
	c.RunFor(4 * time.Second)
	return c, teacher, unbanned
}

func TestUnbannedStudentHearsTheTeacherWhileNoCoreHasAQuorum(t *testing.T) {
	_, teacher, unbanned := joinUnbannedStudentWithoutQuorum(t)
	unbanned.checkHears(teacher)
}

func TestSecondBanEndsAStudentWhomARelayHasAdmittedAfterAnUnban(t *testing.T) {
	c, teacher, unbanned := joinUnbannedStudentWithoutQuorum(t)
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestBan, User: "unbanned"}, func(error) {})
	})
	unbanned.checkHears(teacher)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(2 * time.Second)
	unbanned.waitUntilDismissed(wire.DismissalBanned)
}

func TestBannedStudentGetsNothingFromARelayWithAQuorumWhoseCoresHaveNone(t *testing.T) {
	c, teacher, _, _ := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(2 * time.Second)
	banned := c.join(link.RoleStudent, "banned", cleanLink)
	c.RunFor(25 * time.Second)
	banned.failIf(len(banned.played) > 0, "heard the class", len(banned.played))
}

func TestCoresWithoutAQuorumDismissNoStudentWhomAGatewayHasUnbanned(t *testing.T) {
	c, teacher, unbanned := joinUnbannedStudentWithoutQuorum(t, firstRelay, secondRelay)
	unbanned.checkWaitsForBanStatus()
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(4 * time.Second)
	unbanned.checkHears(teacher)
}
