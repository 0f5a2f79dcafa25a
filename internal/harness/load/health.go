package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// A run that fails is inconclusive if over maxLateTimerPercent of the generator's timers were lateTimerLag late.
	lateTimerLag        = 16 * time.Millisecond
	maxLateTimerPercent = 0.1
	// A run is void if over maxLateStartPercent of its joins and requests started over actor.MaxStartLag late.
	maxLateStartPercent = 1

	// generatorTarget is the target of the checks of the harness itself. The failure of an enforced one voids a run.
	generatorTarget = "generator"
)

// Health says whether the load generator and the proxies kept up.
type Health struct {
	// LateTimerCount counts the timers that ran lateTimerLag or more after their deadline.
	TimerCount     uint64        `json:"timer_count"`
	LateTimerCount uint64        `json:"late_timer_count"`
	MaxLag         time.Duration `json:"max_lag_nanoseconds"`
	// LateCountsBySecond divides LateTimerCount by the second of the run.
	LateCountsBySecond []uint64  `json:"late_counts_by_second"`
	LagCauses          LagCauses `json:"lag_causes"`
	// MaxStageLag is that of the teachers and volunteers. It shows whether an audio gap can be the generator's.
	MaxStageLag time.Duration `json:"max_stage_lag_nanoseconds"`
	// MaxProxyLag is that of the proxies between the nodes.
	MaxProxyLag time.Duration `json:"max_proxy_lag_nanoseconds"`
	// MaxFaultLag is the time by which one of several machines was late in injecting or announcing a fault.
	MaxFaultLag time.Duration `json:"max_fault_lag_nanoseconds"`
	// DropCounts counts the packets, dials and tasks that were lost outside the link model, by reason.
	DropCounts map[string]uint64 `json:"drop_counts"`
}

func (h *Health) add(other Health) {
	h.TimerCount += other.TimerCount
	h.LateTimerCount += other.LateTimerCount
	h.LagCauses.addCounts(&other.LagCauses)
	h.MaxLag = max(h.MaxLag, other.MaxLag)
	h.MaxStageLag = max(h.MaxStageLag, other.MaxStageLag)
	h.MaxProxyLag = max(h.MaxProxyLag, other.MaxProxyLag)
	h.MaxFaultLag = max(h.MaxFaultLag, other.MaxFaultLag)
	for second, count := range other.LateCountsBySecond {
		if second == len(h.LateCountsBySecond) {
			h.LateCountsBySecond = append(h.LateCountsBySecond, 0)
		}
		h.LateCountsBySecond[second] += count
	}
	for reason, count := range other.DropCounts {
		h.addDrops(reason, count)
	}
}

func (h *Health) addDrops(reason string, count uint64) {
	if count == 0 {
		return
	}
	if h.DropCounts == nil {
		h.DropCounts = make(map[string]uint64)
	}
	h.DropCounts[reason] += count
}

func (h *Health) addSocketDrops(owner string, stats udp.Stats) {
	h.addDrops(owner+"_receive_buffer", stats.ReceiveDrops)
	h.addDrops(owner+"_send_buffer", stats.SendDrops)
}

func (l *clientLoop) getHealth() Health {
	stats := l.GetStats()
	health := Health{MaxLag: max(l.TakeMaxLag(), l.poller.GetMaxLateness())}
	health.addSocketDrops("client", stats.UDP)
	health.addDrops("local_dial_error", stats.LocalDialErrors)
	for _, reason := range []transport.DropReason{transport.DropInboxFull, transport.DropHandshakeLimit} {
		health.addDrops(reason.String(), stats.Drops[reason])
	}
	health.TimerCount, health.LateTimerCount = countTimers(&stats)
	return health
}

func countTimers(stats *transport.Stats) (totalCount, lateCount uint64) {
	for index, count := range stats.LagCounts {
		totalCount += count
		if transport.GetLagBound(index) > lateTimerLag {
			lateCount += count
		}
	}
	return totalCount, lateCount
}

// closeSecond appends the late timers of loops since the previous call to LateCountsBySecond.
func (h *Health) closeSecond(loops []*clientLoop) {
	var total transport.Stats
	for _, loop := range loops {
		stats := loop.GetStats()
		total.Add(&stats)
	}
	_, lateCount := countTimers(&total)
	for _, count := range h.LateCountsBySecond {
		lateCount -= count
	}
	h.LateCountsBySecond = append(h.LateCountsBySecond, lateCount)
}

func (h *Health) getLateTimerPercent() float64 {
	return 100 * float64(h.LateTimerCount) / float64(max(1, h.TimerCount))
}

func (h *Health) getChecks(workload *actor.Counters) []check.Check {
	var dropCount uint64
	var reasons []string
	for _, reason := range slices.Sorted(maps.Keys(h.DropCounts)) {
		dropCount += h.DropCounts[reason]
		reasons = append(reasons, fmt.Sprint(h.DropCounts[reason], " ", reason))
	}
	lag := newUpperBoundCheck(generatorTarget, "max_lag", "ms", h.MaxLag.Seconds()*1000, actor.MaxStartLag.Seconds()*1000)
	lag.Note = fmt.Sprintf("%v for teachers and volunteers, %v for proxies", h.MaxStageLag, h.MaxProxyLag)
	drops := newUpperBoundCheck(generatorTarget, "own_drops", "", float64(dropCount), 0)
	drops.Note = strings.Join(reasons, ", ")
	late := newUpperBoundCheck(generatorTarget, "late_timers", "%", h.getLateTimerPercent(), maxLateTimerPercent)
	if counts := h.LateCountsBySecond; len(counts) > 0 && h.LateTimerCount > 0 {
		late.Note = fmt.Sprintf("%d of %d in second %d", slices.Max(counts), h.LateTimerCount, slices.Index(counts, slices.Max(counts)))
	}
	late.Enforced, lag.Enforced = false, false
	latePercent := 100 * float64(workload.LateStartCount) / float64(max(1, workload.StartCount))
	starts := newUpperBoundCheck(generatorTarget, "late_starts", "%", latePercent, maxLateStartPercent)
	starts.SampleCount = workload.StartCount
	return []check.Check{late, lag, starts, drops}
}

func newUpperBoundCheck(target, metric, unit string, value, limit float64) check.Check {
	return check.NewBoundCheck(check.Check{
		Target: target, Metric: metric, Scope: "all processes", Unit: unit, Comparison: "<=", Value: value, Limit: limit,
	})
}
