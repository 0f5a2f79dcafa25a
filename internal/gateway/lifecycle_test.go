package gateway

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

func (d *fakeDirectory) ReadLifecycle(_ context.Context, route link.ClassRoute) (floor.LifecycleReport, error) {
	d.Lock()
	defer d.Unlock()
	d.lifecycleReadCount++
	if report, exists := d.lifecycleByClass[route.ID]; exists {
		return report, nil
	}
	d.lifecycle.UnixSeconds = uint32(time.Now().Add(d.clockOffset).Unix())
	return d.lifecycle, cmp.Or(d.lifecycleErr, d.err)
}

func (d *fakeDirectory) setLifecycle(lifecycle class.Lifecycle, err error) {
	d.Lock()
	defer d.Unlock()
	d.lifecycle, d.lifecycleErr = floor.LifecycleReport{Lifecycle: lifecycle, Teacher: "t1"}, err
}

// takeLifecycleReadCount returns the number of reads since its last call.
func (d *fakeDirectory) takeLifecycleReadCount() (count int) {
	d.Lock()
	defer d.Unlock()
	count, d.lifecycleReadCount = d.lifecycleReadCount, 0
	return count
}

func TestWaitingStudentsShareReadsAndGetNoTeacherID(t *testing.T) {
	f := newFixture(t)
	// The creation of the class causes one read, on another goroutine.
	for f.directory.takeLifecycleReadCount() == 0 {
		time.Sleep(time.Millisecond)
	}
	f.directory.setLifecycle(class.Lifecycle{HasStarted: true, HasTeacher: true, TeacherName: "Zuhra"}, nil)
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
	if limit := 2 + int(time.Since(start)/infoLifetime); f.directory.lifecycleReadCount > limit {
		t.Errorf("lifecycleReadCount = %d, expected at most %d", f.directory.lifecycleReadCount, limit)
	}
}

func TestClassThatNeverStartsEndsAfterItsStartTimeout(t *testing.T) {
	const testDuration = 24 * time.Hour
	for name, test := range map[string]struct {
		timeoutSeconds uint32
		// The teacher prepares the class until teacherLeavesAfter.
		startsAfter, teacherLeavesAfter, leaderClockOffset, expectedLifetime time.Duration
	}{
		"no schedule":          {expectedLifetime: testDuration},
		"own timeout":          {timeoutSeconds: 600, expectedLifetime: 10 * time.Minute},
		"schedule":             {startsAfter: 4 * time.Hour, expectedLifetime: 7 * time.Hour},
		"teacher prepares":     {startsAfter: time.Hour, teacherLeavesAfter: 5 * time.Hour, expectedLifetime: 8 * time.Hour},
		"fast gateway's clock": {startsAfter: time.Hour, leaderClockOffset: -5 * time.Hour, expectedLifetime: 9 * time.Hour},
		"fast leader's clock":  {startsAfter: 4 * time.Hour, leaderClockOffset: 5 * time.Hour, expectedLifetime: 7 * time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			running, createdAt := api.Class{Name: "physics", ID: 1}, time.Now()
			running.StartTimeoutSeconds = test.timeoutSeconds
			if test.startsAfter != 0 {
				running.ScheduledStart = createdAt.Add(test.startsAfter)
			}
			directory := &fakeDirectory{classes: map[string]api.Class{running.Name: running}, clockOffset: test.leaderClockOffset}
			g := &Gateway{config: Config{Directory: directory}, classes: newClassCache(directory)}
			for watch := (absenceWatch{}); len(directory.classes) > 0 && time.Since(createdAt) < testDuration; {
				time.Sleep(time.Until(watch.checkAt))
				directory.setLifecycle(class.Lifecycle{HasTeacher: time.Since(createdAt) < test.teacherLeavesAfter}, nil)
				// Nothing refreshes the class list, for which an end waits.
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				watch = g.checkAbsence(ctx, running, watch)
				cancel()
			}
			if excess := time.Since(createdAt) - test.expectedLifetime; excess < 0 || excess > 2*time.Minute {
				t.Errorf("%s: the class ran for %v, expected %v", name, time.Since(createdAt), test.expectedLifetime)
			}
		})
	}
}

func TestClassEndsOnlyAfterOneWholeAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := &fakeDirectory{classes: map[string]api.Class{"physics": {Name: "physics", ID: 1}}}
		g := &Gateway{config: Config{Directory: directory}, classes: newClassCache(directory)}
		go g.classes.run(t.Context())
		go g.endAbandonedClasses(t.Context())
		for _, step := range []struct {
			lifecycle     class.Lifecycle
			err           error
			duration      time.Duration
			expectedCount int
		}{
			{class.Lifecycle{}, nil, time.Hour, 1},
			{class.Lifecycle{NeedsStart: true, DepartureIndex: 3}, nil, time.Hour, 1},
			{class.Lifecycle{HasStarted: true, HasTeacher: true, DepartureIndex: 3}, nil, time.Hour, 1},
			{class.Lifecycle{HasStarted: true, DepartureIndex: 5}, nil, 29 * time.Minute, 1},
			// The teacher has come and gone between two reads.
			{class.Lifecycle{HasStarted: true, DepartureIndex: 7}, nil, 29 * time.Minute, 1},
			{class.Lifecycle{}, context.DeadlineExceeded, 5 * time.Minute, 1},
			{class.Lifecycle{HasStarted: true, DepartureIndex: 7}, nil, 29 * time.Minute, 1},
			{class.Lifecycle{HasStarted: true, DepartureIndex: 7}, nil, 3 * time.Minute, 0},
		} {
			directory.setLifecycle(step.lifecycle, step.err)
			time.Sleep(step.duration)
			if count := len(requireValue(directory.ListClasses(t.Context()))); count != step.expectedCount {
				t.Fatalf("%d classes run after %v of %+v, expected %d", count, step.duration, step.lifecycle, step.expectedCount)
			}
		}
	})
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
