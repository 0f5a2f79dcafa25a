package reports

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

func TestGapOfALessonWithoutCoresEndsAtTheRestore(t *testing.T) {
	const createdAt, restoredAt, readAt = 1_800_000_000, 1_800_003_600, 1_800_036_000
	page := report.Page{Gaps: []attendance.Gap{
		{Start: timeline.ClassOrigin, End: timeline.ClassOrigin.Add((readAt - createdAt) * time.Second)},
	}}
	for cores, expectedEnd := range map[link.Cores]int64{{}: restoredAt, {1}: readAt} {
		record := directory.ClassRecord{
			Route: link.ClassRoute{StartUnixSeconds: createdAt, Cores: cores}, Generation: restoredAt,
			Schedule: directory.Schedule{StartUnixSeconds: 1_900_000_000}, Creator: floor.Actor{User: "staff"},
		}
		if gaps := newAttendance(record, &page).Gaps; len(gaps) != 1 || gaps[0].End.Unix() != expectedEnd {
			t.Errorf("with the cores %v, gaps = %v, expected one that ends at %v", cores, gaps, time.Unix(expectedEnd, 0).UTC())
		}
	}
}
