package classtest

import (
	"testing"
	"time"
)

func TestSpeakerIsHeardAfterARelayHasAdvancedItsClassClock(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	// The student follows this step at once, and needs 20 s to slew back.
	c.processes[firstRelay].StepClock(400 * time.Millisecond)
	c.RunFor(3 * time.Second)
	teacher.promoteStudent(student)
	c.RunFor(time.Second)
	for range 20 {
		teacher.checkHears(student)
	}
}
