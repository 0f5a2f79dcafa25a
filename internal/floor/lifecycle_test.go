package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestOnlyLiveTimeIsAttendedExceptInOldLogs(t *testing.T) {
	for countsLiveOnly, expectedSeconds := range map[bool]int{true: 50, false: 90} {
		s, epoch := newTestShard(t), class.EventIndex(0)
		batch := newVisitBatch(1, 15, newVisitStart("a", 1, 10))
		batch.Commands[0].Visits.CountsLiveOnly = countsLiveOnly
		s.applyBatch(21, batch)
		// The teacher is present from 20 to 40 s, and from 70 s.
		for index, user := range []class.UserID{"teacher", "", "teacher"} {
			claimedAt := toClassTime([]int{20, 40, 70}[index])
			s.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Previous: epoch, Holder: 7, Time: claimedAt, User: user}}})
			epoch = s.readClass(testRoute.ID).head.Epoch.Index
		}
		s.applyBatch(21, newVisitBatch(2, 100))
		s.requireAttended(map[class.UserID]int{"a": expectedSeconds})
	}
}

func TestCanceledQuizLeavesNoAnswer(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	canceled := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.requireAnswer(student, newQuizAnswer(canceled, 3), 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestCancelQuiz, QuizID: canceled}, 0)
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	s.requireAnswer(teacher, class.Request{Kind: class.RequestCancelQuiz, QuizID: canceled}, class.RefusalInvalid)
	s.requireAnswer(student, newQuizAnswer(id, 2), 0)
	s.finishQuiz(id)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestCancelQuiz, QuizID: id}, class.RefusalInvalid)
	expected := class.QuizResults{Correct: 2, Counts: [class.MaxOptionCount]uint32{0, 1}}
	results, quizzes := s.getPrompts().Quiz.Results, s.classes[testRoute.ID].quizzes.TakeSnapshot()
	if results != expected || len(quizzes) != 1 {
		t.Errorf("the results are %+v of %d quizzes, expected %+v of 1", results, len(quizzes), expected)
	}
}

func TestBanHidesThePublishedQuestion(t *testing.T) {
	s := newTestShard(t)
	s.claimEpoch(0, 7, testStamp)
	s.requireAnswer(newStudent("a"), newQuestion("Why?", 0), 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestPublishQuestion, Question: 1}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: "a"}, 0)
	if published := s.getPrompts().Question; published.ID != 0 {
		t.Errorf("%+v is published, expected nothing", published)
	}
}
