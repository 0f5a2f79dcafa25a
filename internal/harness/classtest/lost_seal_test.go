package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestFirstTeacherIsSeenAfterTheCoresHaveLostTheSeal(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	visitor := c.join(link.RoleStudent, "visitor", cleanLink)
	c.RunFor(8 * time.Second)
	holder := link.NodeID(visitor.state.Epoch.Holder)
	visitor.process.Kill()
	c.waitUntil("the cores have dropped the class", 3*time.Minute, func() bool {
		return c.cores[0].GetStats().ClassCount+c.cores[1].GetStats().ClassCount == 0
	})
	c.restartNodes(firstCore + secondCore - holder)
	c.processes[holder].Kill()
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(12 * time.Second)
	c.processes[floorNode].Kill()
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(8 * time.Second)
	viewer.checkHears(teacher)
	viewer.checkShowsVideo(teacher)
}

func TestFirstTeacherIsSeenAtACoreThatIsCutOffAroundItsSeal(t *testing.T) {
	for _, delay := range []time.Duration{0, 1500 * time.Millisecond, 4 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCluster(t, clusterOptions{})
			c.addRelay(spareRelay)
			config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, spareRelay}}
			viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
			c.waitUntil("the first epoch opens", 4*time.Second, func() bool { return viewer.state.Epoch.Index != 0 })
			c.RunFor(delay)
			holder := link.NodeID(viewer.state.Epoch.Holder)
			otherCore := firstCore + secondCore - holder
			for _, node := range []link.NodeID{holder, spareRelay} {
				c.setPartition(true, c.processes[node], floorNode, otherCore, firstRelay, secondRelay)
			}
			c.RunFor(12 * time.Second)
			teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
			c.setPartition(true, teacher.process, otherCore)
			c.RunFor(8 * time.Second)
			viewer.checkShowsVideo(teacher)
		})
	}
}

// joinFirstTeacherBehindPartition joins the teacher at a core whose seal has reached no node outside its partition.
func joinFirstTeacherBehindPartition(t *testing.T) (teacher, viewer *person, endPartition func()) {
	c := startCluster(t, clusterOptions{})
	c.addRelay(spareRelay)
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, spareRelay}}
	viewer = c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
	c.waitUntil("the first epoch opens", 4*time.Second, func() bool { return viewer.state.Epoch.Index != 0 })
	holder := link.NodeID(viewer.state.Epoch.Holder)
	otherCore := firstCore + secondCore - holder
	for _, node := range []link.NodeID{holder, spareRelay} {
		c.setPartition(true, c.processes[node], floorNode, otherCore, firstRelay, secondRelay)
	}
	c.setPartition(true, viewer.process, spareRelay)
	c.RunFor(12 * time.Second)
	c.setPartition(false, viewer.process, spareRelay)
	teacher = c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, otherCore)
	c.RunFor(12 * time.Second)
	viewer.checkHears(teacher)
	return teacher, viewer, func() {
		for _, node := range []link.NodeID{holder, spareRelay} {
			c.setPartition(false, c.processes[node], floorNode, otherCore, firstRelay, secondRelay)
		}
		c.setPartition(false, teacher.process, otherCore)
	}
}

func TestFirstTeachersVideoWaitsForTheEndOfAPartitionThatHidesTheSeal(t *testing.T) {
	teacher, viewer, endPartition := joinFirstTeacherBehindPartition(t)
	viewer.failIf(len(viewer.shown) > 0, "showed video of a replaced epoch", len(viewer.shown))
	endPartition()
	viewer.cluster.RunFor(5 * time.Second)
	viewer.checkShowsVideo(teacher)
}

func TestFirstTeacherIsSeenAtACoreWhoseSealReachedNobody(t *testing.T) {
	teacher, viewer, _ := joinFirstTeacherBehindPartition(t)
	knownbug.ExpectFailure(t, "K136", viewer.findMissingVideo(teacher))
}

func TestFirstTeacherIsSeenIfTheQuorumFailsSoonAfterAnUnsealedCore(t *testing.T) {
	teacher, viewer := crashCoreBeforeIdleSeal(t, 3*time.Second)
	knownbug.ExpectFailure(t, "K136", viewer.findMissingVideo(teacher))
}

func TestFirstTeacherIsSeenAfterTheFirstEpochsCoreCrashesBeforeItsSeal(t *testing.T) {
	for _, quorumDuration := range []time.Duration{8 * time.Second, 40 * time.Second} {
		t.Run(quorumDuration.String(), func(t *testing.T) {
			_, viewer := crashCoreBeforeIdleSeal(t, quorumDuration)
			viewer.failIf(len(viewer.shown) < 10, "showed under 10 video frames", len(viewer.shown))
		})
	}
}

func TestFirstTeachersVideoWaitsForAQuorumThatFailedSoonAfterAnUnsealedCore(t *testing.T) {
	teacher, viewer := crashCoreBeforeIdleSeal(t, 3*time.Second)
	viewer.checkVideoStartsWithTheQuorum(teacher)
}

// crashCoreBeforeIdleSeal kills the first epoch's core before its seal, and floor control after quorumDuration.
func crashCoreBeforeIdleSeal(t *testing.T, quorumDuration time.Duration) (teacher, viewer *person) {
	c := startCluster(t, clusterOptions{})
	viewer = c.join(link.RoleStudent, "viewer", cleanLink)
	c.waitUntil("the first epoch opens", 4*time.Second, func() bool { return viewer.state.Epoch.Index != 0 })
	firstEpoch := viewer.state.Epoch
	c.processes[link.NodeID(firstEpoch.Holder)].Kill()
	c.RunFor(quorumDuration)
	viewer.failIf(viewer.state.Index > firstEpoch.Index+1, "got more than one further epoch", viewer.state.Index)
	c.processes[floorNode].Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	return teacher, viewer
}
