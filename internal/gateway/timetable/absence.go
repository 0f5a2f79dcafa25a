package timetable

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

const (
	// absenceCheckCount is the least number of times that a gateway reads a class's lifecycle within its shorter timeout.
	absenceCheckCount = 30
	// maxAbsenceCheckInterval bounds the time for which a class that needs a core has none, because each read asks for one.
	maxAbsenceCheckInterval = 10 * time.Second
	// maxShardCheckCount bounds the checks of one shard's classes that are in progress.
	maxShardCheckCount = 32
)

// absenceWatch is one gateway's observation of a class. It measures the absence on its own monotonic clock, so no step of a
// wall clock can shorten it.
type absenceWatch struct {
	checkAt time.Time
	// lifecycle has lacked an expected teacher since seenAt, which is zero without an absence.
	lifecycle class.Lifecycle
	seenAt    time.Time
	// recoveryUnixSeconds reveals a loss of the quorum between two checks.
	recoveryUnixSeconds uint32
	scheduledStart      time.Time
}

// endAbandonedClasses runs until ctx is canceled. Every gateway does so, because ending a class twice is harmless.
// Each class has its own goroutine, so that a slow shard delays no other's checks.
func (s *Service) endAbandonedClasses(ctx context.Context) {
	// A class's channel holds its watch, except during a check.
	watches := map[class.ID]chan absenceWatch{}
	var shardChecks [math.MaxUint8 + 1]*semaphore.Weighted
	for shard := range shardChecks {
		shardChecks[shard] = semaphore.NewWeighted(maxShardCheckCount)
	}
	for ticks := time.Tick(store.RefreshInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		previous := watches
		watches = map[class.ID]chan absenceWatch{}
		for _, running := range s.store.Classes.GetSnapshot().ListPlacedClasses(s.store.Clock.GetTime()) {
			idle := previous[running.ID]
			if idle == nil {
				idle = make(chan absenceWatch, 1)
				idle <- absenceWatch{}
			}
			watches[running.ID] = idle
			select {
			case watch := <-idle:
				go func() {
					// This fails only once ctx is canceled.
					watch, _ = httpapi.RunLimited(ctx, shardChecks[running.Shard], 1, func() (absenceWatch, error) {
						return s.checkAbsence(ctx, running, watch), nil
					})
					idle <- watch
				}()
			default:
			}
		}
	}
}

// lacksTeacher reports whether a class should have a teacher and has none. The scheduled start must have passed on this
// gateway and on the shard's leader, so that one wrong clock ends no future class.
func lacksTeacher(report *floor.LifecycleReport, scheduledStart time.Time) bool {
	isDue := time.Now().After(scheduledStart) && int64(report.UnixSeconds) >= scheduledStart.Unix()
	return !report.Lifecycle.HasTeacher && (report.Lifecycle.HasStarted || isDue)
}

// checkAbsence also completes an end that reached the class's shard and not the directory. The next check repeats what fails.
func (s *Service) checkAbsence(ctx context.Context, running api.Class, watch absenceWatch) absenceWatch {
	if time.Now().Before(watch.checkAt) {
		return watch
	}
	interval := min(running.GetAwayTimeout(), running.GetStartTimeout()) / absenceCheckCount
	watch.checkAt = time.Now().Add(min(interval, maxAbsenceCheckInterval))
	report, err := s.store.ReadLifecycle(ctx, running)
	if report.Lifecycle.HasTeacher {
		// A connected teacher's ticket is renewed. The next check repeats a failure.
		_ = s.WakeClass(ctx, running)
	}
	// Without a quorum the teacher cannot return, so the timeout starts again.
	if err != nil || !report.HasEnded && !lacksTeacher(&report, running.ScheduledStart) {
		return absenceWatch{checkAt: watch.checkAt}
	}
	if watch.seenAt.IsZero() || watch.lifecycle != report.Lifecycle || watch.recoveryUnixSeconds != report.RecoveryUnixSeconds ||
		!watch.scheduledStart.Equal(running.ScheduledStart) {
		watch.scheduledStart = running.ScheduledStart
		watch.lifecycle, watch.recoveryUnixSeconds, watch.seenAt = report.Lifecycle, report.RecoveryUnixSeconds, time.Now()
	}
	timeout, actor := running.GetStartTimeout(), floor.Actor{Role: "start_timeout"}
	if report.Lifecycle.HasStarted {
		timeout, actor.Role = running.GetAwayTimeout(), "away_timeout"
	}
	// An outage that restarts no timeout can still delay a teacher who has returned in time.
	if report.HasEnded || time.Since(watch.seenAt)-availability.MaxUnnoticedOutage >= timeout {
		s.endAbandonedClass(httpapi.WithActor(ctx, actor), running, report.Lifecycle)
	}
	return watch
}
