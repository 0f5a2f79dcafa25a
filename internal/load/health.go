package load

import (
	"time"

	"zuhra.academy/classroom/internal/check"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/udp"
)

// A run is void beyond these limits. The generator's lag adds to the delays and gaps that it measures,
// so nearly all of it must stay below an audio frame, and all of it well inside the playout buffer.
const (
	lateTimerLag        = 16 * time.Millisecond
	maxLateTimerPercent = 0.1
	maxLag              = 100 * time.Millisecond

	// generatorTarget is the target of the checks whose failure voids a run.
	generatorTarget = "generator"
)

// Health says whether the load generator and the proxies kept up.
type Health struct {
	// LateTimerCount counts the timers that ran lateTimerLag or more after their deadline.
	TimerCount     uint64        `json:"timer_count"`
	LateTimerCount uint64        `json:"late_timer_count"`
	MaxLag         time.Duration `json:"max_lag_nanoseconds"`
	// DropCount counts the packets, dials and tasks that were lost outside the link model.
	DropCount uint64 `json:"drop_count"`
}

func (h *Health) add(other Health) {
	h.TimerCount += other.TimerCount
	h.LateTimerCount += other.LateTimerCount
	h.MaxLag = max(h.MaxLag, other.MaxLag)
	h.DropCount += other.DropCount
}

func (l *clientLoop) getHealth() Health {
	stats := l.GetStats()
	health := Health{
		MaxLag: max(l.TakeMaxLag(), l.poller.GetMaxLateness()),
		DropCount: countDrops(stats.UDP) + stats.LocalDialErrors +
			stats.Drops[transport.DropInboxFull] + stats.Drops[transport.DropHandshakeLimit],
	}
	for index, count := range stats.LagCounts {
		health.TimerCount += count
		if transport.GetLagBound(index) > lateTimerLag {
			health.LateTimerCount += count
		}
	}
	return health
}

func countDrops(stats udp.Stats) uint64 { return stats.ReceiveDrops + stats.SendDrops }

func (h *Health) getChecks() []check.Check {
	return []check.Check{
		newUpperBoundCheck(generatorTarget, "late_timers", "%", 100*float64(h.LateTimerCount)/float64(max(1, h.TimerCount)), maxLateTimerPercent),
		newUpperBoundCheck(generatorTarget, "max_lag", "ms", h.MaxLag.Seconds()*1000, maxLag.Seconds()*1000),
		newUpperBoundCheck(generatorTarget, "own_drops", "", float64(h.DropCount), 0),
	}
}

func newUpperBoundCheck(target, metric, unit string, value, limit float64) check.Check {
	return check.Check{
		Target: target, Metric: metric, Scope: "all processes", Unit: unit, Comparison: "<=",
		Value: value, ValueWithoutExcuses: value, Limit: limit, Passed: value <= limit, Enforced: true,
	}
}
