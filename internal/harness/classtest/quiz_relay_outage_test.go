package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// checkAnswerThroughRelayOutage opens a quiz of 5 s, and lets a student answer as soon as it appears. The relays are cut off from the
// cores for partition from before the opening, and paused for pause from before the answer. It returns an error if that is refused.
func checkAnswerThroughRelayOutage(t *testing.T, partition, pause time.Duration) error {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(4 * time.Second)
	relays := []link.NodeID{firstRelay, secondRelay}
	for _, relay := range relays {
		c.setPartition(partition > 0, c.processes[relay], firstCore, secondCore)
	}
	teacher.openQuiz(5 * time.Second)
	c.RunFor(partition)
	for _, relay := range relays {
		c.setPartition(false, c.processes[relay], firstCore, secondCore)
	}
	student.waitUntilQuizPhase(class.QuizOpen)
	for _, relay := range relays {
		c.processes[relay].Pause()
	}
	sequence := student.tapOption(correctChoice)
	c.RunFor(pause)
	for _, relay := range relays {
		c.processes[relay].Resume()
	}
	c.RunFor(15 * time.Second)
	answer := student.answers[sequence]
	if answer.Refusal == class.RefusalQuizClosed {
		return fmt.Errorf("with a partition of %v and a pause of %v, an immediate answer is refused as late", partition, pause)
	}
	student.failIf(answer.Outcome != class.OutcomeAccepted, "unexpected answer", answer)
	return nil
}

func TestImmediateAnswerCountsThroughAnOutageOfAllRelays(t *testing.T) {
	t.Run("short outages", func(t *testing.T) {
		if err := checkAnswerThroughRelayOutage(t, time.Second, time.Second); err != nil {
			t.Error(err)
		}
	})
	t.Run("partition", func(t *testing.T) {
		knownbug.ExpectFailure(t, "K385", checkAnswerThroughRelayOutage(t, 9*time.Second, 0))
	})
	t.Run("pause", func(t *testing.T) {
		knownbug.ExpectFailure(t, "K385", checkAnswerThroughRelayOutage(t, 0, 9*time.Second))
	})
}
