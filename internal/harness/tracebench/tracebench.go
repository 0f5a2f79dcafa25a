// Package tracebench evaluates T28. It simulates a class whose viewers' links follow recorded capacities, and compares what they
// play with an oracle that knows each trace, and with an earlier version's figures.
package tracebench

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
	"zuhra.academy/classroom/internal/link"
)

// scenarioTemplate takes the duration, the loss rate, the queue depth and the interval of promotions. The traces record no delay,
// so it assumes a round trip of 60 ms. A link without a recorded uplink gets 2 Mbit/s.
const scenarioTemplate = `
duration: %v
cluster: {floors: 1, shards: 1, relays_per_region: 2}
link_classes:
  recorded: {base: fair, both: {delay: 30ms, jitter: 0s, reorder: 0, burst_loss: 0, loss: %v, queue: %v}, up: {cap: 2000000}}
links: {recorded: 1}
classes: [{name: traces, viewers: 4, small_screen_share: 0, stage: {interval: %v, stay: 8s..12s}}]
`

// Options describes the runs on each link. The tags describe the command line.
type Options struct {
	Seed       uint64        `help:"First seed." default:"1"`
	SeedCount  int           `help:"Runs on each link, with four viewers each." default:"3" name:"seeds"`
	Duration   time.Duration `help:"Length of each run." default:"126s"`
	LossRate   float64       `help:"Independent loss that is added in both directions, from 0 to 1." name:"loss"`
	QueueDepth time.Duration `help:"Size of the link's queue, as a time at the trace's mean rate." default:"1s" name:"queue"`
	HasStage   bool          `help:"Promote the viewers in turn." name:"stage"`
}

// Result holds the figures of one link, or of several pooled.
type Result struct {
	Name string `json:"name"`
	// Key is equal for results of the same traces and options, whatever their seeds.
	Key     string  `json:"key"`
	Product Figures `json:"product"`
	Oracle  Figures `json:"oracle"`
}

// NewScenario returns the scenario of one run on l.
func (l *Link) NewScenario(options *Options, seed uint64) (*scenario.Scenario, error) {
	var stageInterval time.Duration
	if options.HasStage {
		stageInterval = 6 * time.Second
	}
	s, err := scenario.Parse(fmt.Appendf(nil, scenarioTemplate, options.Duration, options.LossRate, options.QueueDepth, stageInterval))
	if err != nil {
		return nil, fmt.Errorf("the options give an invalid scenario: %w", err)
	}
	recorded := s.LinkClasses["recorded"]
	recorded.Down.Trace, recorded.Up.Trace = l.Down, l.Up
	s.Seed, s.LinkClasses["recorded"] = seed, recorded
	return s, nil
}

// Run returns a result for each of links. Each link has its own runs, so its figures do not depend on the others.
func Run(ctx context.Context, links []Link, options *Options) ([]Result, error) {
	const minDuration = 15 * time.Second
	if options.SeedCount < 1 || options.Duration < minDuration {
		return nil, fmt.Errorf("%d seeds of %v each, expected at least 1 of %v", options.SeedCount, options.Duration, minDuration)
	}
	results := make([]Result, len(links))
	var mutex sync.Mutex
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for index := range links {
		results[index].Name, results[index].Key = links[index].Name, links[index].computeKey(options)
		for seedIndex := range options.SeedCount {
			runs.Go(func() error {
				result, err := links[index].simulateRun(ctx, options, options.Seed+uint64(seedIndex))
				mutex.Lock()
				defer mutex.Unlock()
				results[index].add(&result)
				return err
			})
		}
	}
	return results, runs.Wait()
}

func (r *Result) add(other *Result) {
	r.Product.add(&other.Product)
	r.Oracle.add(&other.Oracle)
}

func (l *Link) simulateRun(ctx context.Context, options *Options, seed uint64) (result Result, err error) {
	s, err := l.NewScenario(options, seed)
	if err != nil {
		return result, err
	}
	plan, frames := scenario.Expand(s), map[class.UserID][]check.FrameOutcome{}
	observeFrame := func(frame check.FrameOutcome) { frames[frame.Listener] = append(frames[frame.Listener], frame) }
	if _, err := sim.Run(ctx, plan, sim.Options{ObserveFrame: observeFrame}); err != nil {
		return result, fmt.Errorf("%s: %w", l.Name, err)
	}
	for index := range plan.Clients {
		if client := &plan.Clients[index]; client.Role != link.RoleTeacher {
			product, best := evaluateViewer(plan, client, frames[client.User])
			result.add(&Result{Product: product, Oracle: best})
		}
	}
	return result, nil
}
