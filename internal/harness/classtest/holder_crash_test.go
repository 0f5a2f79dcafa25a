package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestSpeakersGoOnAfterTheEpochsCoreCrashesTwiceWithoutFloorControl(t *testing.T) {
	// The restarted core seals the epoch after 3 s.
	for _, uptime := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 3100 * time.Millisecond, 6 * time.Second} {
		t.Run(uptime.String(), func(t *testing.T) {
			c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasCoreDisks: true})
			teacher.process.Kill()
			c.RunFor(4 * time.Second)
			c.processes[floorNode].Kill()
			c.RunFor(3 * time.Second)
			holder := link.NodeID(viewer.state.Epoch.Holder)
			c.crashNodes(time.Second, holder)
			c.RunFor(uptime)
			c.crashNodes(time.Second, holder)
			c.RunFor(10 * time.Second)
			if viewer.countHeard(time.Second, speaker)[0] == 0 {
				t.Error("the viewer does not hear the speaker")
			}
		})
	}
}

// cutOffViewerWithEpochsCore returns 20 s after the other side has released the speaker or, without hasRelease, has lost the quorum.
func cutOffViewerWithEpochsCore(t *testing.T, crashesHolder, hasRelease bool) (viewer, speaker *person) {
	c, teacher, speaker, _ := startSettledClass(t, clusterOptions{hasCoreDisks: true})
	viewer = c.joinWithConfig(link.RoleStudent, "cut-off", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	viewer.allowsEarlyStamps, speaker.allowsEarlyStamps = true, true
	teacher.process.Kill()
	c.RunFor(5 * time.Second)
	holder := link.NodeID(viewer.state.Epoch.Holder)
	other := firstCore + secondCore - holder
	isolateHolder := func() { c.setPartition(true, c.processes[holder], other, floorNode, secondRelay) }
	isolateHolder()
	c.setPartition(true, c.processes[firstRelay], other, floorNode, secondRelay)
	c.setPartition(true, speaker.process, other, secondRelay)
	if crashesHolder {
		c.processes[holder].Kill()
	}
	teacher = c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, teacher.process, holder, firstRelay)
	c.RunFor(5 * time.Second)
	restartTime := c.GetTime() + time.Second
	if hasRelease {
		teacher.commitRequest(class.Request{Kind: class.RequestDemote, User: speaker.identity.User})
	} else {
		c.processes[floorNode].Kill()
	}
	c.RunUntil(restartTime)
	if crashesHolder {
		c.starters[holder]()
		isolateHolder()
	}
	c.RunFor(20 * time.Second)
	return viewer, speaker
}

func TestReleasedSpeakerStopsForAViewerWhoIsCutOffWithTheEpochsCore(t *testing.T) {
	for name, crashesHolder := range map[string]bool{"a running core": false, "a restarted core": true} {
		t.Run(name, func(t *testing.T) {
			viewer, speaker := cutOffViewerWithEpochsCore(t, crashesHolder, true)
			frameCount := viewer.countHeard(time.Second, speaker)[0]
			knownbug.ExpectFailure(t, "K233", checkZero(frameCount, "frames were played 20 s after the release"))
		})
	}
}

// The viewer's side receives the same messages in this history as in the one with a release.
func TestSpeakerStaysOnWithoutAQuorumForAViewerWhoIsCutOffWithTheEpochsCore(t *testing.T) {
	for name, crashesHolder := range map[string]bool{"a running core": false, "a restarted core": true} {
		t.Run(name, func(t *testing.T) {
			viewer, speaker := cutOffViewerWithEpochsCore(t, crashesHolder, false)
			viewer.checkHears(speaker)
		})
	}
}
