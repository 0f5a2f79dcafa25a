package floor

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

var moderator = link.Identity{Class: testRoute, Role: link.RoleModerator, User: "moderator", Session: 1}

// testStamp is the stamp that requireAnswer gives every event.
const testStamp timeline.ClassTime = 100

func newOpenQuiz(duration time.Duration, correct class.Choice) class.Request {
	return class.Request{
		Kind: class.RequestOpenQuiz, Choice: correct,
		Quiz: &class.Quiz{Text: "2 + 2?", Options: []string{"3", "4", "5"}, Duration: duration},
	}
}

func newQuizAnswer(id class.EventIndex, choice class.Choice) class.Request {
	return class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: choice}
}

func (s *testShard) finishQuiz(id class.EventIndex) {
	s.t.Helper()
	s.requireAnswer(moderator, class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, 0)
	s.applyTicks(revealTickCount)
	s.stampEvents()
}

func (s *testShard) getPrompts() *class.Prompts { return &s.classes[testRoute.ID].final.Prompts }

func TestOnlyTheFirstQuizAnswerCounts(t *testing.T) {
	s, phone := newTestShard(t), newStudent("a")
	laptop := phone
	laptop.Session++
	id := s.requireAnswer(teacher, newOpenQuiz(0, 2), 0).Index
	first := newQuizAnswer(id, 3)
	first.Sequence = 100
	s.requireAnswer(phone, first, 0)
	s.requireAnswer(phone, first, 0)
	if status := s.requireAnswer(laptop, newQuizAnswer(id, 2), class.RefusalAlreadyAnswered).Quiz; status.Choice != 3 {
		t.Errorf("the refusal names choice %d, expected 3", status.Choice)
	}
	s.requireAnswer(newStudent("b"), newQuizAnswer(id, 4), class.RefusalInvalid)
	s.requireAnswer(newStudent("b"), newQuizAnswer(id+1, 2), class.RefusalInvalid)
	s.requireAnswer(newStudent("b"), newQuizAnswer(id, 2), 0)
	expected := class.QuizResults{Correct: 2, Counts: [class.MaxOptionCount]uint32{0, 1, 1}}
	for _, reader := range []link.Identity{teacher, moderator} {
		if results := s.requireAnswer(reader, class.Request{Kind: class.RequestReadQuiz, QuizID: id}, 0).Quiz.Results; results != expected {
			t.Errorf("%s reads %+v, expected %+v", reader.User, results, expected)
		}
	}
	s.finishQuiz(id)
	// The acknowledgement may have been lost with a leader.
	s.requireAnswer(phone, first, 0)
	if results := s.getPrompts().Quiz.Results; results != expected {
		t.Errorf("revealed results are %+v, expected %+v", results, expected)
	}
}

func TestOutputBeforeTheRevealDoesNotDependOnTheCorrectOption(t *testing.T) {
	collectOutput := func(correct class.Choice) []byte {
		s, student := newTestShard(t), newStudent("a")
		id := s.requireAnswer(teacher, newOpenQuiz(0, correct), 0).Index
		output := []any{
			Answer{s.requireAnswer(student, newQuizAnswer(id, 1), 0)},
			Answer{s.requireAnswer(student, newQuizAnswer(id, 2), class.RefusalAlreadyAnswered)},
		}
		s.requireAnswer(teacher, class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, 0)
		return EncodeBody(append(output,
			Answer{s.requireAnswer(student, class.Request{Kind: class.RequestReadQuiz, QuizID: id}, 0)},
			class.AppendState(nil, s.classes[testRoute.ID].final), s.ReadUpdate(testRoute.ID, 0), s.ReadUpdate(testRoute.ID, 1),
			s.readAttendance(),
		))
	}
	if first, second := collectOutput(1), collectOutput(2); !bytes.Equal(first, second) {
		t.Errorf("answers, snapshot, events or attendance differ:\n%x\n%x", first, second)
	}
}

func TestQuizAndQuestionRoles(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	id := s.requireAnswer(teacher, newOpenQuiz(0, 1), 0).Index
	for _, test := range []struct {
		request   class.Request
		forbidden []link.Identity
	}{
		{newOpenQuiz(0, 1), []link.Identity{student, moderator, core}},
		{class.Request{Kind: class.RequestCloseQuiz, QuizID: id}, []link.Identity{student}},
		{class.Request{Kind: class.RequestRevealQuiz, QuizID: id}, []link.Identity{student, moderator, teacher}},
		{newQuizAnswer(id, 1), []link.Identity{moderator, teacher, core}},
		{class.Request{Kind: class.RequestReadQuiz, QuizID: id}, []link.Identity{core}},
		{newQuestion("why?", 0), []link.Identity{moderator, teacher, core}},
		{class.Request{Kind: class.RequestListQuestions}, []link.Identity{student, core}},
		{class.Request{Kind: class.RequestPublishQuestion, Question: 1}, []link.Identity{student, core}},
		{class.Request{Kind: class.RequestHideQuestion}, []link.Identity{student, core}},
		{class.Request{Kind: class.RequestDismissQuestion, Question: 1}, []link.Identity{student, core}},
		{class.Request{Kind: class.RequestDismissQuestions, Question: 1}, []link.Identity{student, core}},
		{class.Request{Kind: class.RequestRecordAttendance}, []link.Identity{student, moderator, teacher}},
		{class.Request{Kind: class.RequestReadAttendance}, []link.Identity{student, moderator, teacher}},
		{class.Request{Kind: class.RequestDeleteAttendance}, []link.Identity{student, moderator, teacher}},
	} {
		for _, author := range test.forbidden {
			s.requireAnswer(author, test.request, class.RefusalForbidden)
		}
	}
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: student.User}, 0)
	s.requireAnswer(student, newQuizAnswer(id, 1), class.RefusalForbidden)
	s.requireAnswer(student, newQuestion("why?", 0), class.RefusalForbidden)
}

