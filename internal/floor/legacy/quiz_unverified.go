package legacy

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// UnverifiedChoice is the first choice with a timely receipt that the log got for the quiz QuizID.
type UnverifiedChoice struct {
	_      struct{} `cbor:",toarray"`
	QuizID class.EventIndex
	Choice class.Choice
}

// FindUnverifiedChoice returns the choice for one of UnverifiedQuizzes, or 0 if it precedes disk format 9.
func (s *Sheet) FindUnverifiedChoice(id class.EventIndex) class.Choice {
	for _, unverified := range s.UnverifiedChoices {
		if unverified.QuizID == id {
			return unverified.Choice
		}
	}
	return 0
}

// markUnverified stores the answer of command if it has a timely receipt.
func (b *Quizzes) markUnverified(quizIndex int, command *QuizCommand) {
	request := command.Request
	if slices.Contains(b.Sheets.Get(command.Author).UnverifiedQuizzes, request.QuizID) {
		return
	}
	if request.Receipt.Time == 0 || b.classifyAnswer(quizIndex, command) < answerUndated {
		return
	}
	b.register.EnrollStudent(command.Author)
	sheet := b.Sheets.Modify(command.Author)
	sheet.UnverifiedQuizzes = append(sheet.UnverifiedQuizzes, request.QuizID)
	if b.state.HasRules(replicated.RulesOfFormat9) {
		sheet.UnverifiedChoices = append(sheet.UnverifiedChoices, UnverifiedChoice{QuizID: request.QuizID, Choice: request.Choice})
	}
}

// clearUnverified follows the acceptance of the answer of command.
func (b *Quizzes) clearUnverified(command *QuizCommand) {
	id := command.Request.QuizID
	index := slices.Index(b.Sheets.Get(command.Author).UnverifiedQuizzes, id)
	if index >= 0 && b.state.HasRules(replicated.RulesOfFormat9) {
		sheet := b.Sheets.Modify(command.Author)
		sheet.UnverifiedQuizzes = slices.Delete(sheet.UnverifiedQuizzes, index, index+1)
		sheet.UnverifiedChoices = slices.DeleteFunc(sheet.UnverifiedChoices, func(c UnverifiedChoice) bool { return c.QuizID == id })
	}
}
