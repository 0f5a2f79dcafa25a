package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// checkMuted fails unless p reports speaker as muted, and plays none of its audio for a second.
func (p *person) checkMuted(speaker *person) {
	p.cluster.t.Helper()
	slot, _ := p.state.Stage.FindUser(speaker.identity.User)
	count := p.countHeard(time.Second, speaker)[0]
	p.failIf(count > 0, "played frames of a muted speaker", count)
	p.failIf(!p.muted[slot] || p.readStatus().PendingMutes != class.Mutes{}, "the mute is not confirmed", p.muted)
}

func TestMuteIsPendingUntilACoreEnforcesIt(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	slot, _ := teacher.state.Stage.FindUser(speaker.identity.User)
	teacher.setLink(netem.Params{Outage: true})
	teacher.setMuted(speaker, true)
	c.RunFor(3 * time.Second)
	viewer.checkHears(speaker)
	pending := teacher.readStatus().PendingMutes[slot]
	teacher.failIf(teacher.muted[slot] || !pending.IsMuted, "the mute is not reported as pending", pending)

	teacher = teacher.reloadPage()
	teacher.host.Call(func(timeline.Instant) { teacher.ResumeMute(slot, pending) })
	c.RunFor(3 * time.Second)
	teacher.checkMuted(speaker)
	viewer.checkMuted(speaker)

	teacher.setMuted(speaker, false)
	c.RunFor(time.Second)
	teacher = teacher.reloadPage()
	teacher.host.Call(func(timeline.Instant) { teacher.ResumeMute(slot, pending) })
	c.RunFor(3 * time.Second)
	viewer.checkHears(speaker)
}

func TestMuteFromASuspendedSessionTakesEffect(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	c.processes[floorNode].Kill()
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	for _, p := range []*person{viewer, first, second} {
		p.checkMuted(speaker)
	}
}

func TestMuteThatIsInNoLogSurvivesInAnyNodeOrClient(t *testing.T) {
	for name, nodes := range map[string][]link.NodeID{
		"relays":   {firstCore, secondCore},
		"a viewer": {firstCore, secondCore, firstRelay, secondRelay},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
			teacher.setMuted(speaker, true)
			c.RunFor(time.Second)
			teacher.host.Call(teacher.Close)
			speaker.process.Kill()
			if name == "relays" {
				viewer.process.Kill()
			}
			c.restartNodes(nodes...)
			c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
			s := &muteScene{c, teacher, speaker, viewer}
			s.reloadTeacher()
			s.reloadSpeaker()
			c.RunFor(4 * time.Second)
			s.teacher.checkMuted(s.speaker)
			c.joinStudents(1, cleanLink)[0].checkMuted(s.speaker)
		})
	}
}

func TestReplacedSessionCannotUnmute(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	first.setLink(netem.Params{Outage: true})
	first.setMuted(speaker, false)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(10 * time.Second)
	first.setLink(cleanLink)
	c.RunFor(3 * time.Second)
	second.checkMuted(speaker)
	viewer.checkMuted(speaker)
}

func TestReplacedSessionCannotUnmuteThroughACutOffCore(t *testing.T) {
	c, first, speaker, viewer := startSettledClass(t, clusterOptions{})
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	setCutOff := func(isBlocked bool) {
		c.setPartition(isBlocked, c.processes[firstCore], floorNode, secondCore, firstRelay, secondRelay)
		c.setPartition(isBlocked, first.process, secondCore, firstRelay, secondRelay)
		c.setPartition(isBlocked, speaker.process, firstCore)
	}
	setCutOff(true)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, firstCore)
	c.RunFor(5 * time.Second)
	second.commitRequest(makeDraw(1, 0, 4))
	second.setMuted(speaker, true)
	c.RunFor(time.Second)
	first.setMuted(speaker, false)
	viewer.checkMuted(speaker)
	setCutOff(false)
	c.RunFor(5 * time.Second)
	viewer.checkHears(second)
	viewer.checkMuted(speaker)
}

func TestSessionNumbersDoNotDecideWhoseMuteApplies(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.sessionCount = 200
	first := c.join(link.RoleTeacher, "teacher", cleanLink)
	first.waitUntilPlaying()
	speaker, _ := startSpeaker(c, first)
	viewer := c.joinStudents(1, cleanLink)[0]
	first.setMuted(speaker, true)
	c.RunFor(time.Second)
	first.setLink(netem.Params{Outage: true})
	first.setMuted(speaker, false)
	// Each later join uses a gateway whose clock is further behind.
	c.sessionCount = 100
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(10 * time.Second)
	first.setLink(cleanLink)
	c.RunFor(3 * time.Second)
	viewer.checkMuted(speaker)

	second.setMuted(speaker, false)
	c.RunFor(time.Second)
	c.processes[floorNode].Kill()
	second.host.Call(second.Close)
	c.sessionCount = 0
	third := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(4 * time.Second)
	viewer.checkHears(speaker)
	third.setMuted(speaker, true)
	c.RunFor(time.Second)
	viewer.checkMuted(speaker)
}
