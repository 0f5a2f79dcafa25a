package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestRevealWaitsForNoGateway(t *testing.T) {
	const relay, gateway = 21, 22
	s, gatewayReport, relayReport := newShardWithTimedQuiz(t), newVisitBatch(1, 15, newVisitStart("a", 1, 10)), newVisitBatch(1, 23)
	gatewayReport.Commands[0].Visits.IsWHEP = true
	relayReport.Commands[0].Visits.Periods = []attendance.NodePeriod{{Node: gateway, Start: toClassTime(10), End: toClassTime(23)}}
	s.applyBatch(gateway, gatewayReport)
	s.applyQuizTimeout(class.RequestCloseQuiz, 20)
	s.applyBatch(relay, relayReport)
	s.applyQuizTimeout(class.RequestRevealQuiz, 23)
	if phase := s.classes[testRoute.ID].head.Prompts.Quiz.Phase; phase != class.QuizRevealed {
		t.Errorf("the quiz has phase %d, expected %d", phase, class.QuizRevealed)
	}
}
