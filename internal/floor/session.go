package floor

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// Bounds of the state that makes ordered requests idempotent.
const (
	// maxSessionCount is the number of a person's newest sessions in one role that can make ordered requests.
	maxSessionCount = 8
	// maxStudentWindow and class.MaxRequestWindow bound the answers, and the held commands, of one
	// session of a student and of a teacher.
	maxStudentWindow = 16
)

// session orders and deduplicates the ordered requests of one join.
type session struct {
	ID uint64 `cbor:"1,keyasint"`
	// Oldest is the lowest sequence that can still take effect or be answered.
	Oldest uint32 `cbor:"2,keyasint,omitempty"`
	// Last is the highest executed sequence.
	Last uint32 `cbor:"3,keyasint,omitempty"`
	// Answers holds the decision on every executed request from Oldest, in sequence order.
	Answers []Answer `cbor:"4,keyasint,omitempty"`
	// Held holds commands that overtook their predecessors, in sequence order. Holding them here
	// makes a reordering cost no retry.
	Held []routedCommand `cbor:"5,keyasint,omitempty"`
	// Role is 0 if all of the session's entries precede format 4.
	Role link.Role `cbor:"110,keyasint,omitempty"`
}

func (m *member) findSession(id uint64) (int, bool) {
	return slices.BinarySearchFunc(m.Sessions, id, func(s *session, id uint64) int { return cmp.Compare(s.ID, id) })
}

// getSession returns the session with id, and creates it if necessary. It returns nil for a session
// that is older than all retained ones of role, because its requests may already have taken effect.
func (m *member) getSession(id uint64, role link.Role) *session {
	index, isFound := m.findSession(id)
	if !isFound {
		m.Sessions = slices.Insert(m.Sessions, index, &session{ID: id})
	}
	current, count := m.Sessions[index], 0
	current.Role = role
	for index, other := range slices.Backward(m.Sessions) {
		if other.Role == role || other.Role == 0 {
			count++
		}
		if count > maxSessionCount {
			m.Sessions = slices.Delete(m.Sessions, index, index+1)
			if other == current {
				return nil
			}
			break
		}
	}
	return current
}

func (s *session) findAnswer(sequence uint32) (int, bool) {
	return slices.BinarySearchFunc(s.Answers, sequence, func(a Answer, sequence uint32) int { return cmp.Compare(a.Sequence, sequence) })
}

func (s *session) findHeld(sequence uint32) (int, bool) {
	return slices.BinarySearchFunc(s.Held, sequence, func(held routedCommand, sequence uint32) int {
		return cmp.Compare(held.Command.Request.Sequence, sequence)
	})
}

// discardBelow forgets the requests below oldest, all of which the client has seen answered.
func (s *session) discardBelow(oldest uint32) {
	s.Oldest = max(s.Oldest, oldest)
	answerCount, _ := s.findAnswer(s.Oldest)
	s.Answers = s.Answers[answerCount:]
	heldCount, _ := s.findHeld(s.Oldest)
	s.Held = s.Held[heldCount:]
}

// holdCommand keeps the lowest window sequences. The client repeats a command that does not fit.
func (s *session) holdCommand(call *routedCommand, window int) {
	index, isFound := s.findHeld(call.Command.Request.Sequence)
	if !isFound {
		s.Held = slices.Insert(s.Held, index, *call)
		s.Held = s.Held[:min(len(s.Held), window)]
		return
	}
	// A later attempt names an earlier predecessor if the original one was refused outside the log.
	held := &s.Held[index]
	held.Command.Request.After = min(held.Command.Request.After, call.Command.Request.After)
	held.Origin = call.Origin
}

func (s *session) isPredecessorSettled(request *Request) bool {
	return request.After <= s.Last || request.After < s.Oldest
}

func (s *session) recordAnswer(answer class.Answer, window int) {
	s.Last = max(s.Last, answer.Sequence)
	index, _ := s.findAnswer(answer.Sequence)
	s.Answers = slices.Insert(s.Answers, index, Answer{answer})
	if len(s.Answers) > window {
		s.discardBelow(s.Answers[0].Sequence + 1)
	}
}

// isReplaced reports whether a request of current could revert an acknowledged one of a later session. A teacher's session
// also counts as replaced until its first epoch opens.
func (c *classState) isReplaced(author *member, current *session) bool {
	if current.Role == link.RoleTeacher {
		return c.teacherSession != 0 && current.ID != c.teacherSession && !c.head.Ended
	}
	if current.Role == link.RoleStudent && c.isVisitSessionPresent(author, current.ID) {
		return true
	}
	return slices.ContainsFunc(author.Sessions, func(other *session) bool { return other.ID > current.ID && other.Role == current.Role })
}

// isVisitSessionPresent reports whether a later session than afterSession has an open visit, other than over WHEP, at a recorder that
// has not fallen silent.
func (c *classState) isVisitSessionPresent(student *member, afterSession uint64) bool {
	return slices.ContainsFunc(student.Visits.Open, func(visit openVisit) bool {
		isFarAhead := func(other recorder) bool {
			return other.Through.Sub(c.recorders[visit.RecorderIndex].Through) > maxFailoverGap
		}
		canReplace := visit.Session == student.VisitSession
		// VisitSession lacks a student's first reported visit, which can overtake that of an earlier session.
		index, isFound := c.lifecycle.findNode(c.recorders[visit.RecorderIndex].Origin.Node)
		if isFound && c.shard.conditions.HasRules(RulesOfFormat6) {
			canReplace = !c.lifecycle.Nodes[index].IsGateway
		}
		return canReplace && visit.Session > afterSession && !slices.ContainsFunc(c.recorders, isFarAhead)
	})
}

// isInvitationOfAbsentTeacher reports whether command must wait for its author's next epoch. Cores take an invitation after
// class.Lifecycle.DepartureIndex for a moderator's, and so would not free its slot.
func (c *classState) isInvitationOfAbsentTeacher(command *Command) bool {
	return command.Request.Kind == class.RequestInvite && command.Role == link.RoleTeacher &&
		c.head.Lifecycle.DepartureIndex != 0 && !c.head.Lifecycle.HasTeacher && !c.head.Ended
}

// applyOrderedCommand executes a command at most once, after its predecessor.
func (c *classState) applyOrderedCommand(author *member, call *routedCommand, output Output) {
	request := &call.Command.Request
	role, hasCurrentRules := call.Command.Role, c.shard.conditions.HasRules(RulesOfFormat4)
	if !hasCurrentRules {
		role = 0
	}
	current := author.getSession(call.Command.Session, role)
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
		answer := c.executeRequest(&next, output)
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
	answer.HandCount = c.getHandCount()
	if request := &call.Command.Request; request.Kind == class.RequestListHands && answer.Outcome == class.OutcomeAccepted {
		answer.Hands, answer.RemainingHands = c.readHandPage(&request.Request)
	}
	call.sendAnswer(output, answer)
}
