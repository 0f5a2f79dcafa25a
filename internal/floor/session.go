package floor

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/floor/roster"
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

// sessionList holds the sessions of one member, in ascending order of ID.
type sessionList []*session

func cloneSessions(sessions sessionList) sessionList {
	sessions = slices.Clone(sessions)
	for index, shared := range sessions {
		cloned := *shared
		cloned.Answers, cloned.Held = slices.Clone(shared.Answers), slices.Clone(shared.Held)
		sessions[index] = &cloned
	}
	return sessions
}

func (l *sessionList) findSession(id uint64) (int, bool) {
	return slices.BinarySearchFunc(*l, id, func(s *session, id uint64) int { return cmp.Compare(s.ID, id) })
}

// getSession returns the session with id, and creates it if necessary. It returns nil for a session
// that is older than all retained ones of role, because its requests may already have taken effect.
func (l *sessionList) getSession(id uint64, role link.Role) *session {
	index, isFound := l.findSession(id)
	if !isFound {
		*l = slices.Insert(*l, index, &session{ID: id})
	}
	current, count := (*l)[index], 0
	current.Role = role
	for index, other := range slices.Backward(*l) {
		if other.Role == role || other.Role == 0 {
			count++
		}
		if count > maxSessionCount {
			*l = slices.Delete(*l, index, index+1)
			if other == current {
				return nil
			}
			break
		}
	}
	return current
}

// openSession returns author's session id for a change, or nil as getSession does. A relay can name any user and session in a student's
// request, so such a request never gets a staff session, and a staff request discards a student's session with its ID.
func (c *classState) openSession(author roster.Index, id uint64, role link.Role) *session {
	sessions := c.sessions.Modify(author)
	if index, isFound := sessions.findSession(id); isFound && c.state.HasRules(replicated.RulesOfFormat8) {
		switch owner := (*sessions)[index].Role; {
		case owner == link.RoleStudent && role.IsStaff():
			*sessions = slices.Delete(*sessions, index, index+1)
		case owner != 0 && owner.IsStaff() && role == link.RoleStudent:
			return nil
		}
	}
	return sessions.getSession(id, role)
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
	held.Command.Request.IsWithdrawn = held.Command.Request.IsWithdrawn || call.Command.Request.IsWithdrawn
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
