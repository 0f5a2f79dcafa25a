package floor

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
)

// modifySessions returns the sessions of user, who must be a member, for a change.
func (c *classState) modifySessions(user class.UserID) *sessionList {
	member, _ := c.members.FindMember(user)
	return c.sessions.Modify(member)
}

// isReplaced reports whether a request of current could revert an acknowledged one of a later session. A teacher's session
// also counts as replaced until its first epoch opens.
func (c *classState) isReplaced(author roster.Index, current *session) bool {
	if current.Role == link.RoleTeacher {
		return c.teacherSession != 0 && current.ID != c.teacherSession && !c.head.Ended
	}
	if current.Role == link.RoleStudent && c.register.HasLaterSession(author, current.ID) ||
		current.Role == link.RoleTablet && c.isTabletReplaced(c.members.GetPerson(author).User, current.ID) {
		return true
	}
	return slices.ContainsFunc(c.sessions.Get(author),
		func(other *session) bool { return other.ID > current.ID && other.Role == current.Role })
}

// isInvitationOfAbsentTeacher reports whether command must wait for its author's next epoch. Cores take an invitation after
// class.Lifecycle.DepartureIndex for a moderator's, and so would not free its slot.
func (c *classState) isInvitationOfAbsentTeacher(command *Command) bool {
	return command.Request.Kind == class.RequestInvite && command.Role == link.RoleTeacher &&
		c.head.Lifecycle.DepartureIndex != 0 && !c.head.Lifecycle.HasTeacher && !c.head.Ended
}

// applyOrderedCommand executes a command at most once, after its predecessor.
func (c *classState) applyOrderedCommand(author roster.Index, call *routedCommand, output Output) {
	request := &call.Command.Request
	role, hasCurrentRules := call.Command.Role, c.state.HasRules(replicated.RulesOfFormat4)
	if !hasCurrentRules {
		role = 0
	}
	current := c.openSession(author, call.Command.Session, role)
	if current == nil {
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeReplaced})
		return
	}
	if request.Sequence < current.Oldest {
		output.SendResult(call.Origin, Result{Key: call.Command.GetKey()})
		return
	}
	window := class.MaxRequestWindow
	if call.Command.Role == link.RoleStudent {
		window = maxStudentWindow
	}
	current.discardBelow(request.Oldest)
	isReplaced := hasCurrentRules && c.isReplaced(author, current)
	if index, isFound := current.findAnswer(request.Sequence); isFound {
		c.deliverAnswer(call, current.Answers[index].Answer, output)
	} else if !isReplaced {
		current.holdCommand(call, window)
	} else if current.Role != link.RoleTeacher {
		// A teacher's session can still claim the epoch, and otherwise learns from that epoch that it has ended.
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeReplaced})
	}
	for len(current.Held) > 0 && current.isPredecessorSettled(&current.Held[0].Command.Request) && len(c.unstamped) < MaxUnstampedCount {
		// The client may lack any of the answers. Its next repetition says which can be discarded.
		if isReplaced || hasCurrentRules && len(current.Answers) >= window {
			return
		}
		next := current.Held[0]
		if hasCurrentRules && c.isInvitationOfAbsentTeacher(&next.Command) {
			return
		}
		current.Held = current.Held[1:]
		answer := c.executeRequest(author, &next, output)
		answer.Sequence = next.Command.Request.Sequence
		current.recordAnswer(answer, window)
		c.deliverAnswer(&next, answer, output)
	}
}

// deliverAnswer sends a recorded answer now or, if its event has no final stamp, when it gets one.
func (c *classState) deliverAnswer(call *routedCommand, answer class.Answer, output Output) {
	if answer.Index > c.final.Index {
		c.unstamped[answer.Index-c.final.Index-1].Waiter.Origin = call.Origin
		return
	}
	answer.HandCount = c.hands.GetCount()
	if request := &call.Command.Request; request.Kind == class.RequestListHands && answer.Outcome == class.OutcomeAccepted {
		answer.Hands, answer.RemainingHands = c.hands.ReadPage(&request.Request)
		answer.HandDetails = c.hands.ListDetails(answer.Hands)
	}
	call.sendAnswer(output, answer)
}

