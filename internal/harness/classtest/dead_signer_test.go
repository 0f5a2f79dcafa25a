package classtest

import (
	"testing"
	"time"
)

func TestAnswerCountsAfterTheRevealAlthoughItsRelayHasDied(t *testing.T) {
	c, teacher, student, sequence := startQuizWithoutQuorum(t)
	c.restartNodes(firstRelay, secondRelay)
	c.setFloorCutOff(false)
	student.requireOutcome(sequence, 0)
	c.waitUntil("the answer is counted", 3*time.Second, func() bool {
		return teacher.state.Prompts.Quiz.Results.Counts[correctChoice-1] == 1
	})
}
