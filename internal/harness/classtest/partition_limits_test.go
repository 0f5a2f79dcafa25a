package classtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// checkZero returns an error that names count unless it is 0.
func checkZero(count int, description string) error {
	if count == 0 {
		return nil
	}
	return fmt.Errorf("%d %s, expected 0", count, description)
}

// muteCopy names the only storage that has a mute after checkMuteAfterRestarts has restarted everything.
type muteCopy uint8

const (
	copyInBrowser muteCopy = iota
	copyOnCores
	copyInLog
)

func TestMuteWithoutAQuorumOutlivesEveryNodeAndClient(t *testing.T) {
	if err := checkMuteAfterRestarts(t, copyInBrowser); err != nil {
		t.Error(err)
	}
}

func TestMuteWithoutAQuorumOutlivesTheTeachersBrowserStorageToo(t *testing.T) {
	if err := checkMuteAfterRestarts(t, copyOnCores); err != nil {
		t.Error(err)
	}
}

func TestMuteThatIsReportedAsSavedOutlivesTheTeachersBrowserStorageToo(t *testing.T) {
	if err := checkMuteAfterRestarts(t, copyInLog); err != nil {
		t.Error(err)
	}
}

// checkMuteAfterRestarts mutes a speaker without a quorum, and restarts every core, relay and client. With copyInLog,
// the restart follows as soon as Status.UnsavedMutes is empty.
func checkMuteAfterRestarts(t *testing.T, kept muteCopy) error {
	c, teacher, speaker, viewer := startSettledClass(t, clusterOptions{hasCoreDisks: kept == copyOnCores})
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore)
	teacher.setMuted(speaker, true)
	c.RunFor(time.Second)
	teacher.checkMuted(speaker)
	isSaved := func() bool { return teacher.readStatus().UnsavedMutes == class.Mutes{} }
	teacher.failIf(isSaved(), "the mute is reported as saved without a quorum", teacher.muted)
	if kept == copyInLog {
		c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
		for elapsed := time.Duration(0); !isSaved(); elapsed += time.Millisecond {
			if c.RunFor(time.Millisecond); elapsed > 10*time.Second {
				t.Fatal("the mute is unsaved 10 s after the partition's end")
			}
		}
	}
	for _, p := range []*person{teacher, speaker, viewer} {
		p.process.Kill()
	}
	c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore)
	s := &muteScene{c, teacher, speaker, viewer}
	if kept != copyInBrowser {
		teacher.store = nil
	}
	s.reloadTeacher()
	s.reloadSpeaker()
	c.RunFor(4 * time.Second)
	return errors.Join(checkZero(s.teacher.countHeard(time.Second, s.speaker)[0], "frames of the muted speaker were played"),
		checkZero(len(c.storedMutes[firstCore])+len(c.storedMutes[secondCore]), "classes stay on the cores' disks after the commit"))
}

func TestJoinerGetsTheBoardFromTheTeacherOfAVeryLongSession(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	const strokeCount, batchSize = 37_000, 100
	for stroke := range uint64(strokeCount) {
		if teacher.submitRequest(makeDraw(stroke, 0, 180)); stroke%batchSize == batchSize-1 {
			teacher.commitRequest(class.Request{Kind: class.RequestBoard, Board: class.BoardOperation{Kind: class.BoardClear}})
		}
	}
	c.RunFor(3 * time.Second)
	c.processes[floorNode].Kill()
	c.restartNodes(firstCore, secondCore, firstRelay, secondRelay)
	joiner := c.joinStudents(1, cleanLink)[0]
	c.RunFor(30 * time.Second)
	joiner.failIf(joiner.state.Index != teacher.state.Index, "lacks events", joiner.state.Index)
	joiner.failIf(joiner.readStatus().MissingPageCount > 0 || !joiner.hasStateOf(teacher), "lacks pages", joiner.readStatus())
}

func TestViewerWhoseStandbyIsCutOffLeavesAReplacedTeacherWithinThreeSeconds(t *testing.T) {
	if err := checkViewersLeaveReplacedTeacher(t, 8, 2); err != nil {
		t.Error(err)
	}
}

func TestOnlyViewerLeavesAReplacedTeacherWithinThreeSeconds(t *testing.T) {
	if err := checkViewersLeaveReplacedTeacher(t, 1, 4); err != nil {
		t.Error(err)
	}
}

func checkViewersLeaveReplacedTeacher(t *testing.T, viewerCount int, firstSession uint64) error {
	const thirdRelay = thirdCore + 1
	c, first := startClass(t, clusterOptions{})
	c.addRelay(thirdRelay)
	// A session's number seeds the delays of its probes.
	c.sessionCount = firstSession - 1
	viewers, config := make([]*person, viewerCount), participant.Config{Relays: []link.NodeID{firstRelay, thirdRelay, secondRelay}}
	for index := range viewers {
		viewers[index] = c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("viewer-", index)), cleanLink, config)
		viewers[index].allowsEarlyStamps = true
	}
	c.RunFor(6 * time.Second)
	c.cutOffNodes(true, firstCore, firstRelay, thirdRelay)
	c.setPartition(true, first.process, secondCore)
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.setPartition(true, second.process, firstCore)
	answer, staleCount := second.commitRequest(makeDraw(1, 0, 4)), 0
	c.RunFor(3 * time.Second)
	for _, viewer := range viewers {
		if viewer.state.Index < answer.Index {
			staleCount++
		}
	}
	return checkZero(staleCount, "viewers lack the second session's stroke")
}
