package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

const simProgressInterval = 5 * time.Second

type simCommand struct {
	scenarioFlags
	reportFlags
	suiteFlags
	Parallel    int    `help:"Seeds to run at once. The default is the number of CPUs." placeholder:"COUNT"`
	DebugClient []int  `help:"Log what student-N or teacher-N does, and the nodes' counters." placeholder:"N"`
	CPUProfile  string `help:"Write a CPU profile to this file." placeholder:"FILE"`
}

func (c *simCommand) Run(ctx context.Context) error {
	if c.Parallel < 0 {
		return fmt.Errorf("--parallel is %d, expected a positive count", c.Parallel)
	}
	s, err := c.loadScenario()
	if err != nil {
		return err
	}
	seeds, err := c.listSeeds(s, &c.scenarioFlags)
	if err != nil {
		return err
	}
	if len(seeds) > 1 && len(c.DebugClient) > 0 {
		return errors.New("--debug-client requires a single seed")
	}
	if c.CPUProfile != "" {
		file, err := os.Create(c.CPUProfile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	s = s.WithViewerCount(c.Viewers)
	if len(seeds) > 1 {
		return c.simulateSuite(ctx, s, seeds)
	}
	return c.simulatePlan(ctx, scenario.Expand(s))
}

func (c *simCommand) simulatePlan(ctx context.Context, plan *scenario.Plan) error {
	printAt := simProgressInterval
	options := sim.Options{DebugClients: c.DebugClient, ReportProgress: func(at time.Duration) {
		if at >= printAt {
			fmt.Fprintf(os.Stderr, "simulated %v of %v\n", at, plan.Scenario.Duration)
			printAt = at + simProgressInterval
		}
	}}
	if len(c.DebugClient) > 0 {
		options.Debug = os.Stderr
	}
	result, err := sim.Run(ctx, plan, options)
	if err != nil {
		return err
	}
	for _, fault := range result.Faults {
		fmt.Println(&fault)
	}
	fmt.Printf("trace hash %016x\n", result.TraceHash)
	report := load.NewReport(plan, result.Result, nil)
	return errors.Join(report.PrintTable(os.Stdout, c.Details), c.finishCommand(report, report.Passed))
}

// simulateSuite prints a line for each seed, then the pooled rows. A run that ends in an error fails the suite.
func (c *simCommand) simulateSuite(ctx context.Context, s *scenario.Scenario, seeds []uint64) error {
	suite := load.NewSuite(s)
	addRun := func(plan *scenario.Plan, result *sim.Result, err error) {
		if err != nil {
			fmt.Println(err)
			suite.AddError(plan.Scenario.Seed, err)
			return
		}
		fmt.Printf("%s; trace hash %016x\n", suite.AddRun(load.NewReport(plan, result.Result, nil)), result.TraceHash)
	}
	if err := sim.RunSeeds(ctx, s, seeds, cmp.Or(c.Parallel, runtime.GOMAXPROCS(0)), addRun); err != nil {
		return err
	}
	return c.finishSuite(suite)
}
