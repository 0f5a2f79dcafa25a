package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// runAfterHolderCrash calls check without a quorum, once for a teacher and once for a core as the epoch's crashed holder.
func runAfterHolderCrash(t *testing.T, check func(t *testing.T, teacher, speaker, viewer *person)) {
	for name, isCoreHolder := range map[string]bool{"teacher": false, "core": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
			if teacher.process.Kill(); isCoreHolder {
				c.RunFor(4 * time.Second)
				viewer.checkEpochs("")
			}
			if c.processes[floorNode].Kill(); isCoreHolder {
				c.restartNodes(firstCore, secondCore)
			}
			teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(5 * time.Second)
			viewer.checkHears(teacher)
			check(t, teacher, speaker, viewer)
		})
	}
}

func TestSpeakerIsSilentInItsSlotAfterTheEpochsHolderCrashesWithoutFloorControl(t *testing.T) {
	runAfterHolderCrash(t, func(_ *testing.T, _, speaker, viewer *person) {
		frameCount := viewer.countHeard(time.Second, speaker)[0]
		viewer.failIf(frameCount > 0, "played a speaker whom the crashed holder may have released", frameCount)
		viewer.requireSlot(speaker.identity.User, true)
	})
}

func TestMediaGoOnAfterTheEpochsHolderCrashesWithoutFloorControl(t *testing.T) {
	runAfterHolderCrash(t, func(t *testing.T, teacher, speaker, viewer *person) {
		knownbug.ExpectFailure(t, "K136", viewer.findMissingAudio(speaker))
		knownbug.ExpectFailure(t, "K136", viewer.findMissingVideo(teacher))
	})
}

// findMissingAudio is checkHears for an expected failure.
func (p *person) findMissingAudio(speaker *person) error {
	return checkZero(max(39-p.countHeard(time.Second, speaker)[0], 0), "audio frames are missing")
}

// findMissingVideo is checkShowsVideo for an expected failure.
func (p *person) findMissingVideo(teacher *person) error {
	first := len(p.shown)
	p.cluster.RunFor(time.Second)
	return checkZero(max(20-countFramesOf(teacher, p.shown[first:]), 0), "video frames are missing")
}

func TestFirstTeacherIsSeenIfFloorControlFailsBeforeAnyJoin(t *testing.T) {
	teacher, viewer := joinFirstTeacherWithoutQuorum(t, 0)
	knownbug.ExpectFailure(t, "K136", viewer.findMissingVideo(teacher))
}

func TestFirstTeacherOfAClassIsSeenWithoutFloorControl(t *testing.T) {
	teacher, viewer := joinFirstTeacherWithoutQuorum(t, 3*time.Second)
	viewer.checkShowsVideo(teacher)
}

func TestFirstTeachersVideoWaitsForAQuorumThatFailedBeforeAnyJoin(t *testing.T) {
	teacher, viewer := joinFirstTeacherWithoutQuorum(t, 0)
	viewer.checkVideoStartsWithTheQuorum(teacher)
}

func TestFirstTeacherIsSeenAfterTheFirstEpochsCoreHasCrashed(t *testing.T) {
	teacher, viewer := joinFirstTeacherWithoutQuorum(t, 5*time.Second, firstCore)
	viewer.checkShowsVideo(teacher)
}

func joinFirstTeacherWithoutQuorum(t *testing.T, quorumDuration time.Duration, crashedNodes ...link.NodeID) (teacher, viewer *person) {
	c := startCluster(t, clusterOptions{})
	viewer = c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(quorumDuration)
	if len(crashedNodes) > 0 {
		c.crashNodes(200*time.Millisecond, crashedNodes...)
		c.RunFor(10 * time.Second)
	}
	c.processes[floorNode].Kill()
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	return teacher, viewer
}

