package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/roster"
)

// applyMemberCommand passes the command of a person to the component that decides it.
func (c *classState) applyMemberCommand(author roster.Index, call *routedCommand, output Output) {
	switch request := &call.Command.Request.Request; {
	case request.Kind.IsOrdered():
		c.applyOrderedCommand(author, call, output)
	case request.Kind.IsQuiz():
		c.applyQuizRequest(author, call, output)
	case request.Kind.IsPeopleRead():
		c.applyPeopleRead(author, call, output)
	case request.Kind == class.RequestListQuestions:
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeAccepted, Questions: c.questions.ReadPage(request.Question)})
	case request.Kind == class.RequestListQuestionGroups:
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeAccepted,
			QuestionList: c.questions.ListGroups(call.Command.User, request)})
	case request.Kind == class.RequestListOwnQuestions:
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeAccepted,
			QuestionList: c.questions.ListOwnQuestions(author, request.Question)})
	default:
		call.sendAnswer(output, c.applyHandRequest(author, &call.Command))
	}
}

// applyHandRequest sets the author's hand if the request has the highest counter so far. An earlier request
// of the same session is accepted too: it counts as having taken effect before its successor.
func (c *classState) applyHandRequest(author roster.Index, command *Command) class.Answer {
	newest, counter := c.hands.GetHand(author).Newest, roster.Counter{Session: command.Session, Sequence: command.Request.Sequence}
	switch {
	case counter.Session < newest.Session:
		return class.Answer{Outcome: class.OutcomeReplaced}
	case !counter.IsAfter(newest):
	case c.head.Ended:
		return newRefusal(class.RefusalClassEnded)
	case c.refuseForBan(author, command):
		return newRefusal(class.RefusalForbidden)
	default:
		c.hands.ApplyRequest(author, command.Session, &command.Request.Request, c.register)
		c.hands.RecordLinkQuality(author, command.LinkQuality)
	}
	return class.Answer{Outcome: class.OutcomeAccepted, HandCount: c.hands.GetCount()}
}
