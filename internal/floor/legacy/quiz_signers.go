package legacy

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/timeline"
)

// Signer names the only recorder whose class.Receipt proves a student's answer after the reveal of FirstQuiz or a later quiz.
// It is fixed before the result is public, and signs one choice for each quiz, so the student has nothing left to choose.
type Signer struct {
	_          struct{} `cbor:",toarray"`
	RecorderID uint64
	FirstQuiz  class.EventIndex
}

// selectSigners precedes a reveal. It gives each student without an answer the recorder of the newest visit that may hold one.
func (b *Quizzes) selectSigners() {
	if !b.state.HasRules(replicated.RulesOfFormat6) {
		return
	}
	quiz := b.getNewest()
	deadline := quiz.Timing.getArrivalDeadline(b.getQuizClose(b.book.GetQuizCount() - 1))
	if id, isFound := b.register.FindDefaultAnswerHolder(deadline); isFound && b.state.HasRules(replicated.RulesOfFormat7) {
		quiz.Timing.DefaultSigner = &Signer{RecorderID: id, FirstQuiz: quiz.ID}
	}
	for member, id := range b.register.ListAnswerHolders(deadline, b.hasAnsweredNewest) {
		if signer := b.Sheets.Get(member).Signer; signer == nil || signer.RecorderID != id {
			b.Sheets.Modify(member).Signer = &Signer{RecorderID: id, FirstQuiz: quiz.ID}
		}
	}
}

func (b *Quizzes) hasAnsweredNewest(member roster.Index) bool {
	return b.book.GetChoice(b.book.GetQuizCount()-1, member) != 0
}

// mayLackAnswers reports whether the reveal that command requests must wait for answers that reached a node before deadline.
func (b *Quizzes) mayLackAnswers(command *QuizCommand, deadline timeline.ClassTime) bool {
	return b.register.MayLackAnswers(&attendance.RevealQuery{
		Cores: command.Cores, Now: command.Timing.ArrivedAt, ResumedAt: command.Timing.ResumedAt,
		Deadline: deadline, HasAnswered: b.hasAnsweredNewest,
	})
}

// hasSigned is false for a nil signer.
func (s *Signer) hasSigned(request *class.Request) bool {
	return s != nil && getSignerID(request) != 0 && getSignerID(request) == s.RecorderID && request.QuizID >= s.FirstQuiz
}
