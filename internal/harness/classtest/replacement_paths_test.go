package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestClassGoesOnWhenAllItsCoresAreReplacedAlive(t *testing.T) {
	for _, reachesSuccessor := range []bool{true, false} {
		t.Run(fmt.Sprint("the teacher reaches the successor: ", reachesSuccessor), func(t *testing.T) {
			c := startCluster(t, clusterOptions{hasThirdCore: true})
			c.route.Cores = link.Cores{firstCore}
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			viewer := c.joinStudents(1, cleanLink)[0]
			c.RunFor(2 * time.Second)
			c.setPartition(true, c.processes[firstCore], floorNode, thirdCore)
			c.setPartition(!reachesSuccessor, teacher.process, thirdCore)
			c.RunFor(3 * time.Second)
			c.attestReplacement(firstRelay, link.Cores{thirdCore})
			c.RunFor(8 * time.Second)
			viewer.checkHears(teacher)
			teacher.failIf((teacher.getNode() == thirdCore) != reachesSuccessor, "is at the wrong core", teacher.getNode())
			teacher.cutLink(2 * time.Second)
			c.RunFor(3 * time.Second)
			viewer.checkHears(teacher)
		})
	}
}

func TestTeacherOnBothSidesOfAPartitionGoesOnFeedingAReplacedCore(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore, secondCore}
	teacher, viewer := c.join(link.RoleTeacher, "teacher", cleanLink), c.joinAt("local", firstRelay)
	c.joinAt("remote", secondRelay)
	c.RunFor(3 * time.Second)
	c.cutOffNodes(true, firstCore, firstRelay)
	c.setPartition(true, c.processes[thirdCore], firstCore, firstRelay)
	c.RunFor(3 * time.Second)
	c.attestReplacement(secondCore, link.Cores{thirdCore, secondCore})
	c.RunFor(8 * time.Second)
	viewer.checkHears(teacher)
}

func TestViewerFindsATeacherWhoJoinsAtACoreThatWasReplacedEarlier(t *testing.T) {
	const thirdRelay = thirdCore + 1
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(thirdRelay)
	c.route.Cores = link.Cores{firstCore, secondCore}
	for _, node := range []link.NodeID{firstCore, firstRelay} {
		c.setPartition(true, c.processes[node], floorNode, secondCore, thirdCore, secondRelay, thirdRelay)
	}
	c.attestReplacement(secondCore, link.Cores{thirdCore, secondCore})
	config := participant.Config{Relays: []link.NodeID{secondRelay, thirdRelay, firstRelay}}
	viewer := c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, config)
	c.RunFor(10 * time.Second)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, teacher.process, secondCore, thirdCore, secondRelay)
	teacher.waitUntilPlaying()
	c.RunFor(5 * time.Second)
	if err := checkZero(max(39-viewer.countHeard(time.Second, teacher)[0], 0), "audio frames are missing"); err != nil {
		t.Error(err)
	}
}

func TestVideoGoesOnWhileTheRelaysReachNoSuccessorOfALiveCore(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore, thirdCore + 1}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[firstCore], floorNode)
	for _, node := range []link.NodeID{firstCore, firstRelay, secondRelay} {
		c.setPartition(true, c.processes[node], secondCore, thirdCore)
	}
	c.RunFor(3 * time.Second)
	viewer.checkShowsVideo(teacher)
	c.attestReplacement(firstRelay, link.Cores{secondCore, thirdCore})
	c.RunFor(8 * time.Second)
	shownCount := len(viewer.shown)
	viewer.checkHears(teacher)
	if err := checkZero(max(shownCount+10-len(viewer.shown), 0), "video frames are missing"); err != nil {
		t.Error(err)
	}
}

func TestSpeakerGoesOnWhileTheTeacherReachesNoSuccessorOfALiveCore(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	speaker, _ := startSpeaker(c, teacher)
	c.setPartition(true, c.processes[firstCore], floorNode, thirdCore)
	c.setPartition(true, teacher.process, thirdCore)
	c.RunFor(3 * time.Second)
	viewer.checkHears(teacher, speaker)
	c.attestReplacement(firstRelay, link.Cores{thirdCore})
	c.RunFor(8 * time.Second)
	viewer.checkHears(teacher)
	if err := checkZero(max(39-viewer.countHeard(time.Second, speaker)[0], 0), "audio frames are missing"); err != nil {
		t.Error(err)
	}
}
