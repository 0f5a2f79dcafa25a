package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// attestReplacement tells secondCore alone that a core which does not run has replaced firstCore.
func (c *cluster) attestReplacement() {
	attestation := wire.NewCoresAttestation(link.CoreChange{Generation: 1, Cores: link.Cores{thirdCore, secondCore}})
	raw := connectRaw(c.addClient(link.RoleNode, "", cleanLink), secondCore)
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
			c.attestReplacement()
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
