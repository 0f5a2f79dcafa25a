package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// startPartitionedWaitingClass returns viewers without a teacher, after it has cut off firstCore and spareRelay from the other nodes.
func startPartitionedWaitingClass(t *testing.T) (*cluster, []*person) {
	c, viewers := startWaitingClass(t, 40)
	for _, node := range []link.NodeID{firstCore, spareRelay} {
		c.setPartition(true, c.processes[node], floorNode, secondCore, firstRelay, secondRelay)
	}
	return c, viewers
}

func (c *cluster) joinTeacherAtFirstCore() *person {
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, secondCore)
	return teacher
}

func (c *cluster) setSpareRelayBlocked(isBlocked bool, viewers []*person) {
	for _, viewer := range viewers {
		c.setPartition(isBlocked, viewer.process, spareRelay)
	}
}

func checkAllHavePlayed(viewers []*person) {
	for _, viewer := range viewers {
		viewer.failIf(len(viewer.played) == 0, "hears no teacher at node", viewer.getNode())
	}
}

func TestEveryWaitingViewerFindsATeacherAtARestartedCutOffCore(t *testing.T) {
	c, viewers := startPartitionedWaitingClass(t)
	c.crashNodes(2*time.Second, firstCore)
	c.joinTeacherAtFirstCore()
	c.RunFor(3 * time.Second)
	checkAllHavePlayed(viewers)
}

func TestEveryWaitingViewerFindsATeacherWhoseRelayBecomesReachableLater(t *testing.T) {
	c, viewers := startPartitionedWaitingClass(t)
	c.setSpareRelayBlocked(true, viewers)
	c.joinTeacherAtFirstCore()
	c.RunFor(31 * time.Second)
	c.setSpareRelayBlocked(false, viewers)
	c.RunFor(3 * time.Second)
	checkAllHavePlayed(viewers)
}

func TestOnlyViewerWhoReachesTheTeachersSideHearsWithinTwoSeconds(t *testing.T) {
	c, viewers := startPartitionedWaitingClass(t)
	c.setSpareRelayBlocked(true, viewers[1:])
	teacher := c.joinTeacherAtFirstCore()
	c.RunFor(2 * time.Second)
	viewers[0].checkHears(teacher)
}
