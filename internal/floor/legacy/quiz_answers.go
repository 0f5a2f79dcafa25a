package legacy

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// ApplyAnswer applies a student's class.RequestAnswerQuiz. It calls isForbidden only for an answer that could still be recorded.
// A student's first answer is kept, if it is admitted.
func (b *Quizzes) ApplyAnswer(command *QuizCommand, isForbidden func() bool) {
	request, quizIndex := command.Request, b.book.FindQuiz(command.Request.QuizID)
	switch {
	case b.isAnswerUndecided(command):
		b.recordWait(command)
	case quizIndex < 0 || !b.book.AcceptsChoice(quizIndex, request.Choice):
	case b.book.GetChoice(quizIndex, command.Author) != 0 || b.refusesAllAnswers() || isForbidden():
	case b.admitChoice(quizIndex, command):
		b.book.CountChoice(quizIndex, command.Author, request.Choice)
		b.clearUnverified(command)
		b.scheduleRecount(request.QuizID)
	case b.state.HasRules(replicated.RulesOfFormat8):
		// An answer with a timely receipt was not late, but the student may hold a receipt for each option.
		b.markUnverified(quizIndex, command)
	}
}

// refusesAllAnswers reports whether the class has ended in a log from before disk format 9.
func (b *Quizzes) refusesAllAnswers() bool {
	return b.state.Head.Ended && !b.state.HasRules(replicated.RulesOfFormat9)
}

// isResultSecret reports whether the quiz id is in progress. The end of the class publishes its result, as a reveal does.
func (b *Quizzes) isResultSecret(id class.EventIndex) bool {
	return b.isUnrevealed(id) && !b.state.Head.Ended
}

func (b *Quizzes) isUnrevealed(id class.EventIndex) bool {
	current := &b.state.Head.Prompts.Quiz
	return current.ID == id && current.IsInProgress()
}

// admitChoice reports whether an answer was chosen before the close, and reached a node before anyone could know the result.
func (b *Quizzes) admitChoice(quizIndex int, command *QuizCommand) bool {
	id, timeliness := command.Request.QuizID, b.classifyAnswer(quizIndex, command)
	if timeliness == answerChosenLate || b.isResultSecret(id) {
		// Only in a log of formats 1 to 3 does an answer that has arrived late get here.
		return timeliness != answerChosenLate
	}
	isProven := timeliness == answerRetained || timeliness == answerTimely && !b.state.HasRules(replicated.RulesOfFormat4)
	hasClose := b.getAnswerLimits(quizIndex).closesAt != 0
	if isProven && hasClose && command.Request.Receipt.Time != 0 && b.Sheets.Get(command.Author).LateQuiz < id {
		return true
	}
	// A refusal is final, although another node may still hold a copy with an earlier receipt.
	if b.state.HasRules(replicated.RulesOfFormat3) {
		sheet := b.Sheets.Modify(command.Author)
		sheet.LateQuiz = max(sheet.LateQuiz, id)
	}
	return false
}

type answerTimeliness uint8

const (
	answerChosenLate answerTimeliness = iota
	answerArrivedLate
	// answerUndated is timely if the clock of its node has jumped, and late if that node was paused.
	answerUndated
	// answerTimely has a timely receipt. That does not bind the student, who may hold one for each option.
	answerTimely
	// answerRetained comes from a node that has retained it since a timely arrival, or has the receipt of the student's Signer.
	answerRetained
)

func (b *Quizzes) classifyAnswer(quizIndex int, command *QuizCommand) answerTimeliness {
	switch limits := b.getAnswerLimits(quizIndex); {
	case limits.closesAt == 0:
		return answerTimely
	case command.Request.Time >= limits.closesAt:
		return answerChosenLate
	case command.Request.Receipt.Time >= limits.arrivalDeadline:
		if earliest := command.Timing.EarliestArrival; earliest != 0 && earliest < limits.arrivalDeadline {
			return answerUndated
		}
		return answerArrivedLate
	case command.Request.Receipt.Time >= limits.secretUntil:
		return answerTimely
	case command.Timing.IsRetained && command.Timing.ArrivedAt < limits.secretUntil,
		cmp.Or(b.Sheets.Get(command.Author).Signer, b.getRecord(quizIndex).Timing.DefaultSigner).hasSigned(command.Request):
		return answerRetained
	default:
		return answerTimely
	}
}

// isAnswerUndecided reports whether a later entry can still change the outcome of a student's answer.
func (b *Quizzes) isAnswerUndecided(command *QuizCommand) bool {
	id := command.Request.QuizID
	if !b.state.HasRules(replicated.RulesOfFormat4) {
		return b.isQuizTimeUnknown(id)
	}
	quizIndex := b.book.FindQuiz(id)
	if quizIndex < 0 || b.refusesAllAnswers() || b.book.GetChoice(quizIndex, command.Author) != 0 ||
		b.Sheets.Get(command.Author).LateQuiz >= id {
		return false
	}
	timing, current, timeliness := &b.getRecord(quizIndex).Timing, &b.state.Head.Prompts.Quiz, b.classifyAnswer(quizIndex, command)
	mayFollowClose := timing.CloseIndex > b.state.Final.Index && b.state.Head.Epoch.Index != 0 &&
		command.Request.Time >= timing.CloseRequestedAt
	switch {
	case b.isQuizTimeUnknown(id) || timing.ExtensionIndex > b.state.Final.Index || mayFollowClose:
		return true
	case b.isResultSecret(id):
		// The answer may only seem late because of a step that no core has reported yet.
		return timeliness == answerArrivedLate || timeliness == answerUndated ||
			timeliness == answerChosenLate && current.Phase == class.QuizOpen
	case b.state.Final.Ended && command.Request.Receipt.Time >= b.getAnswerLimits(quizIndex).secretUntil:
		// No copy can prove it.
		return false
	default:
		return (timeliness == answerTimely || timeliness == answerUndated) && command.Request.Receipt.Time != 0 &&
			b.measureWait(command) < receiptTimeout
	}
}

// measureWait returns the time for which an answer has waited at its node, or since recordWait if that is longer.
func (b *Quizzes) measureWait(command *QuizCommand) time.Duration {
	timing := &command.Timing
	if sheet := b.Sheets.Get(command.Author); sheet.WaitingQuiz == command.Request.QuizID && sheet.WaitingSince < timing.ArrivedAt {
		return max(timing.RepeatedAt, timing.ArrivedAt).Sub(sheet.WaitingSince)
	}
	return timing.RepeatedAt.Sub(timing.ArrivedAt)
}

// recordWait takes each undecided answer. A client without a result tries other nodes, which must not restart receiptTimeout.
// It can also leave before the refusal, so the answer is marked as unverified at once.
func (b *Quizzes) recordWait(command *QuizCommand) {
	id := command.Request.QuizID
	if b.isResultSecret(id) || command.Timing.ArrivedAt == 0 || !b.state.HasRules(replicated.RulesOfFormat8) {
		return
	}
	quizIndex := b.book.FindQuiz(id)
	if b.state.HasRules(replicated.RulesOfFormat9) && b.book.AcceptsChoice(quizIndex, command.Request.Choice) {
		b.markUnverified(quizIndex, command)
	}
	if b.Sheets.Get(command.Author).WaitingQuiz < id {
		sheet := b.Sheets.Modify(command.Author)
		sheet.WaitingQuiz, sheet.WaitingSince = id, command.Timing.ArrivedAt
	}
}
