package classtest

import (
	"fmt"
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

// checkDecisionBehindAPartition closes the session that decides isMuted while the partition lasts. If isReloaded, another follows.
func checkDecisionBehindAPartition(t *testing.T, isMuted, isReloaded bool) error {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(true, speaker)
	replaceSession := func(unreachable ...link.NodeID) {
		teacher.host.Call(teacher.Close)
		teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
		c.setPartition(true, teacher.process, unreachable...)
		c.RunFor(5 * time.Second)
	}
	replaceSession(firstCore)
	if isMuted {
		teacher.setMuted(speaker, false)
		c.RunFor(time.Second)
	}
	replaceSession(secondCore, firstRelay, secondRelay)
	teacher.setMuted(speaker, isMuted)
	c.RunFor(time.Second)
	slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
	teacher.failIf(teacher.muted[slot] != isMuted, "the decision is not confirmed", teacher.muted)
	if isReloaded {
		replaceSession(secondCore, firstRelay, secondRelay)
	} else {
		teacher.host.Call(teacher.Close)
	}
	c.setFirstCoreCutOff(false, speaker)
	if c.RunFor(8 * time.Second); viewer.muted[slot] != isMuted {
		return fmt.Errorf("the viewer has isMuted = %t, expected %t", viewer.muted[slot], isMuted)
	}
	return nil
}

func TestMuteBehindAPartitionOutlivesItsSession(t *testing.T) {
	for name, isReloaded := range map[string]bool{"reload": true, "close": false} {
		t.Run(name, func(t *testing.T) {
			if err := checkDecisionBehindAPartition(t, true, isReloaded); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestUnmuteBehindAPartitionOutlivesItsSession(t *testing.T) {
	if err := checkDecisionBehindAPartition(t, false, true); err != nil {
		t.Error(err)
	}
}

func TestReloadedSessionRepeatsNoUnmuteOfAReplacedOne(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.setFirstCoreCutOff(true, speaker)
	c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.RunFor(5 * time.Second)
	second.setMuted(speaker, true)
	c.RunFor(time.Second)
	first.setMuted(speaker, false)
	c.RunFor(time.Second)
	second.host.Call(second.Close)
	second = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, secondCore, firstRelay, secondRelay)
	c.RunFor(time.Second)
	c.setPartition(false, second.process, secondCore, firstRelay, secondRelay)
	c.RunFor(5 * time.Second)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(5 * time.Second)
	viewer.checkMuted(speaker)
}

func TestReplacedSessionCannotLiftAMuteThatASpeakerCarriesToItsCore(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(true, speaker)
	c.setPartition(true, first.process, secondCore, firstRelay, secondRelay)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.RunFor(5 * time.Second)
	second.setMuted(speaker, true)
	c.RunFor(time.Second)
	first.setMuted(speaker, false)
	c.RunFor(time.Second)
	c.setPartition(false, speaker.process, firstCore)
	c.RunFor(12 * time.Second)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(5 * time.Second)
	viewer.checkMuted(speaker)
	second.checkMuted(speaker)
}

func TestSessionWithoutAnEpochLiftsAMuteFromBeforeItsJoin(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setPartition(true, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
	teacher = teacher.reloadPage()
	c.setPartition(true, teacher.process, firstCore)
	c.RunFor(5 * time.Second)
	teacher.host.Call(teacher.Close)
	last := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, last.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	last.setMuted(speaker, false)
	c.RunFor(time.Second)
	slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
	last.failIf(last.muted[slot], "the unmute is not confirmed", last.muted)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(5 * time.Second)
	viewer.checkHears(speaker)
}

func TestUnmuteBehindAPartitionOutlastsItsTeacher(t *testing.T) {
	if err := checkDecisionBehindAPartition(t, false, false); err != nil {
		t.Error(err)
	}
}

func TestSessionWithoutAnEpochCannotLiftAMuteOfItsSuccessor(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(true, speaker)
	teacher.host.Call(teacher.Close)
	replaced := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, replaced.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	successor := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, successor.process, firstCore)
	c.RunFor(5 * time.Second)
	replaced.setMuted(speaker, false)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(8 * time.Second)
	viewer.checkMuted(speaker)
}

func TestUnmuteBehindAPartitionOutlastsAJoinOutsideIt(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	c.setFirstCoreCutOff(true, speaker)
	c.setPartition(true, teacher.process, secondCore, firstRelay, secondRelay)
	c.RunFor(3 * time.Second)
	teacher.setMuted(speaker, false)
	c.RunFor(time.Second)
	slot, _ := viewer.state.Stage.FindUser(speaker.identity.User)
	teacher.failIf(teacher.muted[slot], "the unmute is not confirmed", teacher.muted)
	teacher.host.Call(teacher.Close)
	c.setPartition(true, c.join(link.RoleTeacher, "teacher", cleanLink).process, firstCore)
	c.RunFor(5 * time.Second)
	c.setFirstCoreCutOff(false, speaker)
	c.RunFor(8 * time.Second)
	if err := checkZero(max(39-viewer.countHeard(time.Second, speaker)[0], 0), "audio frames are missing"); err != nil {
		t.Error(err)
	}
}
