package gateway

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestTimetableFollowsTheAgreedTime(t *testing.T) {
	for _, localError := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		f, agreedTime := newFixture(t), time.Now().Add(-localError)
		f.config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
		for name, start := range map[string]time.Time{"current": agreedTime.Add(10 * time.Minute), "other": time.Now()} {
			schedule := api.Schedule{Course: "maths", ScheduledStart: start, ExpectedViewerCount: 10}
			requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: name, Schedule: schedule}))
		}
		joined, listed := requireValue(f.Timetable.FindJoinedLesson(t.Context(), "maths", "")), f.Timetable.ReadCurrentLesson(t.Context(),
			"maths", "").Current
		if joined.Name != "current" || listed == nil || listed.ID != joined.ID {
			t.Errorf("with the local clock %v ahead, joined = %q and listed = %+v, expected current", localError, joined.Name, listed)
		}
		if info, _ := f.Timetable.ReadClassInfoWithReport(t.Context(), joined, false); info.State != api.StateScheduled {
			t.Errorf("with the local clock %v ahead, the state is %s, expected %s", localError, info.State, api.StateScheduled)
		}
		expectedCount := 20
		if localError > 0 {
			expectedCount = 10
		}
		if count := f.Cluster.CountComingViewers(0, time.Hour); count != expectedCount {
			t.Errorf("with the local clock %v ahead, %d viewers are coming, expected %d", localError, count, expectedCount)
		}
	}
}

func TestCourseKeepsItsLessonWhileMostFloorNodesClocksAreAhead(t *testing.T) {
	f, agreedTime := newFixture(t), time.Now().Add(3*time.Hour)
	f.config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
	for name, start := range map[string]time.Time{"current": time.Now(), "later": agreedTime} {
		schedule := api.Schedule{Course: "maths", ScheduledStart: start}
		requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: name, Schedule: schedule}))
	}
	var err error
	if joined := requireValue(f.Timetable.FindJoinedLesson(t.Context(), "maths", "")); joined.Name == "later" {
		err = fmt.Errorf("a token of the course joins %q, expected current", joined.Name)
	}
	knownbug.ExpectFailure(t, "K270", err)
}
