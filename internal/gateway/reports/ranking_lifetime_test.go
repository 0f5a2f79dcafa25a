package reports

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/link"
)

// lateVisitDirectory has one attendance page with students.
type lateVisitDirectory struct {
	gatewaytest.Directory
	students []report.StudentRecord
}

func (d *lateVisitDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return floor.EncodeBody(report.Page{PageCount: 1, Students: d.students}), nil
}

func TestRankingGainsAVisitThatIsReportedAfterTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &lateVisitDirectory{}
		s := New(gatewaytest.NewStore(shard), nil, "")
		notes := &classNotes{record: directory.ClassRecord{Ended: true, Milestones: directory.MilestoneEnded}, state: &class.State{}}
		notes.state.Ended = true
		for _, user := range []class.UserID{"a", "b"} {
			shard.students = append(shard.students, report.StudentRecord{User: user})
			if count := requireValue(s.loadScores(t.Context(), notes)).ranking.StudentCount; count != len(shard.students) {
				t.Errorf("the ranking has %d students, expected %d", count, len(shard.students))
			}
			time.Sleep(runningScoresLifetime + time.Second)
		}
	})
}
