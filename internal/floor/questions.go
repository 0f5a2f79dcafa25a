package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/roster"
)

// executeQuestionRequest carries out an ordered request about questions, and returns the event that
// must be appended next, which is zero if there is none.
func (c *classState) executeQuestionRequest(author roster.Index, command *Command) (class.Event, class.Refusal) {
	switch request := &command.Request.Request; request.Kind {
	case class.RequestAskQuestion:
		if c.head.Exclusions[command.User].IsBan {
			return class.Event{}, class.RefusalForbidden
		}
		if refusal := c.questions.AddQuestion(author, request); refusal != 0 {
			return class.Event{}, refusal
		}
		c.register.EnrollStudent(author)
	case class.RequestPublishQuestion:
		question, wasWaiting := c.questions.TakeQuestion(request.Question)
		if !wasWaiting {
			return class.Event{}, class.RefusalInvalid
		}
		return class.Event{Kind: class.EventQuestionPublish, Question: &question}, 0
	case class.RequestHideQuestion:
		if c.head.Prompts.Question.ID != 0 {
			return class.Event{Kind: class.EventQuestionHide}, 0
		}
	case class.RequestDismissQuestion:
		c.questions.TakeQuestion(request.Question)
	case class.RequestDismissQuestions:
		c.questions.RemoveQuestions(func(waiting questions.Waiting) bool { return waiting.ID <= request.Question })
	}
	return class.Event{}, 0
}
