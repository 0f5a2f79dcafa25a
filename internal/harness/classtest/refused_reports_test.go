package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/replica"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// filteredFloorNode is a floor node that can lack the key of the relays' proofs.
type filteredFloorNode struct {
	*replica.Node
	cluster *cluster
}

func (n filteredFloorNode) HandleMessage(now timeline.Instant, from link.Address, message []byte) {
	if n.cluster.lacksProofKey && (from.Node == firstRelay || from.Node == secondRelay) {
		message = floor.RelayFilter{
			VerifySession: func(link.SessionClaim, link.Proof) bool { return false },
			VerifyRequest: func(*link.Identity, *class.Request, link.Proof) bool { return false },
			VerifyRoute:   func(link.ClassRoute) bool { return false },
		}.FilterMessage(message)
	}
	if message != nil {
		n.Node.HandleMessage(now, from, message)
	}
}

func TestAnswerAtARelayWhoseReportsAreRefusedIsStoredOnceTheKeyIsLoaded(t *testing.T) {
	for _, isVisitReported := range []bool{false, true} {
		for _, keyDelay := range []time.Duration{2 * time.Second, 48 * time.Second} {
			t.Run(fmt.Sprint(isVisitReported, " ", keyDelay), func(t *testing.T) {
				c, teacher := startClass(t, clusterOptions{})
				c.lacksProofKey = !isVisitReported
				student := c.joinStudents(1, cleanLink)[0]
				c.RunFor(4 * time.Second)
				c.lacksProofKey = true
				c.setPartition(true, student.process, firstCore, secondCore)
				teacher.openQuiz(5 * time.Second)
				student.waitUntilQuizPhase(class.QuizOpen)
				sequence := student.tapOption(correctChoice)
				c.RunFor(keyDelay)
				answer := student.answers[sequence]
				student.failIf(answer.Outcome != class.OutcomePending, "expected a pending answer", answer)
				c.lacksProofKey = false
				student.requireStored(sequence, teacher.state.Prompts.Quiz.Phase == class.QuizRevealed)
			})
		}
	}
}
