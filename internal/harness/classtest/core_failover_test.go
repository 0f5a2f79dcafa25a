package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

func (p *person) setLink(params netem.Params) {
	p.link.SetProfile(p.cluster.GetTime(), netem.Profile{Up: params, Down: params})
}

func TestLossySpeakerLeavesAFailedCoreWithin400Milliseconds(t *testing.T) {
	for name, failCore := range map[string]func(c *cluster){
		"death": func(c *cluster) { c.processes[firstCore].Kill() },
		"inbound partition": func(c *cluster) {
			c.processes[firstCore].SetClientLoss(0, 1)
			for _, id := range []link.NodeID{floorNode, secondCore, firstRelay, secondRelay} {
				c.SetBlocked(c.processes[id], c.processes[firstCore], true)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			speaker, _ := startSpeaker(c, teacher)
			speaker.setLink(netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.2})
			c.RunFor(5 * time.Second)
			failCore(c)
			c.waitUntil("the speaker has moved", 400*time.Millisecond, func() bool { return speaker.getNode() == secondCore })
		})
	}
}

func TestMuteTakesEffectWhenTwoOfThreeCoresFail(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	speaker, id := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	teacher.setLink(netem.Params{Delay: 80 * time.Millisecond})
	c.RunFor(3 * time.Second)
	for _, node := range []link.NodeID{floorNode, firstCore, secondCore} {
		c.processes[node].Pause()
	}
	teacher.setMuted(speaker, true)
	c.waitUntil("the speaker knows the mute", 500*time.Millisecond, func() bool { return speaker.muted[id.Slot] })
	c.RunFor(time.Second)
	viewer.checkHears(teacher)
	viewer.checkNoTeacherAudioLost()
}

func TestMuteFromTheTimeWithoutAnyCoreHoldsAfterTheirRestart(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.processes[firstCore].Kill()
	c.processes[secondCore].Kill()
	teacher.setMuted(speaker, true)
	mutedAt := viewer.played[len(viewer.played)-1].Capture.Add(time.Second)
	c.RunFor(3 * time.Second)
	c.starters[firstCore]()
	// The speaker reconnects first.
	teacher.cutLink(2 * time.Second)
	c.RunFor(3 * time.Second)
	if slices.ContainsFunc(viewer.played, func(frame wire.Frame) bool { return frame.Stream.Slot == id.Slot && frame.Capture > mutedAt }) {
		t.Error("the viewer heard the muted speaker")
	}
	viewer.checkHears(teacher)
}

func TestClassResumesWithinASecondOfTheRestartOfAnyCore(t *testing.T) {
	for _, node := range []link.NodeID{firstCore, secondCore, thirdCore} {
		for _, downtime := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 12 * time.Second} {
			t.Run(fmt.Sprint(node, "/", downtime), func(t *testing.T) {
				c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
				viewer := c.joinStudents(1, cleanLink)[0]
				c.RunFor(2 * time.Second)
				for _, id := range c.route.Cores {
					c.processes[id].Kill()
				}
				c.RunFor(downtime)
				playedCount := len(viewer.played)
				c.starters[node]()
				c.waitUntil("the viewer plays again", time.Second, func() bool { return len(viewer.played) > playedCount })
				c.RunFor(2 * time.Second)
				checkLesson(teacher, viewer)
			})
		}
	}
}

func TestPromotionIsRefusedWithoutQuorumAlthoughTheCoreDies(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.processes[floorNode].Pause()
	c.RunFor(2 * time.Second)
	c.processes[firstCore].Kill()
	sequence := teacher.submitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
	if c.RunFor(500 * time.Millisecond); teacher.answers[sequence].Refusal != class.RefusalNoQuorum {
		t.Errorf("answer = %+v", teacher.answers[sequence])
	}
	c.processes[floorNode].Resume()
	if c.RunFor(2 * time.Second); student.invitationCount > 0 {
		t.Error("the refused invitation took effect")
	}
	teacher.promoteStudent(student)
}

func TestTeacherRepeatsNoRequestsToACoreThatItHasLeft(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	measureUplinkSize := func() uint64 {
		size := teacher.link.Up.GetStats().SentBytes
		c.RunFor(2 * time.Second)
		return teacher.link.Up.GetStats().SentBytes - size
	}
	sizeBefore := measureUplinkSize()
	c.processes[firstCore].Kill()
	for strokeID := range uint64(300) {
		teacher.submitRequest(makeDraw(strokeID+1, 0, 20))
	}
	c.RunFor(2 * time.Second)
	if size := measureUplinkSize(); size > 2*sizeBefore {
		t.Errorf("the teacher sent %d bytes in 2 s after the failover, and %d before it", size, sizeBefore)
	}
}

func TestTeacherDoesNotRedialADrainingCore(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	c.RunFor(time.Second)
	dialCount := teacher.network.dialCount
	c.cores[0].StartDrain(0)
	if c.RunFor(5 * time.Second); teacher.network.dialCount != dialCount || teacher.getNode() != secondCore {
		t.Errorf("the teacher dialed %d times and is on node %d", teacher.network.dialCount-dialCount, teacher.getNode())
	}
}

func TestSpeakerPassesAPartitionBetweenTwoCoresByWayOfTheThird(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinAt("aziz", secondRelay)
	c.RunFor(2 * time.Second)
	// The viewer's relay reaches only the second core, which reaches neither the teacher's core nor floor control.
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, c.processes[secondRelay], firstCore, thirdCore)
	c.RunFor(2 * time.Second)
	viewer.checkHears(teacher, speaker)
}

func TestSpeakerReleasedWhileOfflineReturnsToTheAudience(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	c.Schedule(c.GetTime()+time.Second, func() {
		teacher.submitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	})
	speaker.cutLink(12 * time.Second)
	c.RunFor(3 * time.Second)
	speaker.checkHears(teacher)
	speaker.waitUntilPhase(participant.PhaseAudience)
}
