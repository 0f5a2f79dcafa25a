package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// checkConflict refuses an ordered request whose effect another teacher's or moderator's request has made impossible.
func (c *classState) checkConflict(command *Command) class.Refusal {
	request := &command.Request.Request
	switch {
	case !c.state.HasRules(replicated.RulesOfFormat4):
	case request.Kind == class.RequestDismissQuestion && request.Question == c.head.Prompts.Question.ID,
		request.Kind == class.RequestCloseQuiz && !c.quizzes.HasQuiz(request.QuizID):
		return class.RefusalInvalid
	case request.Kind == class.RequestInvite && c.isRemoved(command):
		return class.RefusalForbidden
	}
	return 0
}

// isRemoved reports whether the student whom command invites is removed or banned.
func (c *classState) isRemoved(command *Command) bool {
	user := command.Request.User
	_, isListed := c.head.Exclusions[user]
	return isListed && (!c.hasLegacyRules() || legacy.IsRemoved(c.state, c.yieldUnstamped, user, command.ArrivalTime))
}
