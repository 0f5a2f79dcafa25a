package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The tests in this file break the paths of an event, its stamp or its frames. They use only what clients put out.

// maxReleaseDelay is how long a client that is cut off from a release may play its speaker.
const maxReleaseDelay = 1500 * time.Millisecond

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

// checkRelease fails if p has played a frame of grant from end on.
func (p *person) checkRelease(grant class.EventIndex, end timeline.ClassTime) {
	p.cluster.t.Helper()
	for _, frame := range slices.Concat(p.shown, p.played) {
		p.failIf(frame.Stream.Grant == grant && frame.Capture >= end, "frame after the end of its grant", frame.Capture.Sub(end))
	}
}

// checkShowsVideo fails unless p shows most of teacher's frames for a second.
func (p *person) checkShowsVideo(teacher *person) {
	p.cluster.t.Helper()
	first := len(p.shown)
	p.cluster.RunFor(time.Second)
	count := countFramesOf(teacher, p.shown[first:])
	p.failIf(count < 20, "too few of 25 video frames in 1 s", count)
}

func countFramesOf(author *person, frames []wire.Frame) (count int) {
	for _, frame := range frames {
		if frame.Payload[0] == byte(author.identity.Session) {
			count++
		}
	}
	return count
}

// checkFinalStamp fails if p has shown a frame of author from the stamp of answer on without the mark of its event,
// or has seen a later stamp for it.
func (p *person) checkFinalStamp(author *person, answer class.Answer) {
	p.cluster.t.Helper()
	p.cluster.waitUntil("the viewer has the event", 5*time.Second, func() bool { return p.state.Index >= answer.Index })
	for _, frame := range p.shown {
		isUnmarked := frame.Payload[0] == byte(author.identity.Session) && frame.Capture >= answer.Stamp && frame.EventIndex < answer.Index
		p.failIf(isUnmarked, "unmarked frame after the final stamp", frame.Capture.Sub(answer.Stamp))
	}
	for _, applied := range p.events {
		p.failIf(applied.Index == answer.Index && applied.Stamp > answer.Stamp, "stamp after the final stamp", applied)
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

func TestReleasedSpeakerStopsWhenTheOnlyCoreWithTheReleaseRestartsWithoutQuorum(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	speaker, id := startSpeaker(c, teacher)
	speaker.allowsEarlyStamps = true
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, speaker.process, firstCore, firstRelay)
	c.setPartition(true, teacher.process, secondCore)
	answer := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	teacher.process.Kill()
	c.processes[floorNode].Kill()
	c.processes[firstCore].Kill()
	c.setPartition(false, c.processes[secondCore], firstCore)
	c.restartNodes(firstCore)
	c.RunFor(8 * time.Second)
	viewer.checkRelease(id.Grant, answer.Stamp.Add(maxReleaseDelay))
}

func TestViewerThatReachesBothSidesOfAPartitionShowsTheTeacherWhoseEventsItHas(t *testing.T) {
	c, older := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	viewer.allowsEarlyStamps, older.allowsEarlyStamps = true, true
	c.setPartition(true, c.processes[firstCore], secondCore, floorNode)
	c.setPartition(true, older.process, secondCore, firstRelay, secondRelay)
	newer := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, newer.process, firstCore)
	newer.waitUntilPhase(participant.PhaseOnStage)
	answer := newer.commitRequest(makeDraw(1, 0, 4))
	c.waitUntil("the viewer has the stroke", 3*time.Second, func() bool { return viewer.state.Index >= answer.Index })
	first := len(viewer.shown)
	c.RunFor(3 * time.Second)
	viewer.failIf(countFramesOf(older, viewer.shown[first:]) > 0, "frames of the older session", countFramesOf(older, viewer.shown[first:]))
	viewer.checkShowsVideo(newer)
	c.setPartition(false, c.processes[firstCore], secondCore, floorNode)
	older.waitUntilDismissed(wire.DismissalReplaced)
	c.RunFor(3 * time.Second)
	viewer.checkShowsVideo(newer)
	viewer.checkFinalStamp(newer, answer)
}

func TestLaterTeacherSessionWinsWhateverItsNumber(t *testing.T) {
	c := startCluster(t, clusterOptions{hasThirdCore: true})
	c.sessionCount = 100
	older := c.join(link.RoleTeacher, "teacher", cleanLink)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(time.Second)
	// The gateway of the second join has a wall clock that is behind.
	c.sessionCount = 0
	newer := c.join(link.RoleTeacher, "teacher", cleanLink)
	older.waitUntilDismissed(wire.DismissalReplaced)
	c.processes[secondCore].Kill()
	newer.commitRequest(makeDraw(1, 0, 4))
	c.RunFor(3 * time.Second)
	viewer.checkHears(newer)
	viewer.checkShowsVideo(newer)
}

