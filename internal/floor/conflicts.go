package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/timeline"
)

// checkConflict refuses an ordered request whose effect another teacher's or moderator's request has made impossible.
func (c *classState) checkConflict(command *Command) class.Refusal {
	request := &command.Request.Request
	switch {
	case !c.state.HasRules(replicated.RulesOfFormat4):
	case request.Kind == class.RequestDismissQuestion && request.Question == c.head.Prompts.Question.ID,
		request.Kind == class.RequestCloseQuiz && !c.quizzes.HasQuiz(request.QuizID):
		return class.RefusalInvalid
	case request.Kind == class.RequestInvite && c.isRemoved(request.User, command.ArrivalTime):
		return class.RefusalForbidden
	}
	return 0
}

// isRemoved reports whether a removal keeps student out at classTime, which is 0 if it is unknown. Only final has a removal's stamp.
func (c *classState) isRemoved(student class.UserID, classTime timeline.ClassTime) bool {
	if _, isListed := c.head.Exclusions[student]; !isListed {
		return false
	}
	isUnstamped := slices.ContainsFunc(c.unstamped, func(waiting unstampedEvent) bool {
		return waiting.Event.Kind == class.EventRemove && waiting.Event.User == student
	})
	return isUnstamped || classTime != 0 && c.final.Exclusions[student].IsActive(classTime)
}
