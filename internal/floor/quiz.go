package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// MaxQuizCount bounds the quizzes of one class.
const MaxQuizCount = 200

// QuizRecord is a quiz with its results. Only floor control has the results before EventQuizReveal.
type QuizRecord struct {
	ID      class.EventIndex             `cbor:"1,keyasint"`
	Text    string                       `cbor:"2,keyasint"`
	Options []string                     `cbor:"3,keyasint"`
	Correct class.Choice                 `cbor:"4,keyasint"`
	Counts  [class.MaxOptionCount]uint32 `cbor:"5,keyasint"`
	// ClosesAt is set when the next quiz opens.
	ClosesAt timeline.ClassTime `cbor:"6,keyasint,omitempty"`
	Timing   quizTiming         `cbor:"7,keyasint,omitzero"`
}

func (r *QuizRecord) getResults() class.QuizResults {
	return class.QuizResults{Correct: r.Correct, Counts: r.Counts}
}

// startQuiz records the quiz of request, and returns the event that must be appended next.
func (c *classState) startQuiz(request *class.Request) (class.Event, class.Refusal) {
	if c.head.Prompts.Quiz.IsInProgress() {
		return class.Event{}, class.RefusalQuizInProgress
	}
	if len(c.quizzes) >= MaxQuizCount {
		return class.Event{}, class.RefusalLimitReached
	}
	if count := len(c.quizzes); count > 0 && c.shard.conditions.HasRules(RulesOfFormat3) {
		c.quizzes[count-1].ClosesAt = c.getQuizClose(count - 1)
	}
	c.quizzes = append(c.quizzes, QuizRecord{
		ID: c.head.Index + 1, Text: request.Quiz.Text, Options: request.Quiz.Options, Correct: request.Choice,
	})
	if c.shard.conditions.HasRules(RulesOfFormat6) {
		c.quizzes[len(c.quizzes)-1].Timing.OpenedUnixSeconds = c.shard.conditions.UnixSeconds
	}
	if c.shard.conditions.HasRules(RulesOfFormat7) && c.shard.conditions.UnixSeconds != 0 {
		c.quizzes[len(c.quizzes)-1].Timing.LogClock = &quizLogClock{}
	}
	return class.Event{Kind: class.EventQuizOpen, Quiz: request.Quiz}, 0
}

// cancelQuiz discards the record of the quiz in progress with its answers, and returns the event that must be appended next.
func (c *classState) cancelQuiz(id class.EventIndex) (class.Event, class.Refusal) {
	if current := &c.head.Prompts.Quiz; current.ID != id || !current.IsInProgress() {
		return class.Event{}, class.RefusalInvalid
	}
	c.quizzes = c.quizzes[:len(c.quizzes)-1]
	for _, student := range c.students {
		student.Choices = student.Choices[:min(len(student.Choices), len(c.quizzes))]
	}
	return class.Event{Kind: class.EventQuizCancel}, 0
}

// decideQuizPhase returns the event that closes or reveals the quiz of command, which is zero if the
// quiz is not in the phase before that.
func (c *classState) decideQuizPhase(command *Command) class.Event {
	request := &command.Request
	switch quiz := &c.head.Prompts.Quiz; {
	case quiz.ID != request.QuizID:
	case request.Kind == class.RequestCloseQuiz && quiz.Phase == class.QuizOpen:
		if c.shard.conditions.HasRules(RulesOfFormat4) {
			timing := &c.quizzes[len(c.quizzes)-1].Timing
			timing.CloseIndex, timing.CloseRequestedAt = c.head.Index+1, command.Timing.ArrivedAt
		}
		return class.Event{Kind: class.EventQuizClose}
	case request.Kind == class.RequestRevealQuiz && quiz.Phase == class.QuizClosed:
		c.selectSigners()
		return class.Event{Kind: class.EventQuizReveal, Results: new(c.quizzes[len(c.quizzes)-1].getResults())}
	}
	return class.Event{}
}

// findQuiz returns the index of the quiz id in quizzes, or -1.
func (c *classState) findQuiz(id class.EventIndex) int {
	return slices.IndexFunc(c.quizzes, func(quiz QuizRecord) bool { return quiz.ID == id })
}

