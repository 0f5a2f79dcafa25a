package floor

import (
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/report"
)

func (s *testShard) requireQuizStatus(user string, request class.Request, refusal class.Refusal, expected class.QuizStatus) {
	s.t.Helper()
	if status := s.requireAnswer(newStudent(user), request, refusal).Quiz; *status != expected {
		s.t.Fatalf("%s has the status %+v, expected %+v", user, *status, expected)
	}
}

func (s *testShard) requireLateAnswers(id class.EventIndex, expected ...report.LateAnswer) {
	s.t.Helper()
	count := s.requireAnswer(teacher, class.Request{Kind: class.RequestReadQuiz, QuizID: id}, 0).Quiz.LateAnswerCount
	if late := s.readAttendance().LateAnswers; !reflect.DeepEqual(late, expected) || int(count) != len(expected) {
		s.t.Fatalf("the report has the late answers %+v and the teacher counts %d, expected %+v", late, count, expected)
	}
}

func (s *testShard) acceptLateAnswers(id class.EventIndex, user class.UserID, expected class.Refusal) Command {
	s.t.Helper()
	write := s.prepareWrite(class.Request{Kind: class.RequestAcceptLateAnswers, QuizID: id, User: user})
	if answer := s.applyCopy(write).Answer; answer.Refusal != expected {
		s.t.Fatalf("the acceptance for %q has the answer %+v, expected refusal %d", user, answer, expected)
	}
	s.stampEvents()
	return write
}

func TestAnswerIsLateFromTheCommitOfTheReveal(t *testing.T) {
	s := newTestShard(t)
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.requireAnswer(teacher, class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, 0)
	s.applyTicks(revealTickCount - 1)
	s.requireQuizStatus("timely", newQuizAnswer(id, 1), 0, class.QuizStatus{Choice: 1})
	s.applyTicks(1)
	late := class.QuizStatus{Choice: 3, IsLate: true}
	s.requireQuizStatus("late", newQuizAnswer(id, 3), 0, late)
	s.requireAnswer(teacher, newOpenQuiz(0, 1), 0)
	s.requireQuizStatus("late", newQuizAnswer(id, 3), 0, late)
	s.requireQuizStatus("late", newQuizAnswer(id, 2), class.RefusalAlreadyAnswered, late)
	s.requireQuizStatus("late", class.Request{Kind: class.RequestReadQuiz, QuizID: id}, 0, late)
	s.requireQuizStatus("timely", newQuizAnswer(id, 1), 0, class.QuizStatus{Choice: 1})
	s.requireLateAnswers(id, report.LateAnswer{User: "late", QuizID: id, Choice: 3})
	if page := s.readAttendance(); page.Quizzes[0].Counts != [class.MaxOptionCount]uint32{1} || page.Students[1].Choices != nil {
		t.Errorf("the report is %+v, expected only the timely answer to count", page)
	}
}

func TestAcceptedLateAnswerCountsOnce(t *testing.T) {
	s := newTestShard(t)
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.finishQuiz(id)
	for index, user := range []string{"a", "b", "c"} {
		s.requireAnswer(newStudent(user), newQuizAnswer(id, class.Choice(index+1)), 0)
	}
	requireCounts := func(expected [class.MaxOptionCount]uint32) {
		t.Helper()
		if counts := s.getPrompts().Quiz.Results.Counts; counts != expected {
			t.Fatalf("students see the counts %v, expected %v", counts, expected)
		}
	}
	s.acceptLateAnswers(id+1, "", class.RefusalInvalid)
	s.acceptLateAnswers(id, "absent", class.RefusalInvalid)
	s.acceptLateAnswers(id, "b", 0)
	s.acceptLateAnswers(id, "b", 0)
	requireCounts([class.MaxOptionCount]uint32{0, 1})
	s.requireQuizStatus("b", newQuizAnswer(id, 2), 0, class.QuizStatus{Choice: 2})
	acceptance := s.acceptLateAnswers(id, "", 0)
	// A delayed copy of the write must not accept an answer that followed it.
	s.requireAnswer(newStudent("d"), newQuizAnswer(id, 2), 0)
	s.applyCopy(acceptance)
	s.requireLateAnswers(id, report.LateAnswer{User: "d", QuizID: id, Choice: 2})
	requireCounts([class.MaxOptionCount]uint32{1, 1, 1})
	records, err := DecodeAuditRecords(s.readFile(FirstAuditFile))
	if expected := (AuditRecord{Action: AuditAcceptAnswers, QuizID: id}); err != nil || !reflect.DeepEqual(records[0], expected) ||
		s.readClass(testRoute.ID).auditCount != 2 {
		t.Errorf("the audit records are %+v with error %v, expected two of %+v", records, err, expected)
	}
}

func TestAcceptedNumberIsRecountedAfterTheNextQuizHasOpened(t *testing.T) {
	s, number := newTestShard(t), replicated.RequireDecoded(class.ParseNumber("9.81"))
	opening := class.Request{Kind: class.RequestOpenQuiz, Quiz: &class.Quiz{Text: "g?", Kind: class.QuizNumeric}, Choice: number}
	id := s.requireAnswer(teacher, opening, 0).Index
	s.finishQuiz(id)
	next := s.requireAnswer(teacher, newOpenQuiz(0, 1), 0).Index
	s.requireQuizStatus("a", newQuizAnswer(id, number), 0, class.QuizStatus{Choice: number, IsLate: true})
	s.acceptLateAnswers(id, "", 0)
	s.requireQuizStatus("a", newQuizAnswer(id, number), 0, class.QuizStatus{Choice: number})
	events := s.ReadUpdate(testRoute.ID, next+1).Events
	if len(events) != 1 || events[0].QuizID != id || events[0].Results.Totals != (class.QuizTotals{AnswerCount: 1, CorrectCount: 1}) {
		t.Errorf("the events are %+v, expected one recount of quiz %d with a correct answer", events, id)
	}
}

func TestLateAnswersCanBeAcceptedFromTheEndUntilTheArchival(t *testing.T) {
	s := newTestShard(t)
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.requireAnswer(core, class.Request{Kind: class.RequestEnd}, 0)
	endIndex := s.readClass(testRoute.ID).head.Index
	for _, user := range []string{"a", "b"} {
		s.requireQuizStatus(user, newQuizAnswer(id, 2), 0, class.QuizStatus{Choice: 2, IsLate: true})
	}
	s.acceptLateAnswers(id, "a", 0)
	s.applyBatch(1, Batch{Archivals: []class.ID{testRoute.ID}})
	s.acceptLateAnswers(id, "b", class.RefusalClassEnded)
	page, expected := s.readAttendance(), []report.LateAnswer{{User: "b", QuizID: id, Choice: 2}}
	if !reflect.DeepEqual(page.LateAnswers, expected) || page.Quizzes[0].Counts[1] != 1 ||
		s.readClass(testRoute.ID).head.Index != endIndex {
		t.Errorf("the archived report is %+v, expected one answer that counts, the late ones %+v, and no event", page, expected)
	}
}
