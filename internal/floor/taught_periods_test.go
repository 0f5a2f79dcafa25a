package floor

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
)

// newTeacherBatch returns a report through throughSeconds of a core that has had the teacher since startSeconds.
func newTeacherBatch(sequence uint32, startSeconds, throughSeconds int) Batch {
	batch := newVisitBatch(sequence, throughSeconds)
	report := batch.Commands[0].Visits
	report.CountsLiveOnly = true
	report.Periods = []attendance.NodePeriod{{Node: attendance.TeacherNode, Start: toClassTime(startSeconds), End: report.Through}}
	return batch
}

// newLiveShard returns a class that is live from 10 s, when a relay first reports.
func newLiveShard(t *testing.T) *testShard {
	s, batch := newTestShard(t), newTeacherBatch(1, 10, 10)
	s.claimEpochAs("teacher", 10)
	batch.Commands[0].Visits.IsRelay = true
	s.applyBatch(22, batch)
	return s
}

func TestTimeIsAttendedUntilTheTeachersCoreIsOverdue(t *testing.T) {
	s := newLiveShard(t)
	s.applyBatch(testRoute.Cores[0], newTeacherBatch(1, 10, 20))
	s.applyBatch(21, newVisitBatch(1, 30, newVisitStart("a", 1, 10)))
	s.requireAttended(map[class.UserID]int{"a": 20})
	s.applyBatch(21, newVisitBatch(2, 40))
	s.requireAttended(map[class.UserID]int{"a": 15})
	s.applyBatch(testRoute.Cores[0], newTeacherBatch(2, 20, 40))
	s.requireAttended(map[class.UserID]int{"a": 30})
}

func TestTimeWhoseReportsARollbackDropsIsAttended(t *testing.T) {
	s, node := newLiveShard(t), testRoute.Cores[0]
	before, after := newTeacherBatch(1, 10, 20), newTeacherBatch(5, 50, 60)
	before.Commands[0].Visits.Changes = []attendance.VisitChange{newVisitStart("a", 1, 10)}
	s.applyBatch(node, before)
	after.LogEpoch, after.Commands[0].Visits.Changes = 1, []attendance.VisitChange{newVisitEnd("a", 1, 60)}
	s.lastIndex++
	entry := AppendConditions(EncodeBody(&after), Conditions{RuleVersion: CurrentRules, LogEpoch: 1})
	if err := s.Apply(s.lastIndex, link.Address{Node: node}, entry, &recordedOutput{}); err != nil {
		t.Fatal(err)
	}
	s.requireAttended(map[class.UserID]int{"a": 50})
}

func TestTimeThatDiesWithTheTeachersCoreIsUncertain(t *testing.T) {
	s, batch := newLiveShard(t), newTeacherBatch(1, 10, 20)
	batch.Commands[0].Visits.Changes = []attendance.VisitChange{newVisitStart("a", 1, 10)}
	s.applyBatch(testRoute.Cores[0], batch)
	s.applyBatch(testRoute.Cores[1], newTeacherBatch(1, 40, 60))
	page, err := report.DecodePage(s.readFile(FirstAttendanceFile), creationUnixSeconds)
	if expected := []report.UncertainTime{{User: "a", Duration: attendance.MaxReportDelay}}; !slices.Equal(page.UncertainTimes, expected) {
		t.Errorf("the uncertain times are %v with error %v, expected %v", page.UncertainTimes, err, expected)
	}
}
