package timetable

import (
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
)

func TestAwayTimeoutAllowsForAnOutageThatNoReportShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, directory := startServiceWithReport(t.Context(), floor.LifecycleReport{Lifecycle: class.Lifecycle{HasStarted: true}})
		running := requireValue(directory.ListClasses(t.Context()))[0]
		watch := s.checkAbsence(t.Context(), running, absenceWatch{})
		time.Sleep(running.GetAwayTimeout())
		for _, expected := range []int{1, 0} {
			time.Sleep(2 * time.Second)
			s.checkAbsence(t.Context(), running, watch)
			if count := len(requireValue(directory.ListClasses(t.Context()))); count != expected {
				t.Errorf("%d classes run, expected %d", count, expected)
			}
		}
	})
}
