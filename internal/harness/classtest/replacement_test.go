package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/fanout"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

// attestReplacement tells only node that the class has these cores.
func (c *cluster) attestReplacement(node link.NodeID, cores link.Cores) {
	c.attestChange(node, link.CoreChange{Generation: 1, Cores: cores})
}

func (c *cluster) attestChange(node link.NodeID, change link.CoreChange) {
	change.Signature = fanout.Signer{Route: c.route, CoreKeys: coreKeys}.SignCoreChange(change)
	attestation := wire.NewCoresAttestation(change)
	raw := connectRaw(c.addClient(link.RoleNode, "", cleanLink), node)
	raw.sendChunks(wire.AppendAttestation(nil, &attestation))
	c.RunFor(time.Second)
	raw.process.Kill()
}

func TestReplacedCoreServesItsSideOfAPartitionUntilThatEnds(t *testing.T) {
	for name, interruptClass := range map[string]func(*muteScene){
		"teacher offline": func(s *muteScene) { s.teacher.cutLink(8 * time.Second) },
		"teacher reloads": (*muteScene).reloadTeacher,
		"core restarts":   func(s *muteScene) { s.restartNodes(firstCore) },
		"relay restarts":  func(s *muteScene) { s.restartNodes(firstRelay) },
		"relay loses the core": func(s *muteScene) {
			s.setPartition(true, s.processes[firstRelay], firstCore)
			s.RunFor(time.Second)
			s.setPartition(false, s.processes[firstRelay], firstCore)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			s := &muteScene{cluster: c, teacher: teacher, viewer: c.joinAt("local", firstRelay)}
			// This student reaches both sides, and so carries the change.
			c.joinStudents(1, cleanLink)[0].allowsEarlyStamps, s.viewer.allowsEarlyStamps = true, true
			c.RunFor(6 * time.Second)
			c.cutOffNodes(true, firstCore, firstRelay)
			c.setPartition(true, teacher.process, secondCore, secondRelay)
			c.RunFor(3 * time.Second)
			c.attestReplacement(secondCore, link.Cores{thirdCore, secondCore})
			interruptClass(s)
			c.setPartition(true, s.teacher.process, secondCore, secondRelay)
			c.RunFor(5 * time.Second)
			s.viewer.checkHears(s.teacher)

			c.cutOffNodes(false, firstCore, firstRelay)
			c.setPartition(false, s.teacher.process, secondCore, secondRelay)
			c.RunFor(5 * time.Second)
			s.viewer.checkHears(s.teacher)
			s.viewer.checkShowsVideo(s.teacher)
			s.teacher.failIf(s.teacher.getNode() != secondCore, "stays at the replaced core", s.teacher.getNode())
		})
	}
}

func TestReplacedCoreGivesItsTeacherTheNewCores(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.route.Cores = link.Cores{firstCore}
	teacher := c.joinWithConfig(link.RoleTeacher, "teacher", cleanLink, participant.Config{})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(2 * time.Second)
	c.attestReplacement(firstCore, link.Cores{thirdCore})
	c.RunFor(3 * time.Second)
	teacher.failIf(teacher.getNode() != thirdCore, "is not at the new core", teacher.getNode())
	viewer.checkHears(teacher)
	viewer.checkNoTeacherAudioLost()
}
