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

func (c *cluster) crashNodes(downtime time.Duration, ids ...link.NodeID) {
	for _, id := range ids {
		c.processes[id].Kill()
	}
	c.RunFor(downtime)
	for _, id := range ids {
		c.starters[id]()
	}
}

func (p *person) getNode() link.NodeID { return p.GetStatus(p.host.GetInstant()).Node }

// checkNoTeacherAudioLost fails if the sequence of the teacher's frames that p has played has a hole.
func (p *person) checkNoTeacherAudioLost() {
	p.cluster.t.Helper()
	frames := slices.DeleteFunc(slices.Clone(p.played), func(frame wire.Frame) bool { return frame.Stream.Slot != class.TeacherSlot })
	for index := 1; index < len(frames); index++ {
		p.failIf(frames[index].Sequence != frames[index-1].Sequence+1, "teacher audio lost before", frames[index])
	}
}

func TestViewersLeaveAFlappingRelayAndReturnSlowlyAtDifferentTimes(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	viewers := c.joinStudents(8, cleanLink)
	for range 5 {
		c.processes[firstRelay].Pause()
		c.RunFor(600 * time.Millisecond)
		c.processes[firstRelay].Resume()
		c.RunFor(600 * time.Millisecond)
	}
	countAtHome := func() (count int) {
		for _, viewer := range viewers {
			if viewer.getNode() == firstRelay {
				count++
			}
		}
		return count
	}
	if c.RunFor(8 * time.Second); countAtHome() != 0 {
		t.Fatalf("%d viewers returned within 14 s of the first pause", countAtHome())
	}
	c.waitUntil("the first viewer returns", 35*time.Second, func() bool { return countAtHome() > 0 })
	if c.RunFor(2 * time.Second); countAtHome() > len(viewers)/2 {
		t.Errorf("%d of %d viewers returned within 2 s of each other", countAtHome(), len(viewers))
	}
	c.waitUntil("every viewer has returned", 35*time.Second, func() bool { return countAtHome() == len(viewers) })
	for _, viewer := range viewers {
		viewer.checkNoTeacherAudioLost()
	}
}

func TestViewerLeavesARelayThatCannotHearIt(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.SetBlocked(viewer.process, c.processes[firstRelay], true)
	c.waitUntil("the viewer has moved", 1500*time.Millisecond, func() bool { return viewer.getNode() == secondRelay })
	viewer.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	viewer.checkHears(teacher)
	viewer.checkNoTeacherAudioLost()
}

func TestDrainedNodesHaveNoActiveChildWithinTwoSeconds(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, _ := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	if c.cores[0].IsDrained() || c.relays[0].IsDrained() {
		t.Fatal("a node in use reports that it is drained")
	}
	c.cores[0].StartDrain(0)
	c.relays[0].StartDrain(0)
	c.waitUntil("both are drained", 2*time.Second, func() bool { return c.cores[0].IsDrained() && c.relays[0].IsDrained() })
	c.processes[firstCore].Kill()
	c.processes[firstRelay].Kill()
	checkLesson(teacher, viewer)
	viewer.checkHears(speaker)
	viewer.checkNoTeacherAudioLost()
}

func TestLossyViewersLeaveADrainingRelayWithinASecond(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	c.joinStudents(8, badLink)
	c.RunFor(8 * time.Second)
	c.relays[0].StartDrain(0)
	c.waitUntil("the relay is drained", time.Second, c.relays[0].IsDrained)
}

func TestOtherCoresGetTheVideoOfATeacherWhoMovesWithoutAKeyframe(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.keyframeInterval = 1000
	childNode := c.addClient(link.RoleNode, "", cleanLink)
	childNode.identity.Node = secondRelay + 1
	child := connectRaw(childNode, firstCore)
	c.RunFor(time.Second)
	c.cores[0].StartDrain(0)
	c.waitUntil("the teacher has moved", time.Second, func() bool { return teacher.getNode() == secondCore })
	child.frames = nil
	c.RunFor(time.Second)
	if videoCount := len(slices.DeleteFunc(child.frames, func(frame wire.Frame) bool { return frame.IsAudio() })); videoCount < 23 {
		t.Errorf("the previous core forwarded %d of 25 video frames", videoCount)
	}
}

func TestStageSurvivesTheTeachersCoreWithoutFloorControl(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	c.processes[floorNode].Kill()
	// The restarted core can get the stage only from its peer.
	for _, node := range []link.NodeID{firstCore, secondCore} {
		c.crashNodes(time.Second, node)
		c.RunFor(5 * time.Second)
		shownCount := len(viewer.shown)
		teacher.checkHears(speaker)
		speaker.checkHears(teacher)
		viewer.checkHears(teacher, speaker)
		if teacher.getNode() == node || teacher.state.Stage[id.Slot].Grant != id.Grant || len(viewer.shown)-shownCount < 120 {
			t.Fatalf("after the restart of core %d the teacher is on %d, the slot is %+v, and the viewer showed %d of 150 frames",
				node, teacher.getNode(), teacher.state.Stage[id.Slot], len(viewer.shown)-shownCount)
		}
	}
	viewer.checkNoTeacherAudioLost()
}

func TestTeacherLeavesACoreThatReachesNoOtherNode(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(2 * time.Second)
	for _, id := range []link.NodeID{floorNode, secondCore, firstRelay, secondRelay} {
		c.SetBlocked(c.processes[id], c.processes[firstCore], true)
	}
	c.waitUntil("the teacher has moved", time.Second, func() bool { return teacher.getNode() == secondCore })
	c.RunFor(time.Second)
	checkLesson(teacher, viewer)
	viewer.checkNoTeacherAudioLost()
}

