package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// MaxMemberCount bounds the students of one class who have attended or have made a request.
const MaxMemberCount = 200_000

// classState is the state machine of one class.
type classState struct {
	shard   *Shard
	id      class.ID
	cores   link.Cores
	version partVersion
	legacy  legacyStamping
	// isArchived is set once an ended class has only files, of which those below firstFile are deleted.
	isArchived bool
	firstFile  FileID
	auditCount uint32

	// final is the result of the events with final stamps, and head that of unstamped as well.
	// Decisions use head. Snapshots for watchers use final.
	final, head class.State
	// finalBoard takes the place of final.Board, which is empty. head.Board omits the points.
	finalBoard *encodedBoard
	// recent holds the newest events of final, for watchers that are slightly behind.
	recent    []Event
	unstamped []unstampedEvent
	// lastReleases holds the index of each slot's last release.
	lastReleases [class.SlotCount]class.EventIndex
	// boardSession is the newest session that has changed the board.
	boardSession uint64

	lifecycle lifecycleHistory
	writes    writeHistory
	scans     peopleScans
	// teacherSession is head.Epoch.Teacher, or 0 if its epoch precedes format 4.
	teacherSession uint64
	// takeovers holds the stamps of the newest epochs that changed Epoch.Teacher, in ascending order.
	takeovers []timeline.ClassTime

	shownPages ShownPages

	slides  []slideRecord
	members map[class.UserID]*member
	// hands holds the members whose hands are raised, in ascending order of HandNumber.
	hands          []*member
	lastHandNumber uint32

	quizzes []QuizRecord
	// questions is in ascending order of ID.
	questions      []waitingQuestion
	lastQuestionID class.QuestionID
	// students holds the members who are in the attendance report, in order of Row.
	students  []*member
	recorders []recorder
	// gaps is the union of the reported Gaps.
	gaps []interval
}

// member is what a class remembers about a person who has attended or has made a request.
type member struct {
	User class.UserID `cbor:"1,keyasint"`
	Name string       `cbor:"2,keyasint,omitempty"`
	// HandSession and HandSequence are the highest counter among the person's hand requests.
	HandSession  uint64 `cbor:"3,keyasint,omitempty"`
	HandSequence uint32 `cbor:"4,keyasint,omitempty"`
	// Sessions is in ascending order of ID.
	Sessions []*session `cbor:"5,keyasint,omitempty"`

	// Row is the member's position in classState.students, from 1, or 0.
	Row    int          `cbor:"6,keyasint,omitempty"`
	Visits visitHistory `cbor:"7,keyasint,omitzero"`
	// Choices is in the order of classState.quizzes, and ends with the last answer.
	Choices []class.Choice `cbor:"8,keyasint,omitempty"`
	// AskedAt is the time of the newest of QuestionCount questions.
	AskedAt              timeline.ClassTime `cbor:"9,keyasint,omitempty"`
	QuestionCount        uint32             `cbor:"10,keyasint,omitempty"`
	WaitingQuestionCount uint32             `cbor:"11,keyasint,omitempty"`

	// HandNumber is the serial number of the raised hand, or 0.
	HandNumber uint32 `cbor:"50,keyasint,omitempty"`
	// HandTimeToLive is the number of checks without a visit after which the raised hand is lowered, or 0 for no limit.
	HandTimeToLive uint8 `cbor:"60,keyasint,omitempty"`
	// LateQuiz is the newest quiz for which an answer was refused after the reveal.
	LateQuiz class.EventIndex `cbor:"51,keyasint,omitempty"`
	// UnverifiedQuizzes holds the IDs of the quizzes whose answers got class.RefusalAnswerUnverified.
	UnverifiedQuizzes []class.EventIndex `cbor:"200,keyasint,omitempty"`
	// Signer is nil unless a reveal has found the student at a silent node.
	Signer *answerSigner `cbor:"52,keyasint,omitempty"`
	// RefusedSession and RefusedSequence are the highest counter among the unordered requests that were refused for a ban.
	RefusedSession  uint64 `cbor:"110,keyasint,omitempty"`
	RefusedSequence uint32 `cbor:"111,keyasint,omitempty"`
	// VisitSession is the newest session that has had a visit other than over WHEP.
	VisitSession uint64 `cbor:"12,keyasint,omitempty"`
}

