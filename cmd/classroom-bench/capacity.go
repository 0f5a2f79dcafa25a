package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// minSteadyDuration spans two keyframe intervals, because the load varies within one.
const minSteadyDuration = 4 * time.Second

type capacityCommand struct {
	scenarioFlags
	processFlags
	reportFlags
	ServerCPUs     int `help:"Replace the file's cluster.cpus." name:"server-cpus" placeholder:"COUNT"`
	SimulatedSeeds int `default:"24" help:"If a Must fails, also simulate this many seeds of the suite." placeholder:"COUNT"`
}

func (c *capacityCommand) Run(ctx context.Context) error {
	options, err := c.getOptions(&c.scenarioFlags, true)
	if err != nil {
		return err
	}
	if c.SimulatedSeeds < 0 || c.SimulatedSeeds > scenario.MaxSeedCount || c.ServerCPUs < 0 {
		return fmt.Errorf("--simulated-seeds is %d and --server-cpus is %d, expected 0 to %d and a positive count",
			c.SimulatedSeeds, c.ServerCPUs, scenario.MaxSeedCount)
	}
	s := options.Scenario
	s.Cluster.CPUCount = cmp.Or(c.ServerCPUs, s.Cluster.CPUCount)
	if s.Cluster.CPUCount == 0 {
		return fmt.Errorf("%s: cluster.cpus must be set, because the result is divided by it", c.Scenario)
	}
	if start, end := load.GetSteadyInterval(s); end-start < minSteadyDuration {
		return fmt.Errorf("%s: the joins end at %v and the first fault or the end is at %v, expected %v between them",
			c.Scenario, start, end, minSteadyDuration)
	}
	options.Progress = io.Discard
	capacity, err := load.MeasureCapacity(ctx, load.CapacityOptions{
		Scenario: s, ExpectedCount: cmp.Or(c.Viewers, s.GetViewerCount()), Progress: os.Stdout,
		Run: func(ctx context.Context, viewerCount int, seed uint64) (*load.Report, error) {
			seeded := *s
			seeded.Seed, options.Scenario, options.ViewerCount = seed, &seeded, viewerCount
			return load.Run(ctx, options)
		},
	})
	if err != nil {
		return err
	}
	if len(capacity.FailedMusts) > 0 && s.Suite.SeedCount > 0 && c.SimulatedSeeds > 0 {
		capacity.Simulated, err = c.simulateSuite(ctx, s.WithViewerCount(s.Suite.ViewerCount))
	}
	return errors.Join(err, capacity.PrintTable(os.Stdout, c.Details), c.finishCommand(capacity, capacity.IsHeadline()))
}

// simulateSuite returns the pool of the suite's first seeds.
func (c *capacityCommand) simulateSuite(ctx context.Context, s *scenario.Scenario) (*load.Report, error) {
	fmt.Printf("simulating %d seeds with %d viewers\n", c.SimulatedSeeds, s.GetViewerCount())
	suite := load.NewSuite(s)
	err := sim.RunSeeds(ctx, s, listConsecutiveSeeds(s.Seed, c.SimulatedSeeds), runtime.GOMAXPROCS(0),
		func(plan *scenario.Plan, result *sim.Result, err error) {
			if err != nil {
				suite.AddError(plan.Scenario.Seed, err)
			} else {
				suite.AddRun(load.NewReport(plan, result.Result, nil))
			}
		})
	suite.Finish()
	return suite.Pooled, err
}
