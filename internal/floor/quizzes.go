package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

// openQuiz returns the event that must be appended next.
func (c *classState) openQuiz(request *class.Request) (class.Event, class.Refusal) {
	event, refusal := c.quizzes.AddQuiz(request)
	switch {
	case refusal != 0:
	case c.hasLegacyRules():
		c.legacyQuizzes.RecordOpening()
	case request.Quiz.Duration != 0:
		c.quizzes.StartRevealTimer(c.head.Index+1, request.Quiz.Duration)
	}
	return event, refusal
}

// closeQuiz returns the event that must be appended next, or a zero event.
func (c *classState) closeQuiz(command *Command) class.Event {
	if c.hasLegacyRules() {
		return c.legacyQuizzes.DecidePhase(newLegacyQuizCommand(command, 0))
	}
	return c.quizzes.CloseQuiz(command.Request.QuizID)
}

// applyQuizRequest applies class.RequestAnswerQuiz or class.RequestReadQuiz.
func (c *classState) applyQuizRequest(author roster.Index, call *routedCommand, output Output) {
	request, answer := &call.Command.Request, class.Answer{Outcome: class.OutcomeAccepted, Quiz: new(class.QuizStatus)}
	isForbidden := func() bool { return c.refuseForBan(author, &call.Command) }
	switch {
	case call.Command.Role != link.RoleStudent:
		*answer.Quiz, answer.Refusal = c.quizzes.ReadResults(request.QuizID)
	case request.Kind == class.RequestReadQuiz:
		*answer.Quiz, answer.Refusal = c.quizzes.ReadAnswer(author, request.QuizID)
	case c.hasLegacyRules():
		c.applyLegacyAnswer(newLegacyQuizCommand(&call.Command, author), isForbidden)
		return
	default:
		*answer.Quiz, answer.Refusal = c.quizzes.RecordAnswer(author, request.QuizID, request.Choice, isForbidden)
	}
	if answer.Refusal == class.RefusalInvalid {
		answer.Quiz = nil
	}
	if answer.Refusal != 0 {
		answer.Outcome = class.OutcomeRefused
	}
	call.sendAnswer(output, answer)
}

// acceptLateAnswers carries out a gateway's class.RequestAcceptLateAnswers. The attendance report of an archived class is final.
func (c *classState) acceptLateAnswers(command *Command, output Output) class.Refusal {
	if c.isArchived {
		return class.RefusalClassEnded
	}
	recount, refusal := c.quizzes.AcceptLateAnswers(command.Request.QuizID, command.Request.User)
	if recount.Kind != 0 {
		c.recordAudit(AuditAcceptAnswers, &Command{Actor: command.Actor, Request: Request{class.Request{QuizID: command.Request.QuizID}}})
	}
	if recount.Kind != 0 && !c.head.Ended {
		c.appendEvent(recount, nil, output)
	}
	return refusal
}
