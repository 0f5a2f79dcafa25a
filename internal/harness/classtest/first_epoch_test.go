package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestFirstTeacherIsHeardBehindAPartitionWhileStudentsWaitOutside(t *testing.T) {
	for name, cutOff := range map[string][]link.NodeID{"a core": {firstCore}, "a core and a relay": {firstCore, secondRelay}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			c.setPartition(true, c.processes[firstCore], floorNode, secondCore)
			if len(cutOff) > 1 {
				c.cutOffNodes(true, cutOff...)
			}
			viewer := c.join(link.RoleStudent, "viewer", cleanLink)
			c.RunFor(4 * time.Second)
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			c.setPartition(true, teacher.process, secondCore)
			c.RunFor(10 * time.Second)
			viewer.checkHears(teacher)
		})
	}
}

func TestFirstTeacherIsSeenAfterARaceWithACoresClaim(t *testing.T) {
	for delay := 1900 * time.Millisecond; delay < 2600*time.Millisecond; delay += 50 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			viewer := c.join(link.RoleStudent, "viewer", cleanLink)
			c.RunFor(delay)
			viewer.failIf(viewer.state.Lifecycle.HasStarted, "the class has started without a teacher", viewer.state.Lifecycle)
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(1500 * time.Millisecond)
			viewer.checkShowsVideo(teacher)
			teacher.commitRequest(makeDraw(1, 0, 4))
		})
	}
}

func TestFirstTeacherIsSeenAfterTheFirstEpochsCoreIsLostForGood(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(5 * time.Second)
	c.processes[link.NodeID(viewer.state.Epoch.Holder)].Kill()
	c.RunFor(10 * time.Second)
	c.processes[floorNode].Kill()
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	if err := checkZero(max(10-len(viewer.shown), 0), "video frames are missing"); err != nil {
		t.Error(err)
	}
}

func TestModeratorActsAfterTheFirstEpochWasSealed(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	students := []*person{c.join(link.RoleStudent, "speaker", cleanLink), c.join(link.RoleStudent, "viewer", cleanLink)}
	c.RunFor(6 * time.Second)
	startedAt := c.GetTime()
	moderator.commitRequest(class.Request{Kind: class.RequestBan, User: "absent"})
	moderator.failIf(c.GetTime()-startedAt > 500*time.Millisecond, "waited too long for the answer", c.GetTime()-startedAt)
	moderator.promoteStudent(students[0])
	c.RunFor(6 * time.Second)
	students[1].checkHears(students[0])
	moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: students[0].identity.User})
	c.RunFor(6 * time.Second)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(1500 * time.Millisecond)
	students[1].checkShowsVideo(teacher)
	teacher.commitRequest(makeDraw(1, 0, 4))
}
