package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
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
		f.directory.setLifecycle(class.Lifecycle{}, c.readErr)
		err := f.selectJoinedClass(t.Context(), &auth.Claims{Course: "maths", Role: c.role, User: "amina"}, c.requested)
		if getErrorCode(err) != c.expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", name, err, c.expectedCode)
		}
	}
}

func TestKnownOwnLessonIsCertainBesideAnUnknownOne(t *testing.T) {
	now, lesson := time.Now(), testLesson{hasStarted: true}
	active := []api.Class{{ID: 1, HasStarted: true}, {ID: 2, HasStarted: true}}
	states := lessonStates{1: lesson.newState(now, "amina", 0), 2: {ClassInfo: api.ClassInfo{State: api.StateUnknown}}}
	for teacher, expected := range map[class.UserID]bool{"amina": false, "omar": true} {
		if actual := isSelectionUncertain(active, states, active[0], teacher, now); actual != expected {
			t.Errorf("isSelectionUncertain = %t for %s, expected %t", actual, teacher, expected)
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
		f.directory.setLifecycle(c.lifecycle, nil)
		err := f.CheckEarlyStart(t.Context(), requireValue(f.FindClass(t.Context(), "next")), c.user)
		if getErrorCode(err) != c.expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", name, err, c.expectedCode)
		}
	}
}
