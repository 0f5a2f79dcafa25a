package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/gateway/timetable"
)

func TestWaitingStudentsShareReadsAndGetNoTeacherID(t *testing.T) {
	f := newFixture(t)
	// The creation of the class causes one read, on another goroutine.
	for f.directory.TakeLifecycleReadCount() == 0 {
		time.Sleep(time.Millisecond)
	}
	f.directory.SetLifecycle(class.Lifecycle{HasStarted: true, HasTeacher: true, TeacherName: "Zuhra"}, nil)
	student, start := api.Client{GatewayURL: f.api.GatewayURL, AdminToken: f.signToken("physics", auth.RoleStudent)}, time.Now()
	for range 100 {
		info := requireValue(student.GetClassInfo(t.Context(), "physics"))
		if info.State != api.StateLive || *info.Teacher != (api.Teacher{Name: "Zuhra"}) {
			t.Fatalf("info = %+v with teacher %+v, expected a live class and only the name", info, info.Teacher)
		}
	}
	if info := requireValue(f.api.GetClassInfo(t.Context(), "physics")); info.Teacher.User != "t1" {
		t.Errorf("an admin's teacher = %+v, expected the ID t1", info.Teacher)
	}
	f.directory.Lock()
	defer f.directory.Unlock()
	// One read belongs to the check for an absence.
	if limit := 2 + int(time.Since(start)/timetable.InfoLifetime); f.directory.LifecycleReadCount > limit {
		t.Errorf("lifecycleReadCount = %d, expected at most %d", f.directory.LifecycleReadCount, limit)
	}
}

func TestClassInfoFollowsTheGatewaysOwnEndAndCreation(t *testing.T) {
	f := newFixture(t)
	expectEnded := func(isEnded bool) {
		t.Helper()
		if info := requireValue(f.api.GetClassInfo(t.Context(), "physics")); (info.State == api.StateEnded) != isEnded {
			t.Errorf("the state is %q, expected an ended class: %v", info.State, isEnded)
		}
	}
	expectEnded(false)
	requireValue(0, f.api.EndClass(t.Context(), "physics"))
	expectEnded(true)
	requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "physics"}))
	expectEnded(false)
}
