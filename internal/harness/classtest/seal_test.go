package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestFirstSessionIsHeardSoonAfterTheSecondFailsWithoutFloorControl(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.processes[floorNode].Kill()
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(4 * time.Second)
	viewer.checkHears(second)
	second.process.Kill()
	c.RunFor(3 * time.Second)
	viewer.checkHears(first, speaker)
	c.RunFor(time.Second)
	viewer.checkShowsVideo(first)
}

func TestReturningTeacherContinuesACoresEpochWithoutFloorControl(t *testing.T) {
	for name, unreachable := range map[string][]link.NodeID{"both cores": nil, "first core": {secondCore}, "second core": {firstCore}} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			teacher.host.Call(teacher.Close)
			c.RunFor(7 * time.Second)
			viewer.checkEpochs("")
			c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
			teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
			c.setPartition(true, teacher.process, unreachable...)
			c.checkMediaResumes(teacher, speaker, viewer)
			c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
			viewer.checkFinalStamp(teacher, teacher.commitRequest(makeDraw(1, 0, 4)))
		})
	}
}

func TestSealOutlivesARestartBetweenTwoSessions(t *testing.T) {
	for name, nodes := range map[string][]link.NodeID{
		"cores": {firstCore, secondCore}, "cores and a relay": {firstCore, secondCore, secondRelay},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			c.processes[floorNode].Kill()
			teacher.host.Call(teacher.Close)
			c.RunFor(100 * time.Millisecond)
			c.restartNodes(nodes...)
			c.checkMediaResumes(c.join(link.RoleTeacher, "teacher", cleanLink), speaker, viewer)
		})
	}
}

func TestClosingSessionRepeatsItsSealThroughABurstOfLoss(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.processes[floorNode].Kill()
	teacher.setLink(netem.Params{Outage: true})
	teacher.host.Call(teacher.BeginClose)
	c.RunFor(300 * time.Millisecond)
	teacher.setLink(cleanLink)
	c.waitUntil("the seal is delivered", 700*time.Millisecond, func() bool { return teacher.IsSealDelivered(0) })
	teacher.process.Kill()
	c.checkMediaResumes(c.join(link.RoleTeacher, "teacher", cleanLink), speaker, viewer)
}

func TestTeacherOfAScheduledClassIsHeardWhileNoNodeHasItsEvents(t *testing.T) {
	for name, hasViewerReloaded := range map[string]bool{"a viewer has the start": false, "the teacher starts again": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay}, IsScheduled: true}
			teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, config)
			viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
			teacher.waitUntilPlaying()
			teacher.commitRequest(class.Request{Kind: class.RequestStart})
			viewer.waitUntilPlaying()
			c.processes[floorNode].Kill()
			if teacher.process.Kill(); hasViewerReloaded {
				viewer.process.Kill()
			}
			c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
			if teacher = c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, config); hasViewerReloaded {
				viewer = c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
				viewer.failIf(viewer.countHeard(6*time.Second, teacher)[0] > 0, "heard a teacher who may be preparing", len(viewer.played))
				teacher.submitRequest(class.Request{Kind: class.RequestStart})
			}
			c.RunFor(6 * time.Second)
			viewer.checkHears(teacher)
		})
	}
}

func TestTeacherReturnsToAnEmptyClassWithoutFloorControl(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.commitRequest(makeDraw(1, 0, 4))
	teacher.host.Call(teacher.Close)
	c.RunFor(90 * time.Second)
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(3 * time.Second)
	c.processes[floorNode].Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(4 * time.Second)
	viewer.checkShowsVideo(teacher)
}
