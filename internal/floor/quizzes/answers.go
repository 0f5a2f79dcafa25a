package quizzes

import (
	"cmp"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// ReadResults answers the class.RequestReadQuiz of a teacher or a moderator.
func (b *Book) ReadResults(request *class.Request) (*class.QuizStatus, class.Refusal) {
	quizIndex := b.findQuiz(request.QuizID)
	if quizIndex < 0 {
		return nil, class.RefusalInvalid
	}
	return &class.QuizStatus{Results: *b.records[quizIndex].GetResults()}, 0
}

// ApplyStudentRequest applies a student's class.RequestAnswerQuiz or class.RequestReadQuiz. It calls isForbidden only for an answer
// that could still be recorded.
func (b *Book) ApplyStudentRequest(command *Command, isForbidden func() bool) (status *class.QuizStatus, refusal class.Refusal) {
	quizIndex := b.findQuiz(command.Request.QuizID)
	switch {
	case quizIndex < 0 || command.Request.Choice != 0 && !b.records[quizIndex].GetQuiz().AcceptsChoice(command.Request.Choice):
		return nil, class.RefusalInvalid
	case command.Request.Kind != class.RequestAnswerQuiz:
	case b.choices[quizIndex].getChoice(command.Author) == 0 && !b.refusesAllAnswers() && isForbidden():
		refusal = class.RefusalForbidden
	default:
		refusal = b.recordChoice(quizIndex, command)
	}
	return &class.QuizStatus{Choice: b.choices[quizIndex].getChoice(command.Author)}, refusal
}

// recordChoice keeps a student's first answer. A copy of it is accepted at any later time, from any
// session, so its outcome does not depend on which transmission is answered.
func (b *Book) recordChoice(quizIndex int, command *Command) class.Refusal {
	request := command.Request
	switch recorded := b.choices[quizIndex].getChoice(command.Author); {
	case recorded == request.Choice:
		return 0
	case recorded != 0:
		return class.RefusalAlreadyAnswered
	case b.refusesAllAnswers():
		return class.RefusalClassEnded
	case !b.admitChoice(quizIndex, command):
		return b.refuseChoice(quizIndex, command)
	}
	b.register.EnrollStudent(command.Author)
	b.choices[quizIndex].setChoice(command.Author, request.Choice)
	b.records[quizIndex].countChoice(request.Choice)
	b.clearUnverified(command)
	b.scheduleRecount(request.QuizID)
	return 0
}

// refusesAllAnswers reports whether the class has ended in a log from before disk format 9.
func (b *Book) refusesAllAnswers() bool {
	return b.state.Head.Ended && !b.state.HasRules(replicated.RulesOfFormat9)
}

// isResultSecret reports whether the quiz id is in progress. The end of the class publishes its result, as a reveal does.
func (b *Book) isResultSecret(id class.EventIndex) bool {
	return b.isUnrevealed(id) && !b.state.Head.Ended
}

func (b *Book) isUnrevealed(id class.EventIndex) bool {
	current := &b.state.Head.Prompts.Quiz
	return current.ID == id && current.IsInProgress()
}

// admitChoice reports whether an answer was chosen before the close, and reached a node before anyone could know the result.
func (b *Book) admitChoice(quizIndex int, command *Command) bool {
	id, timeliness := command.Request.QuizID, b.classifyAnswer(quizIndex, command)
	if timeliness == answerChosenLate || b.isResultSecret(id) {
		// Only in a log of formats 1 to 3 does an answer that has arrived late get here.
		return timeliness != answerChosenLate
	}
	isProven := timeliness == answerRetained || timeliness == answerTimely && !b.state.HasRules(replicated.RulesOfFormat4)
	hasClose := b.getAnswerLimits(quizIndex).closesAt != 0
	if isProven && hasClose && command.Request.Receipt.Time != 0 && b.sheets.Get(command.Author).LateQuiz < id {
		return true
	}
	// A refusal is final, although another node may still hold a copy with an earlier receipt.
	if b.state.HasRules(replicated.RulesOfFormat3) {
		sheet := b.sheets.Modify(command.Author)
		sheet.LateQuiz = max(sheet.LateQuiz, id)
	}
	return false
}

// refuseChoice returns the refusal of an answer that admitChoice has rejected. An answer with a timely receipt was not late, but
// the student may hold a receipt for each option. So it is not scored, and the attendance report lists it as unverified.
func (b *Book) refuseChoice(quizIndex int, command *Command) class.Refusal {
	switch {
	case b.state.HasRules(replicated.RulesOfFormat8) && b.markUnverified(quizIndex, command):
		return class.RefusalAnswerUnverified
	case b.state.Head.Ended:
		return class.RefusalClassEnded
	default:
		return class.RefusalQuizClosed
	}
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

func (b *Book) classifyAnswer(quizIndex int, command *Command) answerTimeliness {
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
		cmp.Or(b.sheets.Get(command.Author).Signer, b.records[quizIndex].Timing.DefaultSigner).hasSigned(command.Request):
		return answerRetained
	default:
		return answerTimely
	}
}

// IsAnswerUndecided reports whether a later entry can still change the outcome of a student's answer.
func (b *Book) IsAnswerUndecided(command *Command) bool {
	id := command.Request.QuizID
	if !b.state.HasRules(replicated.RulesOfFormat4) {
		return b.isQuizTimeUnknown(id)
	}
	quizIndex := b.findQuiz(id)
	if quizIndex < 0 || b.refusesAllAnswers() || b.choices[quizIndex].getChoice(command.Author) != 0 ||
		b.sheets.Get(command.Author).LateQuiz >= id {
		return false
	}
	timing, current, timeliness := &b.records[quizIndex].Timing, &b.state.Head.Prompts.Quiz, b.classifyAnswer(quizIndex, command)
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
			b.measureWait(command) < ReceiptTimeout
	}
}

// IsAnswerAbandoned reports whether an undecided answer has no author to refuse, and waits only for the copy of the node that signed it.
func (b *Book) IsAnswerAbandoned(command Command) bool {
	command.Timing.RepeatedAt = command.Timing.ArrivedAt.Add(ReceiptTimeout)
	return command.Timing.IsAbandoned && !b.IsAnswerUndecided(&command)
}

// measureWait returns the time for which an answer has waited at its node, or since RecordWait if that is longer.
func (b *Book) measureWait(command *Command) time.Duration {
	timing := &command.Timing
	if sheet := b.sheets.Get(command.Author); sheet.WaitingQuiz == command.Request.QuizID && sheet.WaitingSince < timing.ArrivedAt {
		return max(timing.RepeatedAt, timing.ArrivedAt).Sub(sheet.WaitingSince)
	}
	return timing.RepeatedAt.Sub(timing.ArrivedAt)
}

// RecordWait takes each undecided answer. A client without a result tries other nodes, which must not restart ReceiptTimeout.
// It can also leave before the refusal, so the answer is marked as unverified at once.
func (b *Book) RecordWait(command *Command) {
	id := command.Request.QuizID
	if b.isResultSecret(id) || command.Timing.ArrivedAt == 0 || !b.state.HasRules(replicated.RulesOfFormat8) {
		return
	}
	quizIndex := b.findQuiz(id)
	if b.state.HasRules(replicated.RulesOfFormat9) && b.records[quizIndex].GetQuiz().AcceptsChoice(command.Request.Choice) {
		b.markUnverified(quizIndex, command)
	}
	if b.sheets.Get(command.Author).WaitingQuiz < id {
		sheet := b.sheets.Modify(command.Author)
		sheet.WaitingQuiz, sheet.WaitingSince = id, command.Timing.ArrivedAt
	}
}
