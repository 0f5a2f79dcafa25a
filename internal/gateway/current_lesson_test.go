package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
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
		course := f.readCourse(t.Context(), "maths", getTeacherUser(auth.Claims{Role: c.role, User: "amina"}))
		if expected := c.expectedCode != ""; c.requested == "" && course.IsUncertain != expected {
			t.Errorf("%s: IsUncertain = %t, expected %t", name, course.IsUncertain, expected)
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
		err := f.CheckEncoderLesson(t.Context(), requireValue(f.FindClass(t.Context(), "next")), c.user)
		if getErrorCode(err) != c.expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", name, err, c.expectedCode)
		}
	}
}

func TestEncoderGetsNoGuessBetweenAnOpenLessonAndTheNext(t *testing.T) {
	const brief, long = 30 * time.Second, 5 * time.Minute
	due, overdue, started := testLesson{2 * time.Minute, false}, testLesson{-time.Minute, false}, testLesson{-time.Minute, true}
	for name, c := range map[string]struct {
		firstAbsence  time.Duration
		second        testLesson
		secondUser    class.UserID
		secondAbsence time.Duration
		// expectedID is 0 for a refusal.
		expectedID class.ID
	}{
		"an empty next lesson":                {long, due, "", 0, 0},
		"a colleague prepares the next":       {long, due, "omar", 0, 0},
		"a colleague waits in the next":       {long, overdue, "omar", 0, 0},
		"a colleague teaches the next":        {long, started, "omar", 0, 0},
		"its own user prepares the next":      {brief, due, "encoder", 0, 0},
		"its own user prepares a later one":   {brief, testLesson{40 * time.Minute, false}, "encoder", 0, 0},
		"a reconnection":                      {brief, due, "omar", 0, 1},
		"a reconnection before its departure": {0, due, "encoder", 0, 1},
		"a return long before the next":       {long, testLesson{20 * time.Minute, false}, "omar", 0, 1},
		"a return after an unused lesson":     {long, testLesson{-3 * time.Hour, false}, "", 0, 1},
		"a reconnection to the next":          {long, started, "encoder", brief, 2},
		"a return to the next":                {2 * long, started, "encoder", long, 2},
	} {
		now, first := time.Now(), testLesson{-55 * time.Minute, true}
		var lessons []api.Class
		for index, lesson := range []testLesson{first, c.second} {
			schedule := api.Schedule{ScheduledStart: now.Add(lesson.offset)}
			lessons = append(lessons, api.Class{ID: class.ID(index + 1), Schedule: schedule, HasStarted: lesson.hasStarted})
		}
		states := lessonStates{1: first.newState(now, "encoder", c.firstAbsence), 2: c.second.newState(now, c.secondUser, c.secondAbsence)}
		selected := selectOwnLesson(lessons, states, "encoder", now)
		actualID := selected.ID
		for _, rival := range listRivalLessons(lessons, selected, now) {
			if isEncoderAmbiguous(states, selected, rival, "encoder", now) {
				actualID = 0
			}
		}
		if actualID != c.expectedID {
			t.Errorf("%s: the encoder enters lesson %d, expected %d", name, actualID, c.expectedID)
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
		first, second := requireValue(f.FindClass(t.Context(), "first")), requireValue(f.FindClass(t.Context(), "second"))
		f.directory.Lock()
		f.directory.lifecycleByClass = map[class.ID]floor.LifecycleReport{
			first.ID: {Lifecycle: class.Lifecycle{HasStarted: true}, Teacher: "encoder"}, second.ID: {},
		}
		f.directory.Unlock()
		if err := f.CheckEncoderLesson(t.Context(), second, teacher); getErrorCode(err) != expectedCode {
			t.Errorf("%s: the error is %v, expected the code %q", teacher, err, expectedCode)
		}
	}
}
