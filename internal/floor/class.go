package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/board"
	"zuhra.academy/classroom/internal/floor/fence"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/floor/legacy"
	"zuhra.academy/classroom/internal/floor/logtime"
	"zuhra.academy/classroom/internal/floor/questions"
	"zuhra.academy/classroom/internal/floor/quizzes"
	"zuhra.academy/classroom/internal/floor/removals"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// MaxMemberCount is the number of members at which a class admits no further student. It holds a million students and their staff.
	MaxMemberCount = 1_000_000 + 1000
	// maxMemberCountOfFormat7 applies to the entries of earlier disk formats.
	maxMemberCountOfFormat7 = 200_000
)

// classState is the state machine of one class. It passes each request to the components that it concerns, and appends the events
// that they decide on.
type classState struct {
	shard   *Shard
	id      class.ID
	cores   link.Cores
	version replicated.Version
	legacy  legacyStamping
	// isArchived is set once an ended class has only files, of which those below firstFile are deleted.
	isArchived bool
	firstFile  FileID
	auditCount uint32
	// keepsEvents is set from an end with Command.KeepsEvents until Command.ReleasesEvents or the deletion.
	keepsEvents bool
	creation    classCreation

	// state is shared with the components. head and final point into it.
	state       *replicated.Class
	head, final *class.State
	// recent holds the newest events of final, for watchers that are slightly behind.
	recent    []Event
	unstamped []unstampedEvent
	// lastReleases holds the index of each slot's last release.
	lastReleases [class.SlotCount]class.EventIndex

	// teacher is the user of the newest teacher's epoch.
	teacher class.UserID
	// teacherSession is head.Epoch.Teacher, or 0 if its epoch precedes format 4.
	teacherSession uint64
	// takeovers holds the stamps of the newest epochs that changed Epoch.Teacher, in ascending order.
	takeovers []timeline.ClassTime

	// finalBoard takes the place of final.Board, which is empty.
	finalBoard board.Content
	shownPages board.ShownPages
	slides     board.Slides
	// boardSession is the newest session that has changed the board.
	boardSession uint64
	devices      deviceHistory

	members  *roster.Roster
	sessions roster.Column[sessionList]
	// banRefusals holds the highest counter among each member's unordered requests that were refused for a ban.
	banRefusals roster.Column[roster.Counter]
	generations roster.Column[memberGenerations]
	// storedMembers is from the last stored snapshot, whose unchanged pages the next one reuses. It is not replicated.
	storedMembers *encodedMembers

	hands     *hands.Queue
	questions *questions.List
	quizzes   *quizzes.Book
	// preparedQuizzes never enters the class's events.
	preparedQuizzes quizzes.Prepared
	register        *attendance.Register
	tracker         *availability.Tracker
	removals        removals.Timers
	logClock        logtime.Clock
	writes          fence.History
	timetable       timetableState
	scans           peopleScans

	// legacyQuizzes and legacyRemovals change only until isConverted is set.
	legacyQuizzes  *legacy.Quizzes
	legacyRemovals legacy.Removals
	isConverted    bool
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
	return s.newClassFromSnapshot(&classSnapshot{snapshotPrefix: snapshotPrefix{ID: id, Cores: cores}})
}

// applyCommand applies a command that has passed Check.
func (c *classState) applyCommand(call *routedCommand, output Output) {
	command := &call.Command
	if command.Role == link.RoleNode && command.Request.Kind.IsExclusion() {
		call.sendAnswer(output, c.applyNodeExclusion(command, output))
		return
	}
	if command.Request.Kind == class.RequestReadLifecycle {
		c.timetable.cancelPendingEnds(command)
		if command.ReleasesEvents {
			c.releaseEvents()
		}
		isDeleted := c.firstFile >= FirstAuditFile
		output.SendResult(call.Origin, Result{Key: command.GetKey(), Lifecycle: c.readLifecycle(), IsDeleted: isDeleted})
		return
	}
	if command.Role == link.RoleNode && command.Request.Kind == class.RequestListBans {
		call.sendAnswer(output, c.readBan(command.Request.User))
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
	if author, isAdmitted := c.admitMember(command.User, command.Name, command.Role); isAdmitted {
		c.applyMemberCommand(author, call, output)
	} else {
		call.sendAnswer(output, newRefusal(class.RefusalClassFull))
	}
}

// admitMember returns the member user with name as the current name. It does not admit a student beyond MaxMemberCount.
func (c *classState) admitMember(user class.UserID, name string, role link.Role) (member roster.Index, isAdmitted bool) {
	if member, isFound := c.members.FindMember(user); isFound {
		c.members.SetName(member, name)
		c.updateGeneration(member)
		return member, true
	}
	maxCount := MaxMemberCount
	if !c.state.HasRules(replicated.RulesOfFormat8) {
		maxCount = maxMemberCountOfFormat7
	}
	if role == link.RoleStudent && c.members.GetCount() >= maxCount {
		return 0, false
	}
	member = c.members.AddMember(roster.Person{User: user, Name: name})
	if generation := c.state.GetGeneration(); generation != 0 {
		*c.generations.Modify(member) = memberGenerations{first: generation, last: generation}
	}
	return member, true
}

func (c *classState) updateGeneration(member roster.Index) {
	if generation := c.state.GetGeneration(); generation > c.generations.Get(member).last {
		c.generations.Modify(member).last = generation
	}
}

// applyNodeRequest ensures the request's postcondition, so a repetition has nothing left to do.
func (c *classState) applyNodeRequest(command *Command, output Output) {
	switch request := &command.Request.Request; {
	case c.head.Ended:
	case request.Kind == class.RequestEnd:
		c.keepsEvents = command.KeepsEvents
		c.hands.LowerAllHands()
		c.appendEvent(class.Event{Kind: class.EventEnd}, nil, output)
		c.recordAudit(AuditEnd, command)
	case request.Kind == class.RequestSchedule:
		c.scheduleStart(output)
	case request.Kind == class.RequestStart:
		if c.head.Lifecycle.NeedsStart {
			c.turnToFirstPage(request, output)
			c.appendEvent(class.Event{Kind: class.EventStart}, nil, output)
		}
	case request.Kind.IsQuiz():
		c.applyLegacyQuizTimer(command, output)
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
