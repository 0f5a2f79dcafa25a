package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
)

var exclusionEvents = map[class.RequestKind]class.EventKind{
	class.RequestRemove: class.EventRemove, class.RequestBan: class.EventBan, class.RequestUnban: class.EventUnban,
}

// startExclusion frees the student's slot and lowers the hand, discards a banned student's questions, and
// returns the event that must follow. That event is zero if the request's postcondition already holds.
func (c *classState) startExclusion(command *Command, output Output) (class.Event, class.Refusal) {
	request := &command.Request.Request
	event := class.Event{Kind: exclusionEvents[request.Kind], User: request.User}
	c.scans.bans = nil
	c.legacyRemovals.CancelRemoval(request.User)
	current, isListed := c.head.Exclusions[request.User]
	switch {
	case request.Kind == class.RequestUnban && isListed:
		c.removals.CancelRemoval(request.User)
		c.recordAudit(AuditUnban, command)
		return event, 0
	case request.Kind == class.RequestUnban || current.IsBan:
		return class.Event{}, 0
	case !isListed && len(c.head.Exclusions) >= class.MaxExclusionCount:
		return class.Event{}, class.RefusalInvalid
	}
	c.recordAudit(exclusionActions[request.Kind], command)
	if slot, isOnStage := c.head.Stage.FindUser(request.User); isOnStage {
		c.appendEvent(c.newRelease(slot, class.ReleaseDemoted), nil, output)
	}
	if student, isMember := c.members.FindMember(request.User); isMember {
		c.hands.LowerHand(student)
	}
	switch {
	case request.Kind == class.RequestBan:
		c.removals.CancelRemoval(request.User)
		c.questions.DismissByUser(request.User)
		if c.head.Prompts.Question.User == request.User && c.state.HasRules(replicated.RulesOfFormat3) {
			c.appendEvent(class.Event{Kind: class.EventQuestionHide}, nil, output)
		}
	case c.hasLegacyRules():
		c.legacyRemovals.RecordRemoval(c.state, request.User)
	case c.mayAttend(request.User):
		// A student behind a partition attends until the event arrives, so the minute starts with its stamp.
		c.removals.StartRemoval(request.User, c.head.Index+1)
	default:
		// A class that nobody attends may have no core to stamp the event.
		c.removals.StartRemoval(request.User, 0)
	}
	return event, 0
}

// applyNodeExclusion carries out a request of the HTTP API. It is answered before its event has a
// stamp, because a class that nobody attends has no core to give it one.
func (c *classState) applyNodeExclusion(command *Command, output Output) class.Answer {
	if c.head.Ended {
		return newRefusal(class.RefusalClassEnded)
	}
	if command.RepeatedStamp != 0 {
		c.repeatLegacyRemoval(command, output)
		return class.Answer{Outcome: class.OutcomeAccepted}
	}
	event, refusal := c.startExclusion(command, output)
	if refusal != 0 {
		return newRefusal(refusal)
	}
	if event.Kind != 0 {
		c.appendEvent(event, nil, output)
	}
	if event.Kind == class.EventRemove && c.hasLegacyRules() && !c.mayAttend(event.User) {
		c.legacyRemovals.RecordIdleRemoval(c.state, event.User)
	}
	return class.Answer{Outcome: class.OutcomeAccepted}
}

// mayAttend reports whether the class has a teacher, or user may be connected to it.
func (c *classState) mayAttend(user class.UserID) bool {
	student, isMember := c.members.FindMember(user)
	return c.head.Lifecycle.HasTeacher || isMember && c.register.MayBePresent(student, c.register.GetNewestThrough())
}

// refuseForBan reports whether an unordered command of author is refused for a ban, now or when an earlier copy arrived.
func (c *classState) refuseForBan(author roster.Index, command *Command) bool {
	counter := roster.Counter{Session: command.Session, Sequence: command.Request.Sequence}
	if !counter.IsAfter(c.banRefusals.Get(author)) {
		return true
	}
	isBanned := c.head.Exclusions[command.User].IsBan
	if isBanned && c.state.HasRules(replicated.RulesOfFormat4) {
		*c.banRefusals.Modify(author) = counter
	}
	return isBanned
}

// readBan answers a node's class.RequestListBans, which is accepted only if user has no ban.
func (c *classState) readBan(user class.UserID) class.Answer {
	if c.isArchived || c.head.Exclusions[user].IsBan {
		return newRefusal(class.RefusalForbidden)
	}
	return class.Answer{Outcome: class.OutcomeAccepted}
}
