package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestRemovalOutlastsAPartitionInWhichTheCoresRestart(t *testing.T) {
	cores, relays := []link.NodeID{firstCore, secondCore}, []link.NodeID{firstRelay, secondRelay}
	for name, test := range map[string]struct {
		// restarted nodes restart in turn after restartDelay. cutOff nodes do not reach floor control again.
		restarted, cutOff []link.NodeID
		restartDelay      time.Duration
	}{
		"at the start":        {restarted: cores},
		"at the end":          {restarted: cores, restartDelay: class.RemovalDuration},
		"with cut-off relays": {restarted: cores, cutOff: relays, restartDelay: class.RemovalDuration},
		"with the relays":     {restarted: append(relays, cores...), restartDelay: class.RemovalDuration},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := startClass(t, withWallClock)
			c.join(link.RoleStudent, "student", cleanLink).waitUntilPlaying()
			c.setFloorCutOff(true)
			c.excludeThroughGateway(class.RequestRemove)
			c.RunFor(test.restartDelay)
			for _, node := range test.restarted {
				c.restartNodes(node)
				c.setFloorCutOff(true)
				c.RunFor(5 * time.Second)
			}
			c.RunFor(class.RemovalDuration - test.restartDelay)
			c.setFloorCutOff(false)
			c.setPartition(true, c.processes[floorNode], test.cutOff...)
			if c.RunFor(40 * time.Second); c.canStudentJoin() {
				t.Error("the student is admitted 40 s after the last visit")
			}
			if c.RunFor(30 * time.Second); !c.canStudentJoin() {
				t.Error("the student is refused over a minute after the removal's stamp")
			}
		})
	}
}
