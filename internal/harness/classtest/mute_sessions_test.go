package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// setFirstCoreCutOff separates firstCore from every other node and from speaker.
func (c *cluster) setFirstCoreCutOff(isCutOff bool, speaker *person) {
	c.setPartition(isCutOff, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
	c.setPartition(isCutOff, speaker.process, firstCore)
}

func TestReplacedSessionCannotLiftAMuteThatItsSuccessorInherited(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(true, speaker)
	c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.RunFor(5 * time.Second)
	first.setMuted(speaker, false)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(5 * time.Second)
	viewer.checkMuted(speaker)
	second.checkMuted(speaker)
	second.setMuted(speaker, false)
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
}

func TestMuteBehindAPartitionOverridesAnEarlierSessionsUnmute(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.setFirstCoreCutOff(true, speaker)
	teacher = teacher.reloadPage()
	c.setPartition(true, teacher.process, firstCore)
	c.RunFor(5 * time.Second)
	teacher.setMuted(speaker, false)
	c.RunFor(time.Second)
	teacher.host.Call(teacher.Close)
	last := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, last.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	last.setMuted(speaker, true)
	c.RunFor(time.Second)
	last.checkMuted(speaker)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(5 * time.Second)
	viewer.checkMuted(speaker)
	last.checkMuted(speaker)
}