// checkVideoStartsWithTheQuorum requires that the viewer has shown no video yet, and shows it once floor control has restarted.
func (p *person) checkVideoStartsWithTheQuorum(teacher *person) {
	p.failIf(len(p.shown) > 0, "showed video of a session without an epoch", len(p.shown))
	p.cluster.restartNodes(floorNode)
	p.cluster.RunFor(5 * time.Second)
	p.checkShowsVideo(teacher)
}

// releaseSpeakerBehindPartition returns a viewer who lacks the release of grant, which answer has acknowledged.
func releaseSpeakerBehindPartition(t *testing.T) (viewer *person, grant class.EventIndex, answer class.Answer) {
	c, teacher, viewer := startSplitClass(t)
	speaker, id := startSpeaker(c, teacher)
	speaker.allowsEarlyStamps = true
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, speaker.process, firstCore, firstRelay)
	c.setPartition(true, teacher.process, secondCore)
	answer = teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	c.RunFor(4 * time.Second)
	viewer.failIf(viewer.state.Index >= answer.Index, "has the release despite the partition", viewer.state.Index)
	return viewer, id.Grant, answer
}

func TestViewerWhoLacksAReleaseStopsTheSpeakerWithinTheLease(t *testing.T) {
	viewer, grant, answer := releaseSpeakerBehindPartition(t)
	viewer.checkRelease(grant, answer.Stamp.Add(maxReleaseDelay))
}

func TestViewerWhoLacksAReleaseStopsTheSpeakerAtItsStamp(t *testing.T) {
	viewer, grant, answer := releaseSpeakerBehindPartition(t)
	lateCount := 0
	for _, frame := range viewer.played {
		if frame.Stream.Grant == grant && frame.Capture >= answer.Stamp {
			lateCount++
		}
	}
	knownbug.ExpectFailure(t, "K145", checkZero(lateCount, "frames from after the release were played"))
}

func TestSpeakersGoOnAfterTheEpochsCoreDrainsWithoutFloorControl(t *testing.T) {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{})
	teacher.process.Kill()
	c.RunFor(4 * time.Second)
	viewer.checkEpochs("")
	c.processes[floorNode].Kill()
	c.RunFor(3 * time.Second)
	viewer.checkHears(speaker)
	holder := link.NodeID(viewer.state.Epoch.Holder)
	for _, node := range []link.NodeID{holder, firstCore + secondCore - holder} {
		c.cores[node-firstCore].StartDrain(0)
		c.waitUntil("the core is drained", 5*time.Second, c.cores[node-firstCore].IsDrained)
		c.restartNodes(node)
		viewer.checkHears(speaker)
		c.RunFor(5 * time.Second)
		viewer.checkHears(speaker)
	}
	c.restartNodes(floorNode)
	c.RunFor(3 * time.Second)
	viewer.checkHears(speaker)
	viewer.checkEpochs("", "")
}

func TestMediaGoOnAfterTheEpochsCoreCrashesAndRestartsWithoutFloorControl(t *testing.T) {
	for name, restartsBoth := range map[string]bool{"the holder": false, "both cores": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasCoreDisks: true})
			teacher.process.Kill()
			c.RunFor(4 * time.Second)
			viewer.checkEpochs("")
			c.processes[floorNode].Kill()
			c.RunFor(3 * time.Second)
			nodes := []link.NodeID{link.NodeID(viewer.state.Epoch.Holder)}
			if restartsBoth {
				nodes = []link.NodeID{firstCore, secondCore}
			}
			c.crashNodes(time.Second, nodes...)
			c.RunFor(5 * time.Second)
			viewer.checkHears(speaker)
			teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(5 * time.Second)
			viewer.checkHears(teacher, speaker)
			viewer.checkShowsVideo(teacher)
			c.restartNodes(floorNode)
			answer := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
			c.RunFor(3 * time.Second)
			viewer.failIf(viewer.countHeard(time.Second, speaker)[0] > 0, "played a released speaker", answer.Index)
		})
	}
}
