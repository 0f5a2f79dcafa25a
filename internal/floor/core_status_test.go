package floor

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/availability"
	"zuhra.academy/classroom/internal/floor/report"
)

// newStatusTick returns a tick that shows every core running at seconds, and confirms no outage.
func newStatusTick(seconds uint32) Batch {
	tick, query := Batch{IsTick: true}, availability.CoreQuery{UnixSeconds: creationUnixSeconds + seconds}
	for _, node := range testRoute.Cores.GetNodes() {
		status := availability.CoreStatus{Query: query, UptimeSeconds: seconds, UnreportedClasses: []class.ID{testRoute.ID}, Node: node}
		tick.CoreStatuses = append(tick.CoreStatuses, status)
	}
	return tick
}

func TestOnlyAStatusThatSpansTheOutageConfirmsIt(t *testing.T) {
	after := availability.CoreQuery{UnixSeconds: creationUnixSeconds + 22}
	for name, test := range map[string]struct {
		first      availability.CoreStatus
		expectsGap bool
	}{
		"idle throughout": {availability.CoreStatus{Query: after, UptimeSeconds: 100}, false},
		"restarted":       {availability.CoreStatus{Query: after, UptimeSeconds: 1}, true},
		"unreported class": {availability.CoreStatus{Query: after, UptimeSeconds: 100,
			UnreportedClasses: []class.ID{testRoute.ID}}, true},
		"query before the outage": {availability.CoreStatus{Query: availability.CoreQuery{UnixSeconds: creationUnixSeconds + 10},
			UptimeSeconds: 100}, true},
		"restore": {availability.CoreStatus{Query: availability.CoreQuery{UnixSeconds: after.UnixSeconds, LogEpoch: 1},
			UptimeSeconds: 100}, true},
	} {
		s, tick := newTestShard(t), Batch{IsTick: true}
		s.applyBatchAt(10, Batch{Commands: []Command{NewCommand(&core, &class.Request{Kind: class.RequestReadLifecycle})}})
		s.applyBatchAt(22, tick)
		status := test.first
		for _, node := range testRoute.Cores.GetNodes() {
			status.Node = node
			tick.CoreStatuses, status = append(tick.CoreStatuses, status), availability.CoreStatus{Query: after, UptimeSeconds: 100}
		}
		s.applyBatchAt(23, tick)
		data := s.applyBatchAt(23, Batch{Read: &FileRead{Class: testRoute.ID, File: FirstAttendanceFile}})[0].Data
		if page, err := report.DecodePage(data, creationUnixSeconds); err != nil || (len(page.Gaps) > 0) != test.expectsGap {
			t.Errorf("%s: the gaps are %v with error %v, expected a gap: %v", name, page.Gaps, err, test.expectsGap)
		}
	}
}
