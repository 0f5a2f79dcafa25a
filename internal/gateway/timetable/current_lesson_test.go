package timetable

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/store"
)

func TestCurrentLessonIsTheStartedOrNearestOne(t *testing.T) {
	now := time.Now()
	newClass := func(id class.ID, offset time.Duration, hasStarted bool) api.Class {
		return api.Class{ID: id, HasStarted: hasStarted, Schedule: api.Schedule{ScheduledStart: now.Add(offset)}}
	}
	for name, c := range map[string]struct {
		running  []api.Class
		expected class.ID
	}{
		"tomorrow":    {[]api.Class{newClass(1, 24*time.Hour, false)}, 0},
		"soon":        {[]api.Class{newClass(1, 50*time.Minute, false), newClass(2, 24*time.Hour, false)}, 1},
		"overrun":     {[]api.Class{newClass(1, -2*time.Hour, true), newClass(2, 0, false)}, 1},
		"never held":  {[]api.Class{newClass(1, -2*time.Hour, false), newClass(2, 10*time.Minute, false)}, 2},
		"never ended": {[]api.Class{newClass(1, -2*time.Hour, true), newClass(2, -time.Minute, true)}, 2},
		"early start": {[]api.Class{newClass(1, 0, false), newClass(2, 5*time.Hour, true)}, 2},
	} {
		if actual := selectCurrentLesson(c.running, nil, now).ID; actual != c.expected {
			t.Errorf("%s: the current lesson is %d, expected %d", name, actual, c.expected)
		}
	}
}

func TestCurrentLessonIsTheTeachers(t *testing.T) {
	now, teacher := time.Now(), &api.Teacher{}
	live, away := api.ClassInfo{State: api.StateLive, Teacher: teacher}, api.ClassInfo{State: api.StateAway}
	empty, ended := api.ClassInfo{State: api.StateWaiting}, api.ClassInfo{State: api.StateEnded}
	prepared := api.ClassInfo{State: api.StateScheduled, Teacher: teacher}
	overdue := api.ClassInfo{State: api.StateWaiting, Teacher: teacher}
	for name, c := range map[string]struct {
		// The first lesson's start was 10 minutes ago, so it is the nearer one.
		first, second api.ClassInfo
		secondOffset  time.Duration
		expected      class.ID
	}{
		"started after an abandoned one": {away, live, 20 * time.Minute, 2},
		"started a day early":            {empty, live, 24 * time.Hour, 2},
		"entered after an abandoned one": {away, overdue, -time.Hour, 2},
		"prepared during a reconnection": {away, prepared, 20 * time.Minute, 1},
		"prepared during a lesson":       {live, overdue, -time.Minute, 1},
		"prepared before its start":      {empty, prepared, 20 * time.Minute, 2},
		"prepared a day early":           {empty, prepared, 24 * time.Hour, 1},
		"after an ended one":             {ended, empty, 20 * time.Minute, 2},
	} {
		running := []api.Class{
			{ID: 1, Schedule: api.Schedule{ScheduledStart: now.Add(-10 * time.Minute)}},
			{ID: 2, Schedule: api.Schedule{ScheduledStart: now.Add(c.secondOffset)}},
		}
		states := lessonStates{1: {ClassInfo: c.first}, 2: {ClassInfo: c.second}}
		if actual := selectCurrentLesson(running, states, now).ID; actual != c.expected {
			t.Errorf("%s: the current lesson is %d, expected %d", name, actual, c.expected)
		}
	}
}

type testLesson struct {
	offset     time.Duration
	hasStarted bool
}

// newState takes an absence of 0 for a user who is present. The empty user has never come.
func (l testLesson) newState(now time.Time, user class.UserID, absence time.Duration) lessonState {
	report := floor.LifecycleReport{Teacher: user, UnixSeconds: uint32(now.Unix())}
	report.Lifecycle.HasTeacher = user != "" && absence == 0
	info := api.ClassInfo{State: api.StateWaiting}
	switch {
	case l.hasStarted && report.Lifecycle.HasTeacher:
		info.State = api.StateLive
	case l.hasStarted:
		info.State = api.StateAway
	case l.offset > 0:
		info.State = api.StateScheduled
	}
	if report.Lifecycle.HasTeacher {
		info.Teacher = &api.Teacher{User: user}
	} else if user != "" {
		report.DepartureUnixSeconds = uint32(now.Add(-absence).Unix())
	}
	return newLessonState(info, report)
}

