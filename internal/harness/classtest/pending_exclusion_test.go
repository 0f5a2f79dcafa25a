package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

func TestStudentWhoseBanCannotBeCheckedIsToldWhy(t *testing.T) {
	c, teacher, _, _ := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "unbanned"})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore, firstRelay, secondRelay)
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestUnban, User: "unbanned"}, func(error) {})
	})
	c.RunFor(2 * time.Second)
	banned, unbanned := c.join(link.RoleStudent, "banned", cleanLink), c.join(link.RoleStudent, "unbanned", cleanLink)
	for range 4 {
		c.RunFor(3 * time.Second)
		for _, p := range []*person{banned, unbanned} {
			status := p.readStatus()
			p.failIf(!status.Lifecycle.IsExclusionPending || status.Dismissal != 0, "does not wait with an explanation", status)
		}
	}
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore, firstRelay, secondRelay)
	banned.waitUntilDismissed(wire.DismissalBanned)
	c.RunFor(4 * time.Second)
	unbanned.checkHears(teacher)
	unbanned.failIf(unbanned.readStatus().Lifecycle.IsExclusionPending, "keeps the explanation", unbanned.readStatus())
}

func TestBannedStudentIsToldWhyAtARelayWithAQuorumWhoseCoresHaveNone(t *testing.T) {
	c, teacher, _, _ := startSettledClass(t, clusterOptions{})
	teacher.commitRequest(class.Request{Kind: class.RequestBan, User: "banned"})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	c.RunFor(2 * time.Second)
	banned := c.join(link.RoleStudent, "banned", cleanLink)
	for range 4 {
		c.RunFor(3 * time.Second)
		status := banned.readStatus()
		banned.failIf(!status.Lifecycle.IsExclusionPending || status.Dismissal != 0, "does not wait with an explanation", status)
	}
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	banned.waitUntilDismissed(wire.DismissalBanned)
}
