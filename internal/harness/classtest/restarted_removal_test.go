package classtest

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

func TestRemovalOutlastsAPartitionInWhichTheCoresRestart(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	c.join(link.RoleStudent, "student", cleanLink).waitUntilPlaying()
	c.setFloorCutOff(true)
	c.excludeThroughGateway(class.RequestRemove)
	for _, node := range []link.NodeID{firstCore, secondCore} {
		c.restartNodes(node)
		c.setFloorCutOff(true)
		c.RunFor(5 * time.Second)
	}
	c.RunFor(class.RemovalDuration)
	c.setFloorCutOff(false)
	c.RunFor(40 * time.Second)
	var err error
	if c.canStudentJoin() {
		err = errors.New("the student is admitted 40 s after the last visit")
	}
	knownbug.ExpectFailure(t, "K271", err)
	if c.RunFor(30 * time.Second); !c.canStudentJoin() {
		t.Error("the student is refused over a minute after the removal's stamp")
	}
}
