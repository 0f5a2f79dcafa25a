package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// spareRelay is the last candidate of each viewer of startWaitingRoom.
const spareRelay = thirdCore + 1

// startWaitingRoom replaces firstCore, and returns viewers whose tickets name only the new cores. Later tickets name the old ones.
func (c *cluster) startWaitingRoom(viewerCount int) (viewers []*person) {
	c.route.Cores = link.Cores{thirdCore, secondCore}
	c.attestChange(secondCore, link.CoreChange{Generation: 1, Cores: c.route.Cores, ReplacedCores: link.Cores{firstCore}})
	config := participant.Config{Relays: []link.NodeID{firstRelay, secondRelay, spareRelay}}
	for index := range viewerCount {
		viewers = append(viewers, c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("viewer-", index)), cleanLink, config))
	}
	c.route.Cores = link.Cores{firstCore, secondCore}
	return viewers
}

func TestEveryViewerWithANewTicketFindsATeacherAtAReplacedCore(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(spareRelay)
	setCutOff := func(isCutOff bool) {
		for _, node := range []link.NodeID{firstCore, spareRelay} {
			c.setPartition(isCutOff, c.processes[node], floorNode, secondCore, thirdCore, firstRelay, secondRelay)
		}
	}
	setCutOff(true)
	viewers := c.startWaitingRoom(40)
	c.RunFor(10 * time.Second)
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	c.setPartition(true, teacher.process, secondCore, thirdCore)
	c.RunFor(8 * time.Second)
	for _, viewer := range viewers {
		viewer.failIf(len(viewer.played) == 0, "hears no teacher at node", viewer.getNode())
	}
	setCutOff(false)
	c.setPartition(false, teacher.process, secondCore, thirdCore)
	c.RunFor(5 * time.Second)
	viewers[0].checkHears(teacher)
	viewers[0].checkShowsVideo(teacher)
}

func TestNoViewerDialsAfterTheReplacementOfADeadCore(t *testing.T) {
	const viewerCount = 130
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.addRelay(spareRelay)
	c.processes[firstCore].Kill()
	c.startWaitingRoom(viewerCount)
	openedCount, connectionCount := 0, 0
	for range 1500 {
		c.RunFor(10 * time.Millisecond)
		current := c.countPeople(spareRelay)
		openedCount, connectionCount = openedCount+max(current-connectionCount, 0), current
	}
	if openedCount != 0 {
		t.Errorf("the spare relay got %d connections, expected 0", openedCount)
	}
	connectionCount += c.countPeople(firstRelay, secondRelay)
	if connectionCount != 2*viewerCount {
		t.Errorf("the relays keep %d connections, expected %d", connectionCount, 2*viewerCount)
	}
}

func TestTeacherAtCutOffCoresPassesOnTheEventsOfTheThird(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(5 * time.Second)
	for _, node := range []link.NodeID{floorNode, thirdCore} {
		c.setPartition(true, c.processes[node], firstCore, secondCore, firstRelay, secondRelay)
	}
	c.RunFor(5 * time.Second)
	for stroke := range uint64(3) {
		answer := teacher.commitRequest(makeDraw(stroke+1, 0, 4))
		c.waitUntil("the viewer has the stroke", 2*time.Second, func() bool { return viewer.state.Index >= answer.Index })
	}
	viewer.checkShowsVideo(teacher)
}

func TestTeacherReloadsWhileTheRelaysReachNoSuccessorOfALiveCore(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore}
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.setPartition(true, c.processes[firstCore], floorNode)
	c.setPartition(true, c.processes[thirdCore], firstCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	c.route.Cores = link.Cores{thirdCore}
	for _, node := range []link.NodeID{firstRelay, thirdCore} {
		c.attestChange(node, link.CoreChange{Generation: 1, Cores: c.route.Cores, ReplacedCores: link.Cores{firstCore}})
	}
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	teacher = teacher.reloadPage()
	c.RunFor(8 * time.Second)
	if err := checkZero(max(39-viewer.countHeard(time.Second, teacher)[0], 0), "audio frames are missing"); err != nil {
		t.Error(err)
	}
}