// The test covers every pair of states and starts of two lessons, and every kind of absence from the first.
func TestAbsenceChangesTheCurrentLessonOnlyIfItIsNoReconnection(t *testing.T) {
	now := time.Now()
	var lessons []testLesson
	for _, offset := range []time.Duration{-70 * time.Minute, -10 * time.Minute, 0, 5 * time.Minute, 40 * time.Minute, 24 * time.Hour} {
		lessons = append(lessons, testLesson{offset, false}, testLesson{offset, true})
	}
	for _, first := range lessons {
		for _, second := range lessons {
			running := []api.Class{
				{ID: 1, Schedule: api.Schedule{ScheduledStart: now.Add(first.offset)}},
				{ID: 2, Schedule: api.Schedule{ScheduledStart: now.Add(second.offset)}},
			}
			for _, c := range []struct {
				absence        time.Duration
				otherTeacher   class.UserID
				isReconnection bool
			}{
				{5 * time.Second, "", true}, {5 * time.Second, "omar", true}, {reconnectionTimeout - time.Second, "omar", true},
				{5 * time.Second, "amina", false}, {reconnectionTimeout, "omar", false}, {reconnectionTimeout, "", false},
			} {
				selectLesson := func(state lessonState) class.ID {
					return selectCurrentLesson(running, lessonStates{1: state, 2: second.newState(now, c.otherTeacher, 0)}, now).ID
				}
				expected := selectLesson(first.newState(now, "", 0))
				if c.isReconnection {
					expected = selectLesson(first.newState(now, "amina", 0))
				}
				if actual := selectLesson(first.newState(now, "amina", c.absence)); actual != expected {
					t.Errorf("lessons %+v and %+v, case %+v: the current lesson is %d, expected %d", first, second, c, actual, expected)
				}
				states := lessonStates{1: first.newState(now, "amina", c.absence), 2: second.newState(now, c.otherTeacher, 0)}
				if expected = selectLesson(states[1]); c.isReconnection && (first.hasStarted || first.offset <= store.PlacementLeadTime) {
					expected = 1
				} else if c.otherTeacher == "amina" && (second.hasStarted || second.offset <= store.PlacementLeadTime) {
					expected = 2
				} else if c.otherTeacher == "omar" {
					// TestTeachersLinkLeavesAColleaguesLessonForANearerOne covers the rest.
					continue
				}
				if actual := selectOwnLesson(running, states, "amina", now).ID; actual != expected {
					t.Errorf("lessons %+v and %+v, case %+v: the teacher's lesson is %d, expected %d", first, second, c, actual, expected)
				}
			}
		}
	}
}

func TestTeachersLinkLeavesAColleaguesLessonForANearerOne(t *testing.T) {
	now := time.Now()
	live := lessonState{ClassInfo: api.ClassInfo{State: api.StateLive, Teacher: &api.Teacher{User: "amina"}}, lastTeacher: "amina"}
	away := lessonState{ClassInfo: api.ClassInfo{State: api.StateAway}, lastTeacher: "amina"}
	for name, c := range map[string]struct {
		first                       lessonState
		firstMinutes, secondMinutes int
		teacher                     class.UserID
		expected                    string
	}{
		"the next teacher after an abandoned lesson":   {away, -60, 0, "omar", "second"},
		"an early teacher after an abandoned lesson":   {away, -60, 30, "omar", "second"},
		"the next teacher beside an overrun":           {live, -60, 0, "omar", "second"},
		"a substitute after a dropout":                 {away, -10, 50, "omar", "first"},
		"an encoder in the middle of a lesson":         {live, -35, 25, "encoder", "first"},
		"an encoder at the start, before a short slot": {live, 0, 10, "encoder", "first"},
		"the returning teacher of an overrun":          {away, -60, 0, "amina", "first"},
		"a student beside an overrun":                  {live, -60, 0, "", "first"},
		"a teacher without another lesson today":       {away, -60, 1440, "omar", "first"},
	} {
		running := []api.Class{
			{ID: 1, Name: "first", Schedule: api.Schedule{ScheduledStart: now.Add(time.Duration(c.firstMinutes) * time.Minute)}},
			{ID: 2, Name: "second", Schedule: api.Schedule{ScheduledStart: now.Add(time.Duration(c.secondMinutes) * time.Minute)}},
		}
		if actual := selectOwnLesson(running, lessonStates{1: c.first}, c.teacher, now).Name; actual != c.expected {
			t.Errorf("%s: the lesson is %q, expected %q", name, actual, c.expected)
		}
	}
}

func TestPreparingALessonDoesNotSendItsEncoderIntoAColleaguesLesson(t *testing.T) {
	now := time.Now()
	live := lessonState{ClassInfo: api.ClassInfo{State: api.StateLive, Teacher: &api.Teacher{User: "amina"}}, lastTeacher: "amina"}
	for _, state := range []string{api.StateScheduled, api.StateWaiting} {
		for _, present := range []*api.Teacher{nil, {User: "omar"}} {
			for thirdMinutes, expected := range map[int]string{10: "third", 50: "second", 1440: "second"} {
				running := []api.Class{
					{ID: 1, Name: "first", Schedule: api.Schedule{ScheduledStart: now.Add(-time.Hour)}},
					{ID: 2, Name: "second", Schedule: api.Schedule{ScheduledStart: now}},
					{ID: 3, Name: "third", Schedule: api.Schedule{ScheduledStart: now.Add(time.Duration(thirdMinutes) * time.Minute)}},
				}
				states := lessonStates{1: live, 2: {ClassInfo: api.ClassInfo{State: state, Teacher: present}, lastTeacher: "omar"}}
				if actual := selectOwnLesson(running, states, "encoder", now).Name; actual != expected {
					t.Errorf("with the second lesson %s, its teacher %v and a third in %d minutes, the lesson is %q, expected %q",
						state, present, thirdMinutes, actual, expected)
				}
			}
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
