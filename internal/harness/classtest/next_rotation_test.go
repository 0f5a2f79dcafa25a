package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestTeacherRestoresPagesDuringTheNextKeyRotation(t *testing.T) {
	if err := checkPagesAfterKeyChanges(t, [][]uint64{{2, 1}, {2}, {2, 3}, {3, 2}}); err != nil {
		t.Error(err)
	}
}

func TestTeacherRestoresPagesAfterTwoKeyRotations(t *testing.T) {
	if err := checkPagesAfterKeyChanges(t, [][]uint64{{2, 1}, {2}, {3, 2}, {3}}); err != nil {
		t.Error(err)
	}
}

// checkPagesAfterKeyChanges installs each of keySets before the teacher has loaded its board again,
// and then restarts the cores and relays without a quorum.
func checkPagesAfterKeyChanges(t *testing.T, keySets [][]uint64) error {
	keyIDs := installSigningKeys(t)
	c := startSerialCluster(t, clusterOptions{})
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	teacher.waitUntilPlaying()
	teacher.showPages(2, 0)
	for stroke := range uint64(3000) {
		if request := makeDraw(stroke, 2, 180); stroke%15 == 14 {
			teacher.commitRequest(request)
		} else {
			teacher.submitRequest(request)
		}
	}
	for _, keySet := range keySets {
		*keyIDs = keySet
		c.reloadNodes()
		c.RunFor(2200 * time.Millisecond)
	}
	c.processes[floorNode].Kill()
	c.crashNodes(200*time.Millisecond, firstCore, secondCore, firstRelay, secondRelay)
	joiner := c.join(link.RoleStudent, "joiner", cleanLink)
	c.RunFor(45 * time.Second)
	joiner.checkHears(teacher)
	joiner.failIf(joiner.state.Index != teacher.state.Index, "lacks events", joiner.state.Index)
	if err := checkZero(joiner.readStatus().MissingPageCount, "pages are missing"); err != nil {
		return err
	}
	joiner.failIf(!joiner.hasStateOf(teacher), "the board differs from the teacher's", joiner.state.Index)
	return nil
}
