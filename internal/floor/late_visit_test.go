package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
)

// The relay of session 1 was cut off, so its visit and its Leave follow the visit of session 2.
func TestLeaveFromACutOffRelaySparesTheSlotOfALaterSession(t *testing.T) {
	for _, isWHEP := range []bool{false, true} {
		s, later := newTestShard(t), newVisitBatch(1, 5, newVisitStart("a", 2, 4))
		later.Commands[0].Visits.IsWHEP = isWHEP
		s.applyBatch(22, later)
		s.requireAnswer(teacher, newInvite("a"), 0)
		s.applyBatch(21, newVisitBatch(1, 2, newVisitStart("a", 1, 1)))
		s.applyRequest(newStudent("a"), class.Request{Sequence: 1, Kind: class.RequestLeave})
		if _, isInvited := s.readClass(testRoute.ID).head.Stage.FindUser("a"); isInvited == isWHEP {
			t.Errorf("isInvited = %t after the Leave of session 1, with isWHEP = %t for session 2", isInvited, isWHEP)
		}
	}
}
