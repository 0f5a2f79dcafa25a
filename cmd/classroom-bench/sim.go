package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

const simProgressInterval = 5 * time.Second

type simCommand struct {
	scenarioFlags
	reportFlags
	Seeds       int    `default:"1" help:"Run this many consecutive seeds." placeholder:"COUNT"`
	Parallel    int    `help:"Seeds to run at once. The default is the number of CPUs." placeholder:"COUNT"`
	DebugClient []int  `help:"Log what student-N or teacher-N does, and the nodes' counters." placeholder:"N"`
	CPUProfile  string `help:"Write a CPU profile to this file." placeholder:"FILE"`
}

// seedsReport is the report of several seeds.
type seedsReport struct {
	Passed bool           `json:"passed"`
	Runs   []*load.Report `json:"runs"`
	// Pooled judges the samples of all runs together. It does not affect Passed.
	Pooled *load.Report `json:"pooled"`
}

func (c *simCommand) Run(ctx context.Context) error {
	if c.Seeds < 1 || c.Parallel < 0 {
		return fmt.Errorf("--seeds is %d and --parallel is %d, expected positive counts", c.Seeds, c.Parallel)
	}
	if c.Seeds > 1 && len(c.DebugClient) > 0 {
		return errors.New("--debug-client requires a single seed")
	}
	s, err := c.loadScenario()
	if err != nil {
		return err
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
	if s = s.WithViewerCount(c.Viewers); c.Seeds > 1 {
		return c.simulateSeeds(ctx, s)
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

// simulateSeeds prints a line for each seed, then the table of the first seed that failed, or of the
// first of all, then that of all samples together.
func (c *simCommand) simulateSeeds(ctx context.Context, s *scenario.Scenario) error {
	seeds := make([]uint64, c.Seeds)
	for index := range seeds {
		seeds[index] = s.Seed + uint64(index)
	}
	var reports []*load.Report
	passedCount, pooled := 0, &actor.Result{Summary: new(check.Summary)}
	err := sim.RunSeeds(ctx, s, seeds, cmp.Or(c.Parallel, runtime.GOMAXPROCS(0)), func(plan *scenario.Plan, result *sim.Result, err error) {
		if err != nil {
			fmt.Printf("seed %d: %v\n", plan.Scenario.Seed, err)
			return
		}
		pooled.AddRun(result.Result)
		report := load.NewReport(plan, result.Result, nil)
		fmt.Printf("seed %d, trace hash %016x: %s\n", report.Seed, result.TraceHash, report.FormatVerdict())
		if reports = append(reports, report); report.Passed {
			passedCount++
		}
	})
	if err != nil {
		return err
	}
	slices.SortFunc(reports, func(a, b *load.Report) int { return cmp.Compare(a.Seed, b.Seed) })
	pooledReport := load.NewReport(scenario.Expand(s), pooled, nil)
	pooledReport.Scenario = fmt.Sprintf("%s pooled over %d seeds", s.Name, len(reports))
	if len(reports) > 0 {
		index := max(0, slices.IndexFunc(reports, func(report *load.Report) bool { return !report.Passed }))
		if err := errors.Join(reports[index].PrintTable(os.Stdout, c.Details), pooledReport.PrintTable(os.Stdout, c.Details)); err != nil {
			return err
		}
	}
	fmt.Printf("%d of %d seeds passed\n", passedCount, c.Seeds)
	return c.finishCommand(seedsReport{Passed: passedCount == c.Seeds, Runs: reports, Pooled: pooledReport}, passedCount == c.Seeds)
}