// executeRequest decides an ordered request, once. An answer with an Index lacks its stamp as yet.
func (c *classState) executeRequest(author roster.Index, call *routedCommand, output Output) class.Answer {
	if c.head.Ended {
		return newRefusal(class.RefusalClassEnded)
	}
	if call.Command.Request.IsWithdrawn {
		return newRefusal(class.RefusalWithdrawn)
	}
	if call.Command.Request.Kind == class.RequestCloseSession {
		return c.closeSession(author, &call.Command)
	}
	if refusal := c.checkConflict(&call.Command); refusal != 0 {
		return newRefusal(refusal)
	}
	event, refusal := c.decideEvent(&call.Command)
	switch request := &call.Command.Request.Request; {
	case request.Kind.IsExclusion():
		if event, refusal = c.startExclusion(&call.Command, output); refusal == 0 &&
			c.state.HasRules(replicated.RulesOfFormat4) {
			c.writes.AddRecord(fence.Record{Index: c.version.ChangedIndex, Target: fence.GetUserTarget(request.User)})
		}
	case request.Kind == class.RequestOpenQuiz:
		event, refusal = c.openQuiz(request)
	case request.Kind == class.RequestCancelQuiz:
		event, refusal = c.quizzes.CancelQuiz(request.QuizID)
	case request.Kind == class.RequestStart && !c.head.Lifecycle.HasStarted:
		c.turnToFirstPage(request, output)
		event.Kind = class.EventStart
	case request.Kind == class.RequestBoard:
		c.leaveDeletedPage(&request.Board, output)
	case request.Kind == class.RequestLowerAllHands && c.hands.GetCount() > 0:
		c.hands.LowerAllHands()
		if c.state.HasRules(replicated.RulesOfFormat3) {
			event.Kind = class.EventHandsLowered
		}
	case request.Kind.IsModeration():
		event, refusal = c.executeModerationRequest(&call.Command)
	case request.Kind.IsQuestion():
		event, refusal = c.executeQuestionRequest(author, &call.Command)
	}
	if refusal != 0 {
		return newRefusal(refusal)
	}
	answer := class.Answer{Outcome: class.OutcomeAccepted}
	if event.Kind != 0 {
		answer.Index = c.appendEvent(event, &waiter{Key: call.Command.GetKey(), Origin: call.Origin}, output)
	}
	c.updateHand(&event)
	return answer
}

// updateHand lowers the hand of a student whom event invites, and counts the turn of one to whom it grants a slot.
func (c *classState) updateHand(event *class.Event) {
	switch student, isMember := c.members.FindMember(event.User); {
	case !isMember:
	case event.Kind == class.EventInvite:
		c.hands.LowerHand(student)
	case event.Kind == class.EventGrant && c.state.HasRules(replicated.RulesOfFormat8):
		c.hands.CountTurn(student)
	}
}

// decideEvent returns the event that a command causes, which is zero if it causes none.
func (c *classState) decideEvent(command *Command) (class.Event, class.Refusal) {
	request := &command.Request
	switch request.Kind {
	case class.RequestInvite:
		return c.decideInvitation(command.User, request.User)
	case class.RequestAccept:
		slot, isFound := c.head.Stage.FindUser(command.User)
		if !isFound || c.head.Stage[slot].Invitation != request.Fence {
			return class.Event{}, class.RefusalNotOnStage
		}
		if c.head.Stage[slot].Grant != 0 {
			return class.Event{}, class.RefusalAlreadyOnStage
		}
		return class.Event{Kind: class.EventGrant, Slot: slot, User: command.User, Name: command.Name}, 0
	case class.RequestLeave:
		return c.decideRelease(command.User, class.ReleaseLeft)
	case class.RequestDemote:
		return c.decideRelease(request.User, class.ReleaseDemoted)
	case class.RequestCloseQuiz:
		return c.closeQuiz(command), 0
	case class.RequestBoard:
		return board.DecideEvent(c.state, c.shownPages, request.Board)
	case class.RequestStart:
		if !c.state.HasRules(replicated.RulesOfFormat10) &&
			request.HasPage && !c.head.Lifecycle.HasStarted && request.Board.Page != c.head.Board.CurrentPage {
			return class.Event{}, class.RefusalPageNotShown
		}
		return class.Event{}, 0
	default:
		return class.Event{}, 0
	}
}