// routedCommand is a command and the client that awaits its result.
type routedCommand struct {
	Command Command      `cbor:"1,keyasint"`
	Origin  link.Address `cbor:"2,keyasint"`
}

func (r *routedCommand) sendAnswer(output Output, answer class.Answer) {
	answer.Sequence = r.Command.Request.Sequence
	output.SendResult(r.Origin, Result{Key: r.Command.GetKey(), Answer: &Answer{answer}})
}

func newRefusal(refusal class.Refusal) class.Answer {
	return class.Answer{Outcome: class.OutcomeRefused, Refusal: refusal}
}

func (s *Shard) newClassState(id class.ID, cores link.Cores) *classState {
	created := &classState{shard: s, id: id, cores: cores, finalBoard: &encodedBoard{}, members: make(map[class.UserID]*member)}
	created.head.Board.OmitPoints()
	return created
}

// applyCommand applies a command that has passed Check.
func (c *classState) applyCommand(call *routedCommand, output Output) {
	command := &call.Command
	if command.Role == link.RoleNode && command.Request.Kind.IsExclusion() {
		call.sendAnswer(output, c.applyNodeExclusion(command, output))
		return
	}
	if command.Request.Kind == class.RequestReadLifecycle {
		isDeleted := c.firstFile >= FirstAuditFile
		output.SendResult(call.Origin, Result{Key: command.GetKey(), Lifecycle: c.readLifecycle(), IsDeleted: isDeleted})
		return
	}
	if command.Role == link.RoleNode {
		c.applyNodeRequest(command, output)
		call.sendAnswer(output, class.Answer{Outcome: class.OutcomeAccepted})
		return
	}
	if c.isArchived {
		// An earlier attempt may have been accepted, and its answer is gone.
		if command.Request.Attempt == 0 {
			call.sendAnswer(output, newRefusal(class.RefusalClassEnded))
		} else {
			output.SendResult(call.Origin, Result{Key: command.GetKey()})
		}
		return
	}
	switch author, kind := c.admitMember(command.User, command.Name, command.Role), command.Request.Kind; {
	case author == nil:
		call.sendAnswer(output, newRefusal(class.RefusalForbidden))
	case kind.IsOrdered():
		c.applyOrderedCommand(author, call, output)
	case kind == class.RequestAnswerQuiz && c.isAnswerUndecided(author, command):
		// The node repeats the request until it gets a result.
		if c.isAnswerAbandoned(author, *command) {
			output.SendResult(call.Origin, Result{Key: command.GetKey()})
		}
	case kind.IsPeopleRead() && !c.canScan(kind):
		// The node repeats the request.
	case kind.IsQuiz():
		call.sendAnswer(output, c.applyQuizRequest(author, command))
	case kind.IsPeopleRead():
		call.sendAnswer(output, c.readPeople(author, &command.Request.Request))
	case kind == class.RequestListQuestions:
		call.sendAnswer(output, c.readQuestionPage(command.Request.Question))
	default:
		call.sendAnswer(output, c.applyHandRequest(author, command))
	}
}

// admitMember returns the member user with name as the current name, or nil for a student beyond MaxMemberCount.
func (c *classState) admitMember(user class.UserID, name string, role link.Role) *member {
	admitted := c.members[user]
	if admitted == nil {
		if role == link.RoleStudent && len(c.members) >= MaxMemberCount {
			return nil
		}
		admitted = &member{User: user}
		c.members[user] = admitted
	}
	admitted.Name = name
	return admitted
}

// applyNodeRequest ensures the request's postcondition, so a repetition has nothing left to do.
func (c *classState) applyNodeRequest(command *Command, output Output) {
	switch request := &command.Request.Request; {
	case c.head.Ended:
	case request.Kind == class.RequestEnd:
		c.lowerAllHands()
		c.appendEvent(class.Event{Kind: class.EventEnd}, nil, output)
		c.recordAudit(AuditEnd, command)
	case request.Kind == class.RequestSchedule:
		c.scheduleStart(output)
	case request.Kind == class.RequestStart:
		if c.head.Lifecycle.NeedsStart {
			c.appendEvent(class.Event{Kind: class.EventStart}, nil, output)
		}
	case request.Kind.IsQuiz():
		c.applyQuizTimer(command, output)
	case request.Kind == class.RequestMute:
		holder, mute := &c.head.Stage[request.Slot], c.restampLateMute(request.Slot, request.Mute)
		if holder.Invitation == mute.Invitation && mute.IsNewerThan(c.head.Mutes[request.Slot]) {
			c.appendEvent(class.Event{Kind: class.EventMute, Slot: request.Slot, User: holder.User, Name: holder.Name, Mute: mute},
				nil, output)
		}
	case c.head.Stage[request.Slot].GetFence() == request.Fence:
		c.appendEvent(c.newRelease(request.Slot, request.Reason), nil, output)
	}
}

