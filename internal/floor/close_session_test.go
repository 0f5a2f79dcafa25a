package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func newTeacherSession(user class.UserID, session uint64) link.Identity {
	return link.Identity{Class: testRoute, Role: link.RoleTeacher, User: user, Session: session}
}

func (s *testShard) requireClosedSession(authorSession, closedSession uint64, expected class.ClosedSession) {
	s.t.Helper()
	request := class.Request{Kind: class.RequestCloseSession, Session: closedSession}
	answer := s.requireAnswer(newTeacherSession(teacher.User, authorSession), request, 0)
	decoded, err := class.DecodeAnswer(class.AppendAnswer(nil, &answer))
	if err != nil || decoded.ClosedSession == nil || *decoded.ClosedSession != expected {
		s.t.Fatalf("ClosedSession = %+v, error = %v, expected %+v", decoded.ClosedSession, err, expected)
	}
}

func TestClosedSessionExecutesNothingAfterItsLastSequence(t *testing.T) {
	s := newTestShard(t)
	s.requireAnswer(teacher, newDraw(1, 0, 1), 0)
	s.applyRequest(teacher, newDraw(3, 2, 1))
	s.requireClosedSession(2, 1, class.ClosedSession{LastSequence: 1, LastIndex: 1})
	for _, late := range []class.Request{newDraw(2, 1, 1), newDraw(3, 2, 1), newDraw(4, 0, 4)} {
		s.applyRequest(teacher, late)
	}
	s.requireClosedSession(3, 1, class.ClosedSession{LastSequence: 1, LastIndex: 1})
	// Floor control has no request of session 4 when it is closed.
	s.requireClosedSession(5, 4, class.ClosedSession{LastIndex: 1})
	s.applyRequest(newTeacherSession(teacher.User, 4), newDraw(9, 0, 9))
	if ids := s.listStrokeIDs(); !slices.Equal(ids, []uint64{1}) {
		t.Fatalf("stroke IDs = %v, expected [1]", ids)
	}
}

func TestClosedSessionIsSupersededByALaterChangeOfTheBoard(t *testing.T) {
	for _, user := range []class.UserID{teacher.User, "substitute"} {
		s := newTestShard(t)
		s.requireAnswer(teacher, newDraw(1, 0, 1), 0)
		s.requireAnswer(newTeacherSession(user, 2), newDraw(1, 0, 1), 0)
		s.requireClosedSession(3, 1, class.ClosedSession{LastSequence: 1, LastIndex: 2, IsSuperseded: true})
		s.requireClosedSession(4, 3, class.ClosedSession{LastSequence: 1, LastIndex: 2})
	}
}

func TestOnlyARetainedEarlierSessionIsClosed(t *testing.T) {
	s := newTestShard(t)
	const newest = maxSessionCount + 1
	for session := uint64(1); session <= newest; session++ {
		s.requireAnswer(newTeacherSession(teacher.User, session), class.Request{Kind: class.RequestListHands}, 0)
	}
	for _, session := range []uint64{1, newest, newest + 1} {
		request := class.Request{Kind: class.RequestCloseSession, Session: session}
		s.requireAnswer(newTeacherSession(teacher.User, newest), request, class.RefusalInvalid)
	}
}

func TestClosedSessionOfAStudentIsSupersededOnlyByALaterHandRequest(t *testing.T) {
	s := newTestShard(t)
	newSession := func(session uint64) link.Identity {
		return link.Identity{Class: testRoute, Role: link.RoleStudent, User: "student", Session: session}
	}
	s.requireAnswer(newSession(2), class.Request{Kind: class.RequestRaiseHand}, 0)
	s.requireAnswer(newTeacherSession(teacher.User, 3), newDraw(1, 0, 1), 0)
	for index, expected := range []bool{true, false} {
		request := class.Request{Kind: class.RequestCloseSession, Session: uint64(index + 1)}
		if closed := s.requireAnswer(newSession(request.Session+3), request, 0).ClosedSession; closed.IsSuperseded != expected {
			t.Errorf("IsSuperseded of session %d = %t, expected %t", request.Session, closed.IsSuperseded, expected)
		}
	}
}
