package quizzes

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// ReadResults answers the class.RequestReadQuiz of a teacher or a moderator.
func (b *Book) ReadResults(id class.EventIndex) (class.QuizStatus, class.Refusal) {
	quizIndex := b.FindQuiz(id)
	if quizIndex < 0 {
		return class.QuizStatus{}, class.RefusalInvalid
	}
	status := class.QuizStatus{Results: *b.GetResults(quizIndex)}
	for index := range b.records {
		status.LateAnswerCount += b.records[index].LateCount
	}
	return status, 0
}

// ReadAnswer answers the class.RequestReadQuiz of a student.
func (b *Book) ReadAnswer(member roster.Index, id class.EventIndex) (class.QuizStatus, class.Refusal) {
	quizIndex := b.FindQuiz(id)
	if quizIndex < 0 {
		return class.QuizStatus{}, class.RefusalInvalid
	}
	return b.answers[quizIndex].getStatus(member), 0
}

// RecordAnswer stores the first answer of member to the quiz id, which counts unless the result is public. A copy of that answer is
// accepted at any later time, from any session, so the outcome does not depend on which transmission is answered. isForbidden is called
// only for a first answer.
func (b *Book) RecordAnswer(
	member roster.Index, id class.EventIndex, choice class.Choice, isForbidden func() bool,
) (class.QuizStatus, class.Refusal) {
	quizIndex := b.FindQuiz(id)
	if quizIndex < 0 || !b.AcceptsChoice(quizIndex, choice) {
		return class.QuizStatus{}, class.RefusalInvalid
	}
	switch stored := b.answers[quizIndex].getStatus(member); {
	case stored.Choice == choice:
		return stored, 0
	case stored.Choice != 0:
		return stored, class.RefusalAlreadyAnswered
	case isForbidden():
		return stored, class.RefusalForbidden
	case b.isResultSecret(id):
		b.CountChoice(quizIndex, member, choice)
		return class.QuizStatus{Choice: choice}, 0
	default:
		b.StoreLateChoice(quizIndex, member, choice)
		return class.QuizStatus{Choice: choice, IsLate: true}, 0
	}
}

// AcceptsChoice reports whether choice is a possible answer to the quiz with quizIndex.
func (b *Book) AcceptsChoice(quizIndex int, choice class.Choice) bool {
	return b.records[quizIndex].GetQuiz().AcceptsChoice(choice)
}

// GetChoice returns the answer of member that counts in the quiz with quizIndex, or 0.
func (b *Book) GetChoice(quizIndex int, member roster.Index) class.Choice {
	return b.answers[quizIndex].counted.getChoice(member)
}

// CountChoice makes choice the answer of member, who has none that counts yet.
func (b *Book) CountChoice(quizIndex int, member roster.Index, choice class.Choice) {
	b.register.EnrollStudent(member)
	b.answers[quizIndex].counted.setChoice(member, choice)
	b.records[quizIndex].countChoice(choice)
}

// StoreLateChoice stores choice as late, unless member has an answer.
func (b *Book) StoreLateChoice(quizIndex int, member roster.Index, choice class.Choice) {
	if answers := &b.answers[quizIndex]; answers.getStatus(member).Choice == 0 {
		b.register.EnrollStudent(member)
		answers.late.setChoice(member, choice)
		b.records[quizIndex].LateCount++
	}
}

// AcceptLateAnswers counts the late answer of user to the quiz id or, if user is empty, all late answers to it. It returns the recount
// that must follow, which is zero if nothing has changed. It refuses a quiz that does not exist, and a user who has not answered it.
func (b *Book) AcceptLateAnswers(id class.EventIndex, user class.UserID) (recount class.Event, refusal class.Refusal) {
	quizIndex := b.FindQuiz(id)
	if quizIndex < 0 {
		return class.Event{}, class.RefusalInvalid
	}
	record, answers := &b.records[quizIndex], &b.answers[quizIndex]
	first, end, previousCount := roster.Index(0), roster.Index(b.members.GetCount()), record.LateCount
	if user != "" {
		member, isMember := b.members.FindMember(user)
		if !isMember || answers.getStatus(member).Choice == 0 {
			return class.Event{}, class.RefusalInvalid
		}
		first, end = member, member+1
	}
	for member := first; member < end && record.LateCount > 0; member++ {
		if choice := answers.late.takeChoice(member); choice != 0 {
			b.CountChoice(quizIndex, member, choice)
			record.LateCount--
		}
	}
	if record.LateCount == previousCount {
		return class.Event{}, 0
	}
	return b.NewRecount(quizIndex), 0
}