// scheduleStart makes a class that has not started wait for class.RequestStart.
func (c *classState) scheduleStart(output Output) {
	if lifecycle := &c.head.Lifecycle; !lifecycle.NeedsStart && !lifecycle.HasStarted {
		c.appendEvent(class.Event{Kind: class.EventSchedule}, nil, output)
	}
}

// executeRequest decides an ordered request, once. An answer with an Index lacks its stamp as yet.
func (c *classState) executeRequest(call *routedCommand, output Output) class.Answer {
	if c.head.Ended {
		return newRefusal(class.RefusalClassEnded)
	}
	if call.Command.Request.Kind == class.RequestCloseSession {
		return c.closeSession(&call.Command)
	}
	if refusal := c.checkConflict(&call.Command); refusal != 0 {
		return newRefusal(refusal)
	}
	event, refusal := c.decideEvent(&call.Command)
	switch request := &call.Command.Request.Request; {
	case request.Kind.IsExclusion():
		if event, refusal = c.startExclusion(&call.Command, output); refusal == 0 && c.shard.conditions.HasRules(RulesOfFormat4) {
			c.writes.addRecord(writeRecord{Index: c.version.changedIndex, Target: getUserTarget(request.User)})
		}
	case request.Kind == class.RequestOpenQuiz:
		event, refusal = c.startQuiz(request)
	case request.Kind == class.RequestCancelQuiz:
		event, refusal = c.cancelQuiz(request.QuizID)
	case request.Kind == class.RequestStart && !c.head.Lifecycle.HasStarted:
		event.Kind = class.EventStart
	case request.Kind == class.RequestLowerAllHands && c.getHandCount() > 0:
		c.lowerAllHands()
		if c.shard.conditions.HasRules(RulesOfFormat3) {
			event.Kind = class.EventHandsLowered
		}
	case request.Kind.IsQuestion():
		event, refusal = c.executeQuestionRequest(&call.Command)
	}
	if refusal != 0 {
		return newRefusal(refusal)
	}
	answer := class.Answer{Outcome: class.OutcomeAccepted}
	if event.Kind != 0 {
		answer.Index = c.appendEvent(event, &waiter{Key: call.Command.GetKey(), Origin: call.Origin}, output)
	}
	if invited := c.members[event.User]; invited != nil && event.Kind == class.EventInvite {
		c.lowerHand(invited)
	}
	return answer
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
		return c.decideQuizPhase(command), 0
	case class.RequestBoard:
		return c.decideBoardEvent(&request.Board)
	default:
		return class.Event{}, 0
	}
}

func (c *classState) decideInvitation(teacher, student class.UserID) (class.Event, class.Refusal) {
	if _, isFound := c.head.Stage.FindUser(student); isFound || student == teacher {
		return class.Event{}, class.RefusalAlreadyOnStage
	}
	if c.head.Exclusions[student].IsBan {
		return class.Event{}, class.RefusalForbidden
	}
	slot, isFound := c.findFreeSlot()
	if !isFound {
		return class.Event{}, class.RefusalStageFull
	}
	event := class.Event{Kind: class.EventInvite, Slot: slot, User: student}
	if invited := c.members[student]; invited != nil {
		event.Name = invited.Name
	}
	return event, 0
}

func (c *classState) decideRelease(student class.UserID, reason class.ReleaseReason) (class.Event, class.Refusal) {
	slot, isFound := c.head.Stage.FindUser(student)
	if !isFound {
		return class.Event{}, class.RefusalNotOnStage
	}
	return c.newRelease(slot, reason), 0
}

func (c *classState) newRelease(slot class.Slot, reason class.ReleaseReason) class.Event {
	holder := &c.head.Stage[slot]
	return class.Event{Kind: class.EventRelease, Slot: slot, User: holder.User, Name: holder.Name, Reason: reason}
}
