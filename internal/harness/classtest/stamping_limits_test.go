package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestSpeakersGoOnAfterTheEpochsHolderCrashesWithoutFloorControl(t *testing.T) {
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
			var err error
			if count := viewer.countHeard(time.Second, speaker)[0]; count < 39 {
				err = fmt.Errorf("the viewer played %d of the speaker's 50 frames", count)
			}
			knownbug.ExpectFailure(t, "K62", err)
		})
	}
}

func TestFirstTeacherOfAClassIsSeenWithoutFloorControl(t *testing.T) {
	if err := checkFirstTeacherIsSeen(t, 3*time.Second); err != nil {
		t.Error(err)
	}
}

func TestFirstTeacherIsSeenIfFloorControlFailsBeforeAnyJoin(t *testing.T) {
	knownbug.ExpectFailure(t, "K52", checkFirstTeacherIsSeen(t, 0))
}

func TestFirstTeacherIsSeenAfterTheFirstEpochsCoreHasCrashed(t *testing.T) {
	if err := checkFirstTeacherIsSeen(t, 5*time.Second, firstCore); err != nil {
		t.Error(err)
	}
}

func checkFirstTeacherIsSeen(t *testing.T, quorumDuration time.Duration, crashedNodes ...link.NodeID) error {
	c := startCluster(t, clusterOptions{})
	viewer := c.join(link.RoleStudent, "viewer", cleanLink)
	c.RunFor(quorumDuration)
	if len(crashedNodes) > 0 {
		c.crashNodes(200*time.Millisecond, crashedNodes...)
		c.RunFor(10 * time.Second)
	}
	c.processes[floorNode].Kill()
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(5 * time.Second)
	viewer.checkHears(teacher)
	if len(viewer.shown) == 0 {
		return fmt.Errorf("the viewer showed no video beside %d audio frames", len(viewer.played))
	}
	return nil
}

func TestViewerWhoLacksAReleaseStopsTheSpeakerAtItsStamp(t *testing.T) {
	c, teacher, viewer := startSplitClass(t)
	speaker, id := startSpeaker(c, teacher)
	speaker.allowsEarlyStamps = true
	c.RunFor(2 * time.Second)
	viewer.checkHears(speaker)
	c.setPartition(true, c.processes[secondCore], firstCore, floorNode)
	c.setPartition(true, speaker.process, firstCore, firstRelay)
	c.setPartition(true, teacher.process, secondCore)
	answer := teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	c.RunFor(4 * time.Second)
	viewer.checkRelease(id.Grant, answer.Stamp.Add(maxReleaseDelay))
	var err error
	for _, frame := range viewer.played {
		if frame.Stream.Grant == id.Grant && frame.Capture >= answer.Stamp {
			err = fmt.Errorf("the viewer played the speaker until %v after the release", frame.Capture.Sub(answer.Stamp))
		}
	}
	knownbug.ExpectFailure(t, "K63", err)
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
	c.cores[holder-firstCore].StartDrain(0)
	c.waitUntil("the holder is drained", 5*time.Second, c.cores[holder-firstCore].IsDrained)
	c.restartNodes(holder)
	c.RunFor(5 * time.Second)
	var err error
	if count := viewer.countHeard(time.Second, speaker)[0]; count < 39 {
		err = fmt.Errorf("the viewer played %d of the speaker's 50 frames", count)
	}
	knownbug.ExpectFailure(t, "K62", err)
}
