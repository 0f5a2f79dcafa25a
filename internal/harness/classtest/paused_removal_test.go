package classtest

import (
	"errors"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestRemovalEndsAfterItsMinuteAlthoughTheCoresArePaused(t *testing.T) {
	c, _ := startClass(t, withWallClock)
	c.RunFor(time.Second)
	c.processes[firstCore].Pause()
	c.processes[secondCore].Pause()
	c.excludeThroughGateway(class.RequestRemove)
	c.RunFor(class.RemovalDuration)
	c.processes[firstCore].Resume()
	c.processes[secondCore].Resume()
	c.RunFor(10 * time.Second)
	var err error
	if !c.canStudentJoin() {
		err = errors.New("the student is refused 70 s after the removal")
	}
	if c.RunFor(class.RemovalDuration); !c.canStudentJoin() {
		t.Fatal("the student is refused over a minute after the cores have resumed")
	}
	knownbug.ExpectFailure(t, "K21", err)
}