func TestQuizCountIsLimited(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestListHands}, 0)
	state := s.classes[testRoute.ID]
	state.quizzes = quizzes.New(state.state, state.members, state.register, make([]quizzes.Record, quizzes.MaxCount-1))
	s.finishQuiz(s.requireAnswer(teacher, newOpenQuiz(0, 1), 0).Index)
	s.requireAnswer(teacher, newOpenQuiz(0, 1), class.RefusalLimitReached)
}

func newQuestion(text string, at time.Duration) class.Request {
	return class.Request{Kind: class.RequestAskQuestion, Text: text, Time: testStamp.Add(at)}
}

// listQuestions returns the IDs and authors of all pages.
func (s *testShard) listQuestions() (listed string) {
	s.t.Helper()
	for after := class.QuestionID(0); ; {
		answer := s.requireAnswer(moderator, class.Request{Kind: class.RequestListQuestions, Question: after}, 0)
		if size := len(class.AppendAnswer(nil, &answer)); size > class.MaxEncodedSize {
			s.t.Fatalf("a page of questions has %d bytes", size)
		}
		if len(answer.Questions.Questions) == 0 {
			return listed
		}
		for _, question := range answer.Questions.Questions {
			after, listed = question.ID, listed+fmt.Sprintf("%d%s ", question.ID, question.Name)
		}
	}
}

func TestQuestionsArePrivateUntilPublished(t *testing.T) {
	s := newTestShard(t)
	for index, user := range []string{"a", "b", "c", "d", "e", "f"} {
		request := newQuestion(strings.Repeat("я", 80*index+1), 0)
		request.Sequence = 1
		s.requireAnswer(newStudent(user), request, 0)
		s.requireAnswer(newStudent(user), request, 0)
	}
	if listed, update := s.listQuestions(), s.ReadUpdate(testRoute.ID, 0); listed != "1A 2B 3C 4D 5E 6F " || update.First != 1 ||
		len(update.Events) > 0 || bytes.Contains(class.AppendState(nil, s.classes[testRoute.ID].final), []byte("я")) {
		t.Fatalf("questions are %q, and cores get %+v", listed, update)
	}
	s.requireAnswer(teacher, class.Request{Kind: class.RequestPublishQuestion, Question: 1}, 0)
	if published, expected := s.getPrompts().Question, (class.Question{ID: 1, User: "a", Name: "A", Text: "я"}); published != expected {
		t.Errorf("published question is %+v, expected %+v", published, expected)
	}
	s.requireAnswer(moderator, class.Request{Kind: class.RequestPublishQuestion, Question: 1}, class.RefusalInvalid)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestDismissQuestion, Question: 5}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestDismissQuestions, Question: 3}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: "f"}, 0)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestHideQuestion}, 0)
	if listed := s.listQuestions(); listed != "4D " || s.getPrompts().Question.ID != 0 {
		t.Errorf("questions are %q and %+v is published, expected only 4D waiting", listed, s.getPrompts().Question)
	}
}

func TestQuestionLimitsHoldAcrossSessions(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	for at := time.Duration(0); at < questions.MaxStudentCount*class.QuestionInterval; at += class.QuestionInterval {
		s.requireAnswer(student, newQuestion("why?", at), 0)
		student.Session++
		s.requireAnswer(student, newQuestion("why?", at+class.QuestionInterval-time.Millisecond), class.RefusalTooManyQuestions)
	}
	s.requireAnswer(student, newQuestion("why?", time.Hour), class.RefusalTooManyQuestions)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestDismissQuestion, Question: 2}, 0)
	s.requireAnswer(student, newQuestion("why?", time.Hour), 0)

	for state := s.classes[testRoute.ID]; len(state.questions.TakeSnapshot().Questions) < questions.MaxCount; {
		author := state.members.AddMember(roster.Person{User: class.UserID(fmt.Sprint(state.members.GetCount()))})
		state.questions.AddQuestion(author, new(newQuestion("why?", 0)))
	}
	s.requireAnswer(newStudent("b"), newQuestion("why?", 0), class.RefusalLimitReached)
}

// requireUnstampedAnswer requires that request is accepted, and stamps nothing.
func (s *testShard) requireUnstampedAnswer(author link.Identity, request class.Request) {
	s.t.Helper()
	if results := s.applyRequest(author, request); len(results) != 1 || results[0].Answer.Outcome != class.OutcomeAccepted {
		s.t.Fatalf("request %+v: results are %+v, expected one acceptance", request, results)
	}
}
