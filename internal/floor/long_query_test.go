package floor

import (
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
)

func TestStudentIsFoundByTheLongestID(t *testing.T) {
	s, user := newTestShard(t), strings.Repeat("u", class.MaxUserIDSize)
	s.applyBatch(21, newVisitBatch(1, 1, attendance.VisitChange{Visit: 1, User: class.UserID(user), Name: "Name", Session: 1}))
	if found := s.requireAnswer(teacher, class.Request{Kind: class.RequestFindStudents, Text: user}, 0).Hands; len(found) != 1 {
		t.Errorf("the search found %v, expected one student", found)
	}
}
