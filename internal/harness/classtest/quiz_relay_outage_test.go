package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// answerThroughRelayOutage opens a quiz of 5 s, and lets a student answer as soon as it appears. The relays are cut off from the
// cores for partition from before the opening, and paused for pause from before the answer.
func answerThroughRelayOutage(t *testing.T, partition, pause time.Duration) (*person, uint32) {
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
	return student, sequence
}

func TestImmediateAnswerIsNeverLostInAnOutageOfAllRelays(t *testing.T) {
	t.Run("short outages", func(t *testing.T) {
		student, sequence := answerThroughRelayOutage(t, time.Second, time.Second)
		student.requireOutcome(sequence, 0)
	})
	t.Run("partition", func(t *testing.T) {
		student, sequence := answerThroughRelayOutage(t, 9*time.Second, 0)
		student.requireLateAnswerCounts(sequence)
	})
	t.Run("pause", func(t *testing.T) {
		student, sequence := answerThroughRelayOutage(t, 0, 9*time.Second)
		student.requireLateAnswerCounts(sequence)
	})
}