func TestSpeakerIsHeardIfTheQuorumIsLostJustAfterTheGrant(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker := c.joinStudents(1, cleanLink)[0]
	teacher.inviteStudent(speaker)
	c.RunFor(4 * time.Second)
	committedIndex := c.floor.GetStatus()[0].AppliedIndex
	speaker.host.Call(speaker.Accept)
	for c.floor.GetStatus()[0].AppliedIndex == committedIndex {
		c.RunFor(time.Millisecond)
	}
	// The grant reaches the cores, and no stamp reaches the log.
	c.RunFor(2 * time.Millisecond)
	c.processes[floorNode].Kill()
	c.waitUntil("the teacher hears the speaker", 300*time.Millisecond, func() bool { return countFramesOf(speaker, teacher.played) > 0 })
	teacher.checkHears(speaker)
}

func TestStrokesAreAcknowledgedPromptlyUnderRepeatedCoreKills(t *testing.T) {
	const strokeInterval, strokesPerKill, maxLatency = 100 * time.Millisecond, 3, 1500 * time.Millisecond
	for _, downtime := range []time.Duration{300 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(downtime.String(), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{hasThirdCore: true})
			teacher.allowsEarlyStamps = true
			c.joinStudents(1, cleanLink)[0].allowsEarlyStamps = true
			c.RunFor(3 * time.Second)
			var sequences []uint32
			for stroke := range 150 {
				running := slices.DeleteFunc(c.route.Cores.GetNodes(), func(id link.NodeID) bool { return !c.processes[id].IsRunning() })
				node := teacher.getNode()
				if stroke%strokesPerKill == 0 && stroke < 130 && len(running) > 1 && slices.Contains(running, node) {
					c.processes[node].Kill()
					c.Schedule(c.GetTime()+downtime, c.starters[node])
				}
				sequences = append(sequences, teacher.submitRequest(makeDraw(uint64(stroke), 0, 4)))
				c.RunFor(strokeInterval)
				if due := len(sequences) - int(maxLatency/strokeInterval); due >= 0 {
					teacher.failIf(teacher.answers[sequences[due]].Outcome != class.OutcomeAccepted, "a stroke has waited for 1.5 s", due)
				}
			}
		})
	}
}

func TestPartitionedCoreForwardsNoSpeakerAfterTheRelease(t *testing.T) {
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
			viewer.checkRelease(id.Grant, answer.Stamp.Add(maxReleaseDelay))
			teacher.checkRelease(id.Grant, answer.Stamp)
		})
	}
}

func TestSpeakerIsHeardWithoutTheTeacherAndItsCore(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(time.Second)
	teacher.process.Kill()
	c.processes[firstCore].Kill()
	count := viewer.countHeard(4*time.Second, speaker)[0]
	viewer.failIf(count < 170, "too few of the speaker's 200 frames, apart from the player's wait for the teacher", count)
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

func TestTeachersMoveToAPartitionedCoreShowsNoFrameBeforeItsEvent(t *testing.T) {
	for _, delayMs := range []int{5, 20, 35, 50, 65} {
		delay := time.Duration(delayMs) * time.Millisecond
		t.Run(delay.String(), func(t *testing.T) {
			c, teacher, viewer := startSplitClass(t)
			teacher.allowsEarlyStamps = true
			c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
			sequence := teacher.submitRequest(makeDraw(1, 0, 4))
			c.RunFor(delay)
			c.setPartition(true, teacher.process, firstCore)
			c.RunFor(500 * time.Millisecond)
			c.setPartition(false, teacher.process, firstCore)
			c.crashNodes(time.Second, secondCore)
			c.setPartition(false, c.processes[secondCore], firstCore, floorNode)
			c.RunFor(4 * time.Second)
			teacher.failIf(teacher.answers[sequence].Outcome != class.OutcomeAccepted, "the stroke is not accepted", teacher.answers)
			viewer.checkFinalStamp(teacher, teacher.answers[sequence])
			viewer.checkShowsVideo(teacher)
		})
	}
}

func TestPartitionedCoreUsesNoStampAfterTheFinalOne(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	// The second core gets the event, but neither its peer's stamp nor the final one.
	c.setPartition(true, c.processes[secondCore], firstCore)
	c.SetBlocked(c.processes[secondCore], c.processes[floorNode], true)
	viewer.checkFinalStamp(teacher, teacher.commitRequest(makeDraw(1, 0, 4)))
}

func TestStrokeCostsTwoLogEntries(t *testing.T) {
	const strokeCount = 20
	c, teacher := startClass(t, clusterOptions{})
	c.RunFor(time.Second)
	first, startedAt := c.floor.GetStatus()[0].AppliedIndex, c.GetTime()
	for stroke := range uint64(strokeCount) {
		teacher.commitRequest(makeDraw(stroke, 0, 4))
		c.RunFor(100 * time.Millisecond)
	}
	tickCount := uint64((c.GetTime()-startedAt)/availability.TickInterval) + 1
	if count := c.floor.GetStatus()[0].AppliedIndex - first; count > 2*strokeCount+tickCount+2 {
		t.Errorf("%d strokes cost %d entries, expected the request and the stamp of each", strokeCount, count)
	}
}
