package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// checkRelease fails if p has played a frame of grant from finalStamp on.
func (p *person) checkRelease(grant class.EventIndex, finalStamp timeline.ClassTime) {
	p.cluster.t.Helper()
	for _, frame := range slices.Concat(p.shown, p.played) {
		p.failIf(frame.Stream.Grant == grant && frame.Capture >= finalStamp, "frame after its release", frame.Capture.Sub(finalStamp))
	}
}

// checkShowsVideo fails unless p shows most of the teacher's frames for a second.
func (p *person) checkShowsVideo() {
	p.cluster.t.Helper()
	shownCount := len(p.shown)
	p.cluster.RunFor(time.Second)
	p.failIf(len(p.shown)-shownCount < 20, "too few of 25 video frames in 1 s", len(p.shown)-shownCount)
}

func TestReloadedTeachersVideoWaitsForTheEventsThatTheLastSessionConfirmed(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	teacher.process.Kill()
	c.processes[firstCore].Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(2 * time.Second)
	viewer.checkHears(teacher)
	c.setPartition(false, c.processes[secondCore], floorNode)
	c.RunFor(3 * time.Second)
	viewer.checkShowsVideo()
	viewer.checkFinalStamp(answer.Index, answer.Stamp)
}

func TestTeacherReloadsWithoutFloorControl(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.processes[floorNode].Kill()
	teacher.process.Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(time.Second)
	viewer.checkHears(teacher, speaker)
	viewer.checkShowsVideo()
}

func TestPartitionedCoreForwardsNoSpeakerAfterTheRelease(t *testing.T) {
	// The release comes before and after the end of the lease that the second core shares.
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			c, teacher, viewer := startSplitClass(t)
			speaker, id := startSpeaker(c, teacher)
			speaker.allowsEarlyStamps = true
			c.RunFor(time.Second)
			c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
			c.setPartition(true, speaker.process, firstCore, firstRelay)
			c.RunFor(delay)
			answer := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
			c.RunFor(3 * time.Second)
			viewer.checkHears(teacher)
			viewer.checkRelease(id.Grant, answer.Stamp)
		})
	}
}

func TestSpeakerIsHeardWithoutTheTeacherAndItsCore(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	teacher.process.Kill()
	c.processes[firstCore].Kill()
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
}

func TestCoreRestartedFromItsPeerForwardsNoVideoPastItsEarlierReport(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	// Only the second core gets the event. It stamps it after its timeout, and restarts from the first core's state.
	moderator := c.join(link.RoleModerator, "moderator", cleanLink)
	moderator.waitUntilPlaying()
	student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	student.allowsEarlyStamps, moderator.allowsEarlyStamps = true, true
	c.setPartition(true, c.processes[firstCore], secondCore, floorNode)
	c.setPartition(true, teacher.process, secondCore)
	moderator.submitRequest(class.Request{Kind: class.RequestInvite, User: student.identity.User})
	c.RunFor(3 * time.Second)
	viewer.failIf(viewer.state.Index != 1 || teacher.state.Index != 0, "expected the event at the second core only", viewer.state.Index)
	c.processes[secondCore].Kill()
	c.setPartition(true, c.processes[secondCore], floorNode)
	c.setPartition(false, c.processes[firstCore], secondCore)
	c.restartNodes(secondCore, secondRelay)
	c.setPartition(false, teacher.process, secondCore)
	viewer = c.joinWithConfig(link.RoleStudent, "late", cleanLink, participant.Config{Relays: []link.NodeID{secondRelay}})
	viewer.allowsEarlyStamps = true
	c.RunFor(3 * time.Second)
	// The first core's report completes the stamp while the teacher publishes to the second.
	c.setPartition(true, c.processes[firstCore], secondCore)
	c.setPartition(true, teacher.process, firstCore)
	c.RunFor(time.Second)
	c.setPartition(false, c.processes[firstCore], floorNode)
	finalStamp := moderator.waitForFinalStamp(1)
	c.RunFor(2 * time.Second)
	c.setPartition(false, c.processes[secondCore], floorNode)
	viewer.checkFinalStamp(1, finalStamp)
}

func TestCoreThatMissesTheTeachersDepartureUsesNoStampAfterTheFinalOne(t *testing.T) {
	c, teacher, _ := startSplitClass(t)
	viewer := c.joinWithConfig(link.RoleStudent, "third", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	viewer.allowsEarlyStamps = true
	viewer.waitUntilPlaying()
	// The first core resumes with the teacher's last datagrams, and the event without its stamp, in its queue.
	c.setPartition(true, c.processes[firstCore], secondCore)
	c.processes[firstCore].Pause()
	c.RunFor(60 * time.Millisecond)
	c.setPartition(true, teacher.process, firstCore)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	c.RunFor(500 * time.Millisecond)
	c.SetBlocked(c.processes[firstCore], c.processes[floorNode], true)
	c.processes[firstCore].Resume()
	viewer.checkFinalStamp(answer.Index, answer.Stamp)
}

func TestRejoinedSpeakerStartsAtTheFinalStampOfTheGrant(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	speaker := c.joinStudents(1, cleanLink)[0]
	teacher.inviteStudent(speaker)
	c.RunFor(4 * time.Second)
	grant := teacher.state.Index + 1
	// The second core forwards the teacher's frames without the grant, and so raises its stamp.
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, teacher.process, firstCore)
	speaker.host.Call(speaker.Accept)
	c.RunFor(100 * time.Millisecond)
	speaker.process.Kill()
	rejoined := c.joinWithConfig(link.RoleStudent, speaker.identity.User, cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	rejoined.allowsEarlyStamps = true
	rejoined.waitUntilPhase(participant.PhaseInvited)
	rejoined.host.Call(rejoined.Accept)
	c.RunFor(2 * time.Second)
	rejoined.failIf(rejoined.tickCount > 0, "published before the grant was final", rejoined.tickCount)
	c.setPartition(false, c.processes[secondCore], firstCore, floorNode)
	rejoined.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(2 * time.Second)
	viewer.checkHears(rejoined)
	viewer.checkFinalStamp(grant, rejoined.answers[uint32(len(rejoined.answers))].Stamp)
}

func TestSpeakerRejoinsWithoutFloorControl(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	c.processes[floorNode].Kill()
	speaker.process.Kill()
	rejoined := c.join(link.RoleStudent, speaker.identity.User, cleanLink)
	rejoined.waitUntilPhase(participant.PhaseInvited)
	rejoined.host.Call(rejoined.Accept)
	rejoined.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(10 * wire.AudioFrameDuration)
	teacher.checkHears(rejoined)
}

func TestConfirmedStrokeCostsTwoLogEntries(t *testing.T) {
	const strokeCount = 20
	c, teacher := startClass(t, clusterOptions{})
	c.RunFor(time.Second)
	first := c.floor.GetStatus()[0].AppliedIndex
	for stroke := range uint64(strokeCount) {
		teacher.commitRequest(makeDraw(stroke, 0, 4))
		c.RunFor(100 * time.Millisecond)
	}
	if count := c.floor.GetStatus()[0].AppliedIndex - first; count > 2*strokeCount+2 {
		t.Errorf("%d strokes cost %d entries, expected the request and the confirmation of each", strokeCount, count)
	}
}
