package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestEveryViewerFindsATeacherWhoRejoinsAtAReplacedCore(t *testing.T) {
	if err := checkRejoinAtReplacedCore(t, false); err != nil {
		t.Error(err)
	}
}

func TestRelayFindsAReplacedCoreAfterThePartitionHasMoved(t *testing.T) {
	if err := checkRejoinAtReplacedCore(t, true); err != nil {
		t.Error(err)
	}
}

// checkRejoinAtReplacedCore cuts off spareRelay with firstCore: after that core's replacement if hadQuorum, and otherwise before it.
func checkRejoinAtReplacedCore(t *testing.T, hadQuorum bool) error {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(spareRelay)
	outside := []link.NodeID{floorNode, secondCore, thirdCore, firstRelay, secondRelay}
	c.setPartition(true, c.processes[firstCore], outside...)
	setRelayCutOff := func(isCutOff bool) {
		c.setPartition(isCutOff, c.processes[spareRelay], outside...)
		c.setPartition(!isCutOff, c.processes[spareRelay], firstCore)
	}
	setRelayCutOff(!hadQuorum)
	viewers := c.startWaitingRoom(20)
	c.RunFor(6 * time.Second)
	c.route.Cores = link.Cores{thirdCore, secondCore}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(2 * time.Second)
	viewers[0].checkHears(teacher)
	setRelayCutOff(true)
	teacher.host.Call(teacher.Close)
	c.RunFor(8 * time.Second)

	c.route.Cores = link.Cores{firstCore, secondCore}
	teacher = c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, secondCore, thirdCore)
	playedCounts := make([]int, len(viewers))
	for index, viewer := range viewers {
		playedCounts[index] = len(viewer.played)
	}
	c.RunFor(8 * time.Second)
	silentCount := 0
	for index, viewer := range viewers {
		if len(viewer.played) == playedCounts[index] {
			silentCount++
		}
	}
	return checkZero(silentCount, "viewers hear no teacher")
}

func TestNoViewerDialsInAnAbsenceOfTheTeacher(t *testing.T) {
	const viewerCount = 40
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(spareRelay)
	c.processes[firstCore].Kill()
	viewers := c.startWaitingRoom(viewerCount)
	c.route.Cores = link.Cores{thirdCore, secondCore}
	countConnections := func() int { return c.countPeople(firstRelay, secondRelay, spareRelay) }
	countDials := func(duration time.Duration) (dialCount int) {
		for range duration / (10 * time.Millisecond) {
			previousCount := countConnections()
			c.RunFor(10 * time.Millisecond)
			dialCount += max(countConnections()-previousCount, 0)
		}
		return dialCount
	}
	c.RunFor(15 * time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.RunFor(2 * time.Second)
	teacher.host.Call(teacher.Close)
	teacher = c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	if dialCount := countDials(4 * time.Second); dialCount != 0 {
		t.Errorf("the teacher's reload caused %d dials, expected 0", dialCount)
	}
	viewers[0].checkHears(teacher)
	teacher.host.Call(teacher.Close)
	if dialCount := countDials(15 * time.Second); dialCount != 0 {
		t.Errorf("the teacher's absence caused %d dials, expected 0", dialCount)
	}
	if err := checkZero(countConnections()-2*viewerCount, "surplus connections stay open"); err != nil {
		t.Error(err)
	}
}

func TestTeacherWhoReachesNoSuccessorOfALiveCoreHearsTheSpeaker(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.joinStudents(1, cleanLink)
	speaker, _ := startSpeaker(c, teacher)
	c.setPartition(true, c.processes[firstCore], floorNode, thirdCore)
	c.setPartition(true, teacher.process, thirdCore)
	c.RunFor(3 * time.Second)
	teacher.checkHears(speaker)
	c.attestReplacement(firstRelay, link.Cores{thirdCore})
	for range 15 {
		teacher.checkHears(speaker)
	}
	teacher.failIf(teacher.state.Epoch.IsHeldByTeacher(), "the successor has opened no epoch", teacher.state.Epoch)
	c.route.Cores = link.Cores{thirdCore}
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	moderator.waitUntilPlaying()
	// Only the relays' watermarks can then stop the speaker for the teacher.
	for _, process := range []*kernel.Process{c.processes[firstCore], speaker.process} {
		c.setPartition(true, process, firstRelay, secondRelay, thirdCore)
	}
	teacher.checkHears(speaker)
	moderator.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	c.RunFor(class.WatermarkLifetime + time.Second/2)
	frameCount := teacher.countHeard(time.Second, speaker)[0]
	teacher.failIf(frameCount > 0, "played a released speaker", frameCount)
}
