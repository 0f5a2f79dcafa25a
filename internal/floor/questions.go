package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

// executeQuestionRequest carries out an ordered request about questions, and returns the event that
// must be appended next, which is zero if there is none.
func (c *classState) executeQuestionRequest(author roster.Index, command *Command) (class.Event, class.Refusal) {
	// Before disk format 9, these requests ignored the batches.
	ignoresBatches := command.Role == link.RoleTeacher || !c.state.HasRules(replicated.RulesOfFormat9)
	request := &command.Request.Request
	if (request.Kind == class.RequestPublishQuestion || request.Kind == class.RequestDismissQuestion) &&
		!ignoresBatches && c.questions.IsHeldByOther(request.Question, command.User) {
		return class.Event{}, class.RefusalQuestionTaken
	}
	switch request.Kind {
	case class.RequestAskQuestion:
		if c.head.Exclusions[command.User].IsBan {
			return class.Event{}, class.RefusalForbidden
		}
		if refusal := c.questions.AddQuestion(author, request); refusal != 0 {
			return class.Event{}, refusal
		}
		c.register.EnrollStudent(author)
	case class.RequestPublishQuestion:
		question, wasWaiting := c.questions.CloseQuestion(request.Question, class.QuestionPublished)
		if !wasWaiting {
			return class.Event{}, class.RefusalInvalid
		}
		return class.Event{Kind: class.EventQuestionPublish, Question: &question}, 0
	case class.RequestHideQuestion:
		if c.head.Prompts.Question.ID != 0 {
			return class.Event{Kind: class.EventQuestionHide}, 0
		}
	case class.RequestDismissQuestion:
		c.questions.CloseQuestion(request.Question, class.QuestionDismissed)
	case class.RequestDismissQuestions:
		c.questions.DismissThrough(request.Question, command.User, ignoresBatches)
	}
	return class.Event{}, 0
}

// executeModerationRequest is executeQuestionRequest for the ordered kinds for which class.RequestKind.IsModeration is true.
func (c *classState) executeModerationRequest(command *Command) (class.Event, class.Refusal) {
	settings := c.head.Prompts.Settings
	switch request := &command.Request.Request; request.Kind {
	case class.RequestClaimQuestions:
		c.questions.ClaimBatch(command.User)
	case class.RequestPauseQuestions, class.RequestResumeQuestions:
		settings.IsPaused = request.Kind == class.RequestPauseQuestions
	case class.RequestAnnounce:
		settings.Announcement = request.Text
	default:
		question, refusal := c.questions.DecideGroup(command.User, command.Role == link.RoleTeacher, request)
		if refusal == 0 && request.Kind == class.RequestPublishGroup {
			return class.Event{Kind: class.EventQuestionPublish, Question: &question}, 0
		}
		return class.Event{}, refusal
	}
	if settings == c.head.Prompts.Settings {
		return class.Event{}, 0
	}
	return class.Event{Kind: class.EventQuestionSettings, Settings: &settings}, 0
}