func TestNextCoreUsesTheStampsThatTheTeacherConfirmed(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	viewer := c.joinStudents(1, cleanLink)[0]
	// Only the teacher learns the stamp. The second core gets the event, but cannot ask for its final stamp.
	for _, id := range []link.NodeID{secondCore, firstRelay, secondRelay} {
		c.SetBlocked(c.processes[firstCore], c.processes[id], true)
	}
	c.SetBlocked(c.processes[secondCore], c.processes[floorNode], true)
	answer := teacher.commitRequest(makeDraw(1, 0, 4))
	c.processes[firstCore].Kill()
	c.waitUntil("the viewer has the stroke", 1500*time.Millisecond, func() bool { return viewer.state.Index == answer.Index })
	if event := viewer.events[len(viewer.events)-1]; event.Stamp > answer.Stamp {
		t.Errorf("the viewer saw the stamp %d, after the final stamp %d", event.Stamp, answer.Stamp)
	}
}

func TestFramesFromTheFutureDelayNoStamp(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	speaker.process.Kill()
	raw := connectRaw(speaker.client, firstCore)
	for index := range uint32(50) {
		c.Schedule(c.GetTime()+time.Duration(index)*wire.AudioFrameDuration, func() {
			frame := wire.Frame{
				Stream: id, Sequence: index, Capture: timeline.ClassTime(0).Add(110 * time.Millisecond), PauseLength: wire.MaxPauseLength,
			}
			raw.sendFrame(frame, permittedMarker, 40)
		})
	}
	c.RunFor(500 * time.Millisecond)
	sentAt := raw.upstream.Clock.GetClassTime(raw.host.GetInstant())
	if delay := teacher.commitRequest(makeDraw(1, 0, 4)).Stamp.Sub(sentAt); delay > 50*time.Millisecond {
		t.Errorf("the stroke was stamped %v after it was sent", delay)
	}
	if !slices.ContainsFunc(teacher.played, func(frame wire.Frame) bool { return frame.Stream == id }) {
		t.Error("the core did not admit the frames")
	}
}

func TestRestartedTeacherReturnsToTheStageAndTheBoard(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	speaker, id := startSpeaker(c, teacher)
	viewer := c.joinStudents(1, cleanLink)[0]
	checkLesson(teacher, viewer)
	teacher.process.Kill()
	c.processes[firstCore].Kill()
	c.RunFor(20 * time.Second)
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPhase(participant.PhaseOnStage)
	c.RunFor(2 * time.Second)
	if teacher.state.Stage[id.Slot].Grant != id.Grant || !viewer.hasStateOf(teacher) {
		t.Fatalf("the teacher has the slot %+v and event %d of %d", teacher.state.Stage[id.Slot], teacher.state.Index, viewer.state.Index)
	}
	teacher.checkHears(speaker)
	checkLesson(teacher, viewer)
}

// A person fails the test if it plays a frame with an earlier capture time.
func TestClassClockSurvivesRestartsWithAWallClockBehind(t *testing.T) {
	for name, test := range map[string]struct {
		nodes           []link.NodeID
		restartsTeacher bool
	}{
		"relays hold the clock":   {[]link.NodeID{firstCore, secondCore}, true},
		"teacher holds the clock": {[]link.NodeID{firstCore, secondCore, firstRelay, secondRelay}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{age: time.Hour})
			viewer := c.joinStudents(1, cleanLink)[0]
			c.RunFor(5 * time.Second)
			c.wallClockStep = -10 * time.Minute
			if test.restartsTeacher {
				teacher.process.Kill()
				teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
			}
			c.crashNodes(200*time.Millisecond, test.nodes...)
			c.RunFor(9 * time.Second)
			checkLesson(teacher, viewer)
		})
	}
}

func TestViewerFollowsAClassClockThatEveryOtherHolderHasLost(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{age: time.Hour})
	viewer := c.joinStudents(1, cleanLink)[0]
	c.RunFor(2 * time.Second)
	c.wallClockStep = -10 * time.Minute
	teacher.process.Kill()
	c.crashNodes(2*time.Second, firstCore, secondCore, firstRelay, secondRelay)
	clear(viewer.lastCaptures[:])
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(8 * time.Second)
	checkLesson(teacher, viewer)
}

func TestCoresDropAnIdleClassForGood(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.host.Call(teacher.Close)
	c.RunFor(35 * time.Second)
	for range 40 {
		if c.RunFor(time.Second); c.cores[0].GetStats().ClassCount+c.cores[1].GetStats().ClassCount != 0 {
			t.Fatalf("at %v a core hosts the class", c.GetTime())
		}
	}
}

func TestCoreSendsASilentRelayNoVideo(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	teacher.videoSize = 4000
	viewer := c.joinAt("zuhra", firstRelay)
	c.RunFor(4 * time.Second)
	measureSentSize := func() uint64 {
		size := c.cores[0].GetStats().SentBytes
		c.RunFor(time.Second)
		return c.cores[0].GetStats().SentBytes - size
	}
	sizeBefore := measureSentSize()
	c.processes[firstRelay].Pause()
	c.RunFor(3 * time.Second)
	if size := measureSentSize(); size > sizeBefore {
		t.Errorf("the core sends %d bytes a second, and sent %d before the relay's pause", size, sizeBefore)
	}
	c.processes[firstRelay].Resume()
	c.RunFor(2 * time.Second)
	checkLesson(teacher, viewer)
}
