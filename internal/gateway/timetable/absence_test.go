package timetable

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
)

// startServiceWithReport returns a service with the one class "physics", whose lifecycle is report.
func startServiceWithReport(ctx context.Context, report floor.LifecycleReport) (*Service, *gatewaytest.Directory) {
	directory := &gatewaytest.Directory{Classes: map[string]api.Class{"physics": {Name: "physics", ID: 1}}, Lifecycle: report}
	s := New(gatewaytest.NewStore(directory), nil, nil)
	go s.store.Classes.Run(ctx)
	return s, directory
}

func TestOutageBetweenTwoChecksRestartsTheAwayTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, directory := startServiceWithReport(t.Context(), floor.LifecycleReport{Lifecycle: class.Lifecycle{HasStarted: true}})
		go s.endAbandonedClasses(t.Context())
		time.Sleep(20 * time.Minute)
		directory.Lock()
		directory.Lifecycle.RecoveryUnixSeconds++
		directory.Unlock()
		for _, expected := range []int{1, 0} {
			time.Sleep(20 * time.Minute)
			if count := len(requireValue(directory.ListClasses(t.Context()))); count != expected {
				t.Errorf("%d classes run, expected %d", count, expected)
			}
		}
	})
}

// stalledShardDirectory answers no read of a class in shard 0.
type stalledShardDirectory struct{ *gatewaytest.Directory }

func (d stalledShardDirectory) ReadLifecycle(ctx context.Context, route link.ClassRoute) (floor.LifecycleReport, error) {
	if route.Shard == 0 {
		<-ctx.Done()
		return floor.LifecycleReport{}, ctx.Err()
	}
	return d.Directory.ReadLifecycle(ctx, route)
}

func TestStalledShardAndDormantClassesDelayNoOtherCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const classCount, duration = 200, time.Minute
		fake := &gatewaytest.Directory{Classes: map[string]api.Class{}}
		for index := range classCount {
			name, isDormant := fmt.Sprint(index), index%2 == 1 && index > 1
			fake.Classes[name] = api.Class{Name: name, ID: class.ID(index + 1), Shard: uint8(index % 2), IsDormant: isDormant}
			if dormant := fake.Classes[name]; isDormant {
				dormant.ScheduledStart = time.Now().Add(2 * store.PlacementLeadTime)
				fake.Classes[name] = dormant
			}
		}
		s := New(gatewaytest.NewStore(stalledShardDirectory{fake}), nil, nil)
		go s.store.Classes.Run(t.Context())
		go s.endAbandonedClasses(t.Context())
		time.Sleep(duration)
		fake.Lock()
		defer fake.Unlock()
		if expected := int(duration / maxAbsenceCheckInterval); fake.LifecycleReadCount != expected {
			t.Errorf("the responsive shard has had %d reads, expected %d", fake.LifecycleReadCount, expected)
		}
	})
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
			directory := &gatewaytest.Directory{Classes: map[string]api.Class{running.Name: running}, ClockOffset: test.leaderClockOffset}
			s := New(gatewaytest.NewStore(directory), nil, nil)
			for watch := (absenceWatch{}); len(directory.Classes) > 0 && time.Since(createdAt) < testDuration; {
				time.Sleep(time.Until(watch.checkAt))
				directory.SetLifecycle(class.Lifecycle{HasTeacher: time.Since(createdAt) < test.teacherLeavesAfter}, nil)
				// Nothing refreshes the class list, for which an end waits.
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				watch = s.checkAbsence(ctx, running, watch)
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
		directory := &gatewaytest.Directory{Classes: map[string]api.Class{"physics": {Name: "physics", ID: 1}}}
		s := New(gatewaytest.NewStore(directory), nil, nil)
		go s.store.Classes.Run(t.Context())
		go s.endAbandonedClasses(t.Context())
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
			directory.SetLifecycle(step.lifecycle, step.err)
			time.Sleep(step.duration)
			if count := len(requireValue(directory.ListClasses(t.Context()))); count != step.expectedCount {
				t.Fatalf("%d classes run after %v of %+v, expected %d", count, step.duration, step.lifecycle, step.expectedCount)
			}
		}
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
