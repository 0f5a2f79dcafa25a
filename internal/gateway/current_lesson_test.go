package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/timetable"
)

func TestTeacherGetsNoGuessBetweenTwoLessons(t *testing.T) {
	for name, c := range map[string]struct {
		role         auth.Role
		secondOffset time.Duration
		requested    string
		readErr      error
		expectedCode string
	}{
		"two unknown lessons": {auth.RoleTeacher, -2 * time.Minute, "", floorclient.ErrTimeout, api.CodeUnavailable},
		"a handover":          {auth.RoleTeacher, 10 * time.Minute, "", floorclient.ErrTimeout, api.CodeUnavailable},
		"a later lesson":      {auth.RoleTeacher, 40 * time.Minute, "", floorclient.ErrTimeout, ""},
		"a named lesson":      {auth.RoleTeacher, -2 * time.Minute, "first", floorclient.ErrTimeout, ""},
		"a student":           {auth.RoleStudent, -2 * time.Minute, "", floorclient.ErrTimeout, ""},
		"two known lessons":   {auth.RoleTeacher, -2 * time.Minute, "", nil, ""},
	} {
		f := newFixture(t)
		for lesson, offset := range map[string]time.Duration{"first": -20 * time.Minute, "second": c.secondOffset} {
			schedule := api.Schedule{Course: "maths", ScheduledStart: time.Now().Add(offset)}
			requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: lesson, Schedule: schedule}))
		}
		f.directory.SetLifecycle(class.Lifecycle{}, c.readErr)
		err := f.Timetable.SelectJoinedClass(t.Context(), &auth.Claims{Course: "maths", Role: c.role, User: "amina"}, c.requested)
		if getErrorCode(err) != c.expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", name, err, c.expectedCode)
		}
		course := f.Timetable.ReadCourse(t.Context(), "maths", timetable.GetTeacherUser(auth.Claims{Role: c.role, User: "amina"}))
		if expected := c.expectedCode != ""; c.requested == "" && course.IsUncertain != expected {
			t.Errorf("%s: IsUncertain = %t, expected %t", name, course.IsUncertain, expected)
		}
	}
}

func TestEncoderStartsALessonEarlyOnlyBesideItsOwnUser(t *testing.T) {
	for name, c := range map[string]struct {
		offset       time.Duration
		lifecycle    class.Lifecycle
		user         class.UserID
		expectedCode string
	}{
		"an empty lesson":   {50 * time.Minute, class.Lifecycle{}, "amina", api.CodeRefused},
		"a colleague's":     {50 * time.Minute, class.Lifecycle{HasTeacher: true}, "amina", api.CodeRefused},
		"the user's own":    {50 * time.Minute, class.Lifecycle{HasTeacher: true}, "t1", ""},
		"one started early": {50 * time.Minute, class.Lifecycle{HasTeacher: true, HasStarted: true}, "amina", ""},
		"one that is due":   {10 * time.Minute, class.Lifecycle{}, "amina", ""},
	} {
		f := newFixture(t)
		schedule := api.Schedule{Course: "maths", ScheduledStart: time.Now().Add(c.offset)}
		requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "next", Schedule: schedule}))
		f.directory.SetLifecycle(c.lifecycle, nil)
		err := f.Timetable.CheckEncoderLesson(t.Context(), requireValue(f.Joins.FindClass(t.Context(), "next")), c.user)
		if getErrorCode(err) != c.expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", name, err, c.expectedCode)
		}
	}
}

func TestEncoderIsRefusedALessonWhileItsPreviousOneIsAway(t *testing.T) {
	for teacher, expectedCode := range map[class.UserID]string{"encoder": api.CodeRefused, "omar": ""} {
		f := newFixture(t)
		for name, offset := range map[string]time.Duration{"first": -55 * time.Minute, "second": -time.Minute} {
			schedule := api.Schedule{Course: "maths", ScheduledStart: time.Now().Add(offset)}
			requireValue(f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: name, Schedule: schedule}))
		}
		first, second := requireValue(f.Joins.FindClass(t.Context(), "first")), requireValue(f.Joins.FindClass(t.Context(), "second"))
		f.directory.Lock()
		f.directory.LifecycleByClass = map[class.ID]floor.LifecycleReport{
			first.ID: {Lifecycle: class.Lifecycle{HasStarted: true}, Teacher: "encoder"}, second.ID: {},
		}
		f.directory.Unlock()
		if err := f.Timetable.CheckEncoderLesson(t.Context(), second, teacher); getErrorCode(err) != expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", teacher, err, expectedCode)
		}
	}
}
