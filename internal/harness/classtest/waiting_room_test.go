package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// startWaitingClass returns viewers without a teacher, who are not connected to spareRelay.
func startWaitingClass(t *testing.T, viewerCount int) (c *cluster, viewers []*person) {
	c = startCluster(t, clusterOptions{})
	c.addRelay(spareRelay)
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, spareRelay}}
	for index := range viewerCount {
		viewers = append(viewers, c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("viewer-", index)), cleanLink, config))
	}
	c.RunFor(8 * time.Second)
	return c, viewers
}

func TestNoWaitingViewerDialsWhenACoreRestarts(t *testing.T) {
	const viewerCount = 70
	c, viewers := startWaitingClass(t, viewerCount)
	c.crashNodes(3*time.Second, secondCore)
	excessCount := c.countPeople(spareRelay)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(2 * time.Second)
	viewers[0].checkHears(teacher)
	if err := checkZero(excessCount, "viewers have connected to the spare relay"); err != nil {
		t.Error(err)
	}
}

func TestEveryWaitingViewerFindsATeacherWhoJoinsBehindAPartition(t *testing.T) {
	c, viewers := startWaitingClass(t, 40)
	for _, node := range []link.NodeID{firstCore, spareRelay} {
		c.setPartition(true, c.processes[node], floorNode, secondCore, firstRelay, secondRelay)
	}
	c.RunFor(2 * time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, secondCore)
	c.RunFor(3 * time.Second)
	for _, viewer := range viewers {
		viewer.failIf(len(viewer.played) == 0, "hears no teacher at node", viewer.getNode())
	}
}

func TestRelaysDropAnEmptyClassWhoseCoreIsDead(t *testing.T) {
	c := startCluster(t, clusterOptions{hasFallbackParents: true})
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(6 * time.Second)
	c.processes[secondCore].Kill()
	c.RunFor(5 * time.Second)
	viewer.process.Kill()
	c.waitUntil("the relays have dropped the class", time.Minute, func() bool {
		return c.relays[0].GetStats().ClassCount+c.relays[1].GetStats().ClassCount == 0
	})
}

func TestWaitingViewerKeepsTwoConnectionsWhileACoreIsDown(t *testing.T) {
	c, _ := startWaitingClass(t, 1)
	c.processes[secondCore].Kill()
	c.RunFor(30 * time.Second)
	if err := checkZero(c.countPeople(spareRelay), "connections are open at the spare relay"); err != nil {
		t.Error(err)
	}
}

func TestNoViewerDialsWhileEveryCoreIsDown(t *testing.T) {
	c, viewers := startWaitingClass(t, 20)
	c.crashNodes(5*time.Second, firstCore, secondCore)
	if err := checkZero(c.countPeople(spareRelay), "viewers have connected to the spare relay"); err != nil {
		t.Error(err)
	}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	viewers[0].checkHears(teacher)
}

func TestWaitingViewerKeepsOneConnectionBehindAPartition(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	cutOffRelays := []link.NodeID{spareRelay, spareRelay + 1, spareRelay + 2}
	for _, relay := range cutOffRelays {
		c.addRelay(relay)
	}
	config := participant.Config{Relays: append([]link.NodeID{firstRelay, secondRelay}, cutOffRelays...)}
	c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
	c.RunFor(5 * time.Second)
	for _, node := range append(cutOffRelays, firstCore) {
		c.setPartition(true, c.processes[node], floorNode, secondCore, firstRelay, secondRelay)
	}
	c.RunFor(5 * time.Second)
	if connectionCount := c.countPeople(cutOffRelays...); connectionCount != 1 {
		t.Errorf("the relays behind the partition have %d connections, expected 1", connectionCount)
	}
}

func TestSearchEndsOnceADeadCoreIsDroppedWithoutASuccessor(t *testing.T) {
	c, viewers := startWaitingClass(t, 1)
	c.processes[firstCore].Kill()
	c.waitUntil("a probe makes the spare relay join", 3*time.Second, func() bool { return c.relays[2].GetStats().ClassCount == 1 })
	c.attestReplacement(secondCore, link.Cores{0, secondCore})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	viewers[0].checkHears(teacher)
	viewers[0].checkShowsVideo(teacher)
	// Without a quorum, the search would continue if secondCore still missed its peer.
	c.processes[floorNode].Kill()
	c.waitUntil("the spare relay has dropped the class", 30*time.Second, func() bool { return c.relays[2].GetStats().ClassCount == 0 })
}
