package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// These tests replay counterexamples of the stamping model in package replica.

// setPartition blocks or unblocks both directions between process and each of nodes.
func (c *cluster) setPartition(isBlocked bool, process *kernel.Process, nodes ...link.NodeID) {
	for _, id := range nodes {
		c.SetBlocked(process, c.processes[id], isBlocked)
		c.SetBlocked(c.processes[id], process, isBlocked)
	}
}

func (p *person) submitRequest(request class.Request) (sequence uint32) {
	p.host.Call(func(now timeline.Instant) {
		var err error
		sequence, err = p.Submit(now, request)
		p.failIf(err != nil, "Submit failed", err)
	})
	return sequence
}

// waitForFinalStamp returns the stamp with which p's request for event was acknowledged.
func (p *person) waitForFinalStamp(event class.EventIndex) (stamp timeline.ClassTime) {
	p.cluster.t.Helper()
	p.cluster.waitUntil("the event is acknowledged", 5*time.Second, func() bool {
		for _, answer := range p.answers {
			if answer.Index == event {
				stamp = max(stamp, answer.Stamp)
			}
		}
		return stamp != 0
	})
	return stamp
}

// checkFinalStamp fails if p has shown a teacher's frame from finalStamp on without the mark of event,
// has seen a later stamp for it, or has played an earlier frame of that grant.
func (p *person) checkFinalStamp(event class.EventIndex, finalStamp timeline.ClassTime) {
	p.cluster.t.Helper()
	p.cluster.waitUntil("the viewer has the event", 5*time.Second, func() bool { return p.state.Index >= event })
	for _, frame := range slices.Concat(p.shown, p.played) {
		isTeacherVideo := frame.Stream.Slot == class.TeacherSlot && !frame.IsAudio()
		p.failIf(isTeacherVideo && frame.Capture >= finalStamp && frame.EventIndex < event, "unmarked frame after the final stamp", frame.Capture.Sub(finalStamp))
		p.failIf(frame.Stream.Grant == event && frame.Capture < finalStamp, "frame before its grant", finalStamp.Sub(frame.Capture))
	}
	for _, applied := range p.events {
		p.failIf(applied.Index == event && applied.Stamp > finalStamp, "stamp after the final stamp", applied.Stamp.Sub(finalStamp))
	}
}

// startSplitClass returns a class in which the viewer's relay reaches only the second core, and the
// other relay only the first.
func startSplitClass(t *testing.T) (c *cluster, teacher, viewer *person) {
	c, teacher = startClass(t, clusterOptions{})
	c.setPartition(true, c.processes[firstRelay], secondCore)
	c.setPartition(true, c.processes[secondRelay], firstCore)
	viewer = c.joinWithConfig(link.RoleStudent, "viewer", cleanLink, participant.Config{Relays: []link.NodeID{secondRelay}})
	viewer.allowsEarlyStamps = true
	c.joinWithConfig(link.RoleStudent, "other", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}}).allowsEarlyStamps = true
	c.RunFor(3 * time.Second)
	return c, teacher, viewer
}

func TestGrantIsFinalAfterFramesThatAnotherCoreForwardedWithoutIt(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	speaker := c.joinStudents(1, cleanLink)[0]
	speaker.allowsEarlyStamps = true
	teacher.inviteStudent(speaker)
	c.RunFor(4 * time.Second)
	grant := teacher.state.Index + 1
	// The first core stamps the grant before it misses the teacher, who moves to a core without the grant.
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, teacher.process, firstCore)
	speaker.host.Call(speaker.Accept)
	c.RunFor(1500 * time.Millisecond)
	c.setPartition(false, c.processes[secondCore], firstCore)
	c.RunFor(time.Second)
	c.setPartition(false, c.processes[secondCore], floorNode)
	finalStamp := speaker.waitForFinalStamp(grant)
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
	viewer.checkFinalStamp(grant, finalStamp)
	teacher.checkFinalStamp(grant, finalStamp)
}

func TestRestartedCoreReportsAfterItsStartWhileAPeerHasTheTeacher(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	teacher.submitRequest(makeDraw(1, 0, 4))
	c.RunFor(5 * time.Millisecond)
	c.setPartition(true, teacher.process, firstCore)
	c.RunFor(1500 * time.Millisecond)
	// The first core's report has committed, and the higher one for the teacher's return cannot.
	c.SetBlocked(c.processes[firstCore], c.processes[floorNode], true)
	c.setPartition(false, teacher.process, firstCore)
	c.crashNodes(time.Second, secondCore)
	c.setPartition(false, c.processes[secondCore], firstCore, floorNode)
	c.RunFor(3 * time.Second)
	c.SetBlocked(c.processes[firstCore], c.processes[floorNode], false)
	viewer.checkFinalStamp(1, teacher.waitForFinalStamp(1))
}

func TestReturningTeacherConfirmsAfterFramesThatAnotherCoreForwarded(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	teacher.submitRequest(makeDraw(1, 0, 4))
	c.RunFor(5 * time.Millisecond)
	c.setPartition(true, teacher.process, firstCore)
	c.RunFor(time.Second)
	// The teacher gets the event from its standby, so it has the event when it returns.
	c.setPartition(false, teacher.process, firstCore)
	c.waitUntil("the teacher has the event", 3*time.Second, func() bool { return teacher.state.Index == 1 })
	teacher.failIf(teacher.getNode() != secondCore, "expected the second core", teacher.getNode())
	c.processes[secondCore].Kill()
	c.setPartition(false, c.processes[secondRelay], firstCore)
	viewer.checkFinalStamp(1, teacher.waitForFinalStamp(1))
}

func TestConfirmationThatOvertakesTheTeachersDepartureIsRaised(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	core := c.processes[firstCore]
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	teacher.submitRequest(makeDraw(1, 0, 4))
	c.SetBlocked(core, teacher.process, true)
	// The teacher moves during these 50 ms, which lose its subscription but are too short to count as silence.
	start := c.GetTime()
	c.Schedule(start+160*time.Millisecond, func() { c.SetBlocked(teacher.process, core, true) })
	c.Schedule(start+210*time.Millisecond, func() { c.SetBlocked(teacher.process, core, false) })
	c.Schedule(start+190*time.Millisecond, func() { c.SetBlocked(core, teacher.process, false) })
	c.RunFor(1500 * time.Millisecond)
	c.setPartition(false, c.processes[secondCore], firstCore, floorNode)
	viewer.checkFinalStamp(1, teacher.waitForFinalStamp(1))
}

func TestPartitionedCoreUsesNoStampAfterTheFinalOne(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	// The second core gets the event, but neither its peer's stamp nor the final one.
	c.setPartition(true, c.processes[secondCore], firstCore)
	c.SetBlocked(c.processes[secondCore], c.processes[floorNode], true)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	viewer.checkFinalStamp(answer.Index, answer.Stamp)
}
