package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

func TestVisitWhoseEndARecoveryDropsIsNotExtended(t *testing.T) {
	s := newTestShard(t)
	first := newVisitBatch(1, 15, newVisitStart("left", 1, 10), newVisitStart("stayed", 2, 10))
	s.applyBatch(21, first)
	// The second report had the end of "left". The first is repeated.
	third := newVisitBatch(3, 25, newVisitEnd("stayed", 2, 24), newVisitStart("stayed", 3, 24))
	for _, batch := range []Batch{first, third, newVisitBatch(4, 90)} {
		batch.LogEpoch = 1
		s.lastIndex++
		entry := AppendConditions(EncodeBody(&batch), Conditions{RuleVersion: CurrentRules, LogEpoch: 1})
		if err := s.Apply(s.lastIndex, link.Address{Node: 21}, entry, &recordedOutput{}); err != nil {
			t.Fatal(err)
		}
	}
	s.requireAttended(map[class.UserID]int{"left": 5, "stayed": 80})
	if gaps, expected := s.readAttendance().Gaps,
		[]attendance.Gap{{Start: toClassTime(15), End: toClassTime(25)}}; !slices.Equal(gaps, expected) {
		t.Errorf("the gaps are %v, expected %v", gaps, expected)
	}
}