// applyQuizRequest applies RequestAnswerQuiz or RequestReadQuiz.
func (c *classState) applyQuizRequest(author *member, command *Command) class.Answer {
	request := &command.Request.Request
	quizIndex := c.findQuiz(request.QuizID)
	if quizIndex < 0 || int(request.Choice) > len(c.quizzes[quizIndex].Options) {
		return newRefusal(class.RefusalInvalid)
	}
	answer := class.Answer{Outcome: class.OutcomeAccepted}
	if command.Role != link.RoleStudent {
		answer.Quiz = &class.QuizStatus{Results: c.quizzes[quizIndex].getResults()}
		return answer
	}
	if request.Kind == class.RequestAnswerQuiz {
		if author.getChoice(quizIndex) == 0 && !c.head.Ended && c.refuseForBan(author, command) {
			answer = newRefusal(class.RefusalForbidden)
		} else if refusal := c.recordChoice(author, quizIndex, command); refusal != 0 {
			answer = newRefusal(refusal)
		}
	}
	answer.Quiz = &class.QuizStatus{Choice: author.getChoice(quizIndex)}
	return answer
}

// isQuizTimeUnknown reports whether the quiz id has a duration, and its opening no final stamp. No answer can be decided
// then. Logs without epochs have accepted such answers.
func (c *classState) isQuizTimeUnknown(id class.EventIndex) bool {
	quiz := &c.head.Prompts.Quiz
	return quiz.ID == id && quiz.Quiz.Duration != 0 && id > c.final.Index && c.head.Epoch.Index != 0
}

// getQuizClose returns the playout position from which an answer is late, or 0 while that has no final stamp.
func (c *classState) getQuizClose(quizIndex int) timeline.ClassTime {
	if stamped := &c.final.Prompts.Quiz; stamped.ID == c.quizzes[quizIndex].ID {
		return stamped.ClosesAt
	}
	return c.quizzes[quizIndex].ClosesAt
}

// admitChoice reports whether an answer was chosen before the close, and reached a node before anyone could know the result.
func (c *classState) admitChoice(student *member, quizIndex int, command *Command) bool {
	id, timeliness := command.Request.QuizID, c.classifyAnswer(quizIndex, command)
	if current := &c.head.Prompts.Quiz; timeliness == answerChosenLate || current.ID == id && current.IsInProgress() {
		// Only in a log of formats 1 to 3 does an answer that has arrived late get here.
		return timeliness != answerChosenLate
	}
	isProven := timeliness == answerRetained || timeliness == answerTimely && !c.shard.conditions.HasRules(RulesOfFormat4)
	if isProven && c.getQuizClose(quizIndex) != 0 && command.Request.Receipt.Time != 0 && student.LateQuiz < id {
		return true
	}
	// A refusal is final, although another node may still hold a copy with an earlier receipt.
	if c.shard.conditions.HasRules(RulesOfFormat3) {
		student.LateQuiz = max(student.LateQuiz, id)
	}
	return false
}

// recordChoice keeps a student's first answer. A copy of it is accepted at any later time, from any
// session, so its outcome does not depend on which transmission is answered.
func (c *classState) recordChoice(student *member, quizIndex int, command *Command) class.Refusal {
	request := &command.Request
	switch recorded := student.getChoice(quizIndex); {
	case recorded == request.Choice:
		return 0
	case recorded != 0:
		return class.RefusalAlreadyAnswered
	case c.head.Ended:
		return class.RefusalClassEnded
	case !c.admitChoice(student, quizIndex, command):
		return c.refuseChoice(student, quizIndex, command)
	}
	c.enrollStudent(student)
	student.Choices = append(student.Choices, make([]class.Choice, max(quizIndex+1-len(student.Choices), 0))...)
	student.Choices[quizIndex] = request.Choice
	c.quizzes[quizIndex].Counts[request.Choice-1]++
	c.scheduleRecount(request.QuizID)
	return 0
}

// refuseChoice returns the refusal of an answer that admitChoice has rejected. An answer with a timely receipt was not late, but
// the student may hold a receipt for each option. So it is not scored, and the attendance report lists it as unverified.
func (c *classState) refuseChoice(student *member, quizIndex int, command *Command) class.Refusal {
	id := command.Request.QuizID
	if slices.Contains(student.UnverifiedQuizzes, id) {
		return class.RefusalAnswerUnverified
	}
	hasTimelyReceipt := command.Request.Receipt.Time != 0 && c.classifyAnswer(quizIndex, command) >= answerTimely
	if !hasTimelyReceipt || !c.shard.conditions.HasRules(RulesOfFormat8) {
		return class.RefusalQuizClosed
	}
	c.enrollStudent(student)
	student.UnverifiedQuizzes = append(student.UnverifiedQuizzes, id)
	return class.RefusalAnswerUnverified
}

func (m *member) getChoice(quizIndex int) class.Choice {
	if quizIndex >= len(m.Choices) {
		return 0
	}
	return m.Choices[quizIndex]
}
