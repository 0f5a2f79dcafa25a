package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyTheReceiptOfTheLastVisitBeforeTheRevealCounts(t *testing.T) {
	const earlier, last, afterReveal = 21, 22, 23
	for _, signer := range []uint64{0, earlier, last, afterReveal} {
		s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(15))
		reportVisit := func(node link.NodeID) {
			batch := newVisitBatch(1, 12, newVisitStart("a", 1, 11))
			batch.Commands[0].Session = uint64(node)
			s.applyBatch(node, batch)
		}
		reportVisit(earlier)
		reportVisit(last)
		s.applyQuizTimeout(class.RequestCloseQuiz, 20)
		s.applyQuizTimeout(class.RequestRevealQuiz, 40)
		reportVisit(afterReveal)
		request.Receipt = class.Receipt{Time: toClassTime(15), Signer: signer}
		timing := quizzes.CommandTiming{ArrivedAt: toClassTime(45), RepeatedAt: toClassTime(45).Add(quizzes.ReceiptTimeout)}
		answer := s.applyTimedRequest(newStudent("a"), request, timing)[0].Answer
		if isAccepted := answer.Outcome == class.OutcomeAccepted; isAccepted != (signer == last) {
			t.Errorf("isAccepted = %t for the receipt of signer %d", isAccepted, signer)
		}
	}
}

func TestOnlyTheLastSilentRecorderSignsForAStudentWithoutAVisit(t *testing.T) {
	const earlier, last, live = 21, 22, 23
	for user, expected := range map[string]uint64{"known": earlier, "unknown": last} {
		for _, signer := range []uint64{0, earlier, last, live} {
			s, request := newShardWithTimedQuiz(t), newQuizAnswer(timedQuiz, 2, toClassTime(15))
			reportVisits := func(node link.NodeID, throughSeconds int, changes ...attendance.VisitChange) {
				batch := newVisitBatch(1, throughSeconds, changes...)
				batch.Commands[0].Session = uint64(node)
				s.applyBatch(node, batch)
			}
			reportVisits(last, 13)
			reportVisits(earlier, 12, newVisitStart("known", 1, 11))
			reportVisits(live, 39)
			s.applyQuizTimeout(class.RequestCloseQuiz, 20)
			s.applyQuizTimeout(class.RequestRevealQuiz, 40)
			request.Receipt = class.Receipt{Time: toClassTime(15), Signer: signer}
			timing := quizzes.CommandTiming{ArrivedAt: toClassTime(45), RepeatedAt: toClassTime(45).Add(quizzes.ReceiptTimeout)}
			answer := s.applyTimedRequest(newStudent(user), request, timing)[0].Answer
			if isAccepted := answer.Outcome == class.OutcomeAccepted; isAccepted != (signer == expected) {
				t.Errorf("isAccepted = %t for the %s student's receipt of signer %d", isAccepted, user, signer)
			}
		}
	}
}
