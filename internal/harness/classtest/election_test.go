package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestSecondSessionGetsNoSealDuringAnElection(t *testing.T) {
	c, first, _, viewer := startSettledClass(t, clusterOptions{})
	oldEpoch, observer := first.state.Epoch.Index, c.addObserver()
	c.processes[floorNode].Pause()
	first.submitRequest(makeDraw(1, 0, 4))
	second := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(2500 * time.Millisecond)
	if sealed := observer.upstream.Attestations[wire.AttestationSeal].Version; sealed == uint32(oldEpoch) {
		t.Errorf("epoch %d has been sealed within the time of a leader's failover", oldEpoch)
	}
	c.processes[floorNode].Resume()
	first.waitUntilDismissed(wire.DismissalReplaced)
	c.RunFor(2 * time.Second)
	viewer.checkShowsVideo(second)
}
