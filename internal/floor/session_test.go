package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestRefusalForABanIsFinal(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	quiz := &class.Quiz{Text: "2 + 2?", Options: []string{"3", "4"}}
	id := s.requireAnswer(teacher, class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: 2}, 0).Index
	requireAnswers := func(sequence uint32, expected class.Refusal) {
		s.requireAnswer(student, class.Request{Sequence: sequence, Kind: class.RequestRaiseHand}, expected)
		s.requireAnswer(student, class.Request{Sequence: sequence + 1, Kind: class.RequestAnswerQuiz, QuizID: id, Choice: 1}, expected)
	}
	s.requireAnswer(teacher, class.Request{Kind: class.RequestBan, User: "a"}, 0)
	requireAnswers(1, class.RefusalForbidden)
	s.requireAnswer(teacher, class.Request{Kind: class.RequestUnban, User: "a"}, 0)
	requireAnswers(1, class.RefusalForbidden)
	s.requireHands()
	requireAnswers(3, 0)
	s.requireHands("a")
}

func TestReplacedSessionCannotRevertItsSuccessor(t *testing.T) {
	for _, role := range []link.Role{link.RoleModerator, link.RoleTeacher} {
		s, older := newTestShard(t), link.Identity{Class: testRoute, Role: role, User: "author", Session: 1}
		newer := older
		newer.Session++
		s.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Holder: newer.Session, Time: 1, User: "teacher"}}})
		s.requireAnswer(newer, class.Request{Sequence: 1, Kind: class.RequestBan, User: "a"}, 0)
		s.applyRequest(older, class.Request{Sequence: 1, Kind: class.RequestUnban, User: "a"})
		if !s.readClass(testRoute.ID).head.Exclusions["a"].IsBan {
			t.Errorf("role %d: the older session's late unban has reverted the ban", role)
		}
	}
}

func TestSessionsOfDifferentRolesDoNotReplaceEachOther(t *testing.T) {
	s, student := newTestShard(t), newStudent("a")
	student.Session++
	s.requireAnswer(student, class.Request{Kind: class.RequestLeave}, class.RefusalNotOnStage)
	s.requireAnswer(link.Identity{Class: testRoute, Role: link.RoleModerator, User: "a", Session: 1}, newInvite("b"), 0)
}

func TestStudentGetsEveryAnswerAfterLosingAll(t *testing.T) {
	const requestCount = 2 * maxStudentWindow
	s, student := newTestShard(t), newStudent("a")
	for sequence := uint32(1); sequence <= requestCount; sequence++ {
		s.applyRequest(student, class.Request{Sequence: sequence, After: sequence - 1, Oldest: 1, Kind: class.RequestLeave})
	}
	for sequence := uint32(1); sequence <= requestCount; sequence++ {
		results := s.applyRequest(student, class.Request{Sequence: sequence, Attempt: 1, Oldest: sequence, Kind: class.RequestLeave})
		if len(results) == 0 || results[0].Answer == nil || results[0].Answer.Sequence != sequence {
			t.Fatalf("the repetition of request %d has no answer", sequence)
		}
	}
}

func TestModeratorSessionsDoNotEvictTheTeachers(t *testing.T) {
	s, moderator := newTestShard(t), teacher
	moderator.Role = link.RoleModerator
	for range maxSessionCount + 1 {
		moderator.Session++
		s.requireAnswer(moderator, class.Request{Kind: class.RequestListHands}, 0)
	}
	if answer := s.requireAnswer(teacher, newInvite("a"), 0); answer.Outcome != class.OutcomeAccepted {
		t.Fatalf("the teacher's answer is %+v, expected an acceptance", answer)
	}
}

func TestTeacherSessionChangesNothingAfterAnothersEpoch(t *testing.T) {
	for _, session := range []uint64{1, 3} {
		s, replaced := newTestShard(t), teacher
		replaced.Session = session
		s.applyBatch(11, Batch{Claims: []EpochClaim{{Class: testRoute.ID, Holder: 2, Time: 1, User: "substitute"}}})
		if s.applyRequest(replaced, newDraw(1, 0, 1)); s.readClass(testRoute.ID).head.Index != 1 {
			t.Errorf("session %d has drawn in the epoch of session 2", session)
		}
	}
}

func TestInvitationOfAnAbsentTeacherWaitsForTheReturn(t *testing.T) {
	s, author := newTestShard(t), teacher
	author.Session = 7
	s.claimEpochAs(author.User, 1)
	invitation := class.Request{Sequence: 1, Kind: class.RequestInvite, User: "a"}
	for _, holder := range []class.UserID{"", author.User} {
		s.claimEpochAs(holder, 2)
		s.applyRequest(author, invitation)
		if _, isInvited := s.readClass(testRoute.ID).head.Stage.FindUser("a"); isInvited != (holder != "") {
			t.Errorf("isInvited = %t in the epoch of %q", isInvited, holder)
		}
		invitation.Attempt++
	}
}

func TestDelayedLeaveSparesTheSlotOfALaterVisit(t *testing.T) {
	for _, isWHEP := range []bool{false, true} {
		s, later := newTestShard(t), newVisitBatch(1, 2, newVisitStart("a", 2, 2))
		later.Commands[0].Visits.IsWHEP = isWHEP
		s.applyBatch(21, newVisitBatch(1, 1, newVisitStart("a", 1, 1)))
		s.applyBatch(22, later)
		s.requireAnswer(teacher, newInvite("a"), 0)
		s.applyRequest(newStudent("a"), class.Request{Sequence: 1, Kind: class.RequestLeave})
		if _, isInvited := s.readClass(testRoute.ID).head.Stage.FindUser("a"); isInvited == isWHEP {
			t.Errorf("isInvited = %t after the Leave of session 1, with isWHEP = %t for session 2", isInvited, isWHEP)
		}
	}
}

func TestVisitAtADeadRelayReplacesNoSession(t *testing.T) {
	s := newTestShard(t)
	s.applyBatch(21, newVisitBatch(1, 1, newVisitStart("a", 1, 1)))
	s.applyBatch(22, newVisitBatch(1, 2, newVisitStart("a", 2, 2)))
	s.applyBatch(21, newVisitBatch(2, 150))
	invitation := s.requireAnswer(teacher, newInvite("a"), 0).Index
	s.applyRequest(newStudent("a"), class.Request{Sequence: 1, Kind: class.RequestAccept, Fence: invitation})
	if holder := s.readClass(testRoute.ID).head.Stage[1]; holder.Grant == 0 {
		t.Errorf("slot 1 is %+v after the acceptance by session 1, expected a grant", holder)
	}
}
