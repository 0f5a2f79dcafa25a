package floorbench

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// The rate of requests grows by rateStepFactor from one step to the next, and ends at overloadFactor times the sustained rate.
	rateStepFactor, overloadFactor = 1.5, 3
	// minThroughputShare is the share of its peak throughput that a shard must keep in an overload.
	minThroughputShare = 0.9
	// maxOfferedRatePerStudent ends the search, because the students' own rate limit would soon refuse requests.
	maxOfferedRatePerStudent = 8
)

// loadStep is the result of one constant rate of hands.
type loadStep struct {
	// throughput is the rate of answers in the last three quarters of the step.
	throughput, p99Milliseconds float64
	// duration lasts from the first request to the last answer.
	duration time.Duration
	count    int
}

// MeasureOverload raises the rate of one class's hands in steps, from a quarter of a storm's, until their p99 exceeds its limit. It then
// offers three times the last rate that was within the limit.
func MeasureOverload(ctx context.Context, options *Options) ([]Row, error) {
	r := &stormRun{options: options}
	err := runCluster(ctx, newStormLayout(options), func(c *cluster) error {
		r.cluster, r.members = c, make(audience, len(c.workers))
		return r.searchRate(ctx)
	})
	return r.rows, err
}

func (r *stormRun) searchRate(ctx context.Context) (err error) {
	r.route, err = r.addClass(ctx, largeClassName, r.options.StudentCount, r.members)
	if err != nil {
		return err
	}
	initialTermSum, err := r.waitForPreferredLeaders(ctx)
	if err != nil {
		return err
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if err := r.runStorm(ctx, "join", joinClass); err != nil {
		return err
	}
	var sustainedRate, peakThroughput float64
	studentCount := float64(r.options.StudentCount)
	for rate := studentCount / r.options.StormDuration.Seconds() / 4; ; rate *= rateStepFactor {
		if rate > maxOfferedRatePerStudent*studentCount {
			return fmt.Errorf("%.0f students cannot offer %.0f requests/s; raise their number or lower the CPU share", studentCount, rate)
		}
		step, err := r.runLoadStep(ctx, rate)
		if err != nil {
			return err
		}
		if peakThroughput = max(peakThroughput, step.throughput); step.p99Milliseconds > maxP99Milliseconds {
			sustainedRate = rate / rateStepFactor
			break
		}
	}
	step, err := r.runLoadStep(ctx, overloadFactor*sustainedRate)
	if err != nil {
		return err
	}
	groups, err := r.readGroups(ctx)
	peakThroughput = max(peakThroughput, step.throughput)
	workSeconds := max(float64(step.count)/(minThroughputShare*peakThroughput), r.options.StormDuration.Seconds())
	r.rows = append(r.rows,
		newRow("sustained requests/s", sustainedRate),
		Row{
			Name: "share of the peak throughput in the overload", Value: step.throughput / peakThroughput,
			Min: minThroughputShare, Max: math.Inf(1),
		},
		newLimitedRow("backlog beyond the work, ms", getMilliseconds(step.duration)-1000*workSeconds, maxP99Milliseconds),
		newLimitedRow("elections", float64(sumTerms(groups)-initialTermSum), 0))
	return err
}

// runLoadStep offers rate hands a second for StormDuration, and waits for their answers.
func (r *stormRun) runLoadStep(ctx context.Context, rate float64) (loadStep, error) {
	runtime.GC()
	start, duration := udp.Now(), r.options.StormDuration
	hands := r.startLoad(r.members, toggleHand, func(s *schedule) {
		s.interval = time.Duration(float64(time.Second) * float64(len(r.workers)) / rate)
		s.remainingCount = int(duration / s.interval)
	})
	samples, err := hands.waitForSamples(ctx)
	if err != nil {
		return loadStep{}, fmt.Errorf("%.0f requests/s: %w", rate, err)
	}
	step, lastAnswer := loadStep{p99Milliseconds: getP99Milliseconds(samples), count: len(samples)}, timeline.Instant(0)
	for _, s := range samples {
		answeredAt := s.dueAt.Add(s.latency)
		if lastAnswer = max(lastAnswer, answeredAt); answeredAt >= start.Add(duration/4) && answeredAt < start.Add(duration) {
			step.throughput += 1 / (duration * 3 / 4).Seconds()
		}
	}
	step.duration = lastAnswer.Sub(start)
	prefix := fmt.Sprintf("at %.0f requests/s, ", rate)
	r.rows = append(r.rows, newRow(prefix+"answers/s", step.throughput), newRow(prefix+"p99, ms", step.p99Milliseconds))
	return step, nil
}
