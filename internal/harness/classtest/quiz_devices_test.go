package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// The answer of the first device, which the second replaces, stays pending at its relay.
func TestAnswerThatCountsIsTheOneThatTheLaterOfTwoDevicesIsTold(t *testing.T) {
	for _, isFirstRelayLate := range []bool{false, true} {
		t.Run(fmt.Sprint("isFirstRelayLate=", isFirstRelayLate), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			id := teacher.openQuiz(0)
			var device *person
			var sequence uint32
			for index, relay := range []link.NodeID{firstRelay, secondRelay} {
				device = c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{relay}})
				device.waitUntilQuizPhase(class.QuizOpen)
				c.processes[floorNode].Kill()
				sequence = device.submitRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: class.Choice(index + 1)})
				c.RunFor(2 * time.Second)
			}
			lateRelay, expected := secondRelay, class.Choice(1)
			if isFirstRelayLate {
				lateRelay, expected = firstRelay, 2
			}
			c.processes[lateRelay].Pause()
			c.restartNodes(floorNode)
			c.RunFor(2 * time.Second)
			c.processes[lateRelay].Resume()
			c.RunFor(3 * time.Second)
			teacher.commitRequest(class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
			teacher.waitUntilQuizPhase(class.QuizRevealed)
			var expectedCounts [class.MaxOptionCount]uint32
			expectedCounts[expected-1] = 1
			answer, counts := device.answers[sequence], teacher.state.Prompts.Quiz.Results.Counts
			if answer.Quiz == nil || answer.Quiz.Choice != expected || counts != expectedCounts {
				t.Errorf("the device has the status %+v, and the counts are %v, expected only choice %d", answer.Quiz, counts, expected)
			}
		})
	}
}
