package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"zuhra.academy/classroom/internal/harness/load"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// processFlags configures the processes of a run.
type processFlags struct {
	Binary               string `help:"The classroom executable. By default it is beside this one." placeholder:"FILE"`
	Generators           int    `help:"Use at least this many generator processes." placeholder:"COUNT"`
	NoGRO                bool   `help:"Receive without UDP_GRO, which raises the servers' cost on loopback." name:"no-gro"`
	SharedSockets        bool   `help:"Share one socket in each event loop, to save CPU time. The servers must be on 127.0.0.0/8."`
	ExactClients         bool   `help:"Run every viewer as a real client runs, without batches. This takes more CPU time."`
	FullClients          bool   `help:"Give every viewer a player, instead of a sample. This takes more CPU time and memory."`
	PrioritizeGenerators bool   `help:"Schedule the generators ahead of the servers on shared CPUs. It needs CAP_SYS_NICE."`
}

func (f *processFlags) getOptions(workload *scenarioFlags, startsCluster bool) (options load.Options, err error) {
	options = load.Options{
		ScenarioPath: workload.Scenario, ViewerCount: workload.Viewers,
		GeneratorCount: f.Generators, DisableGRO: f.NoGRO, SharedSockets: f.SharedSockets, ExactClients: f.ExactClients,
		FullClients: f.FullClients, PrioritizeGenerators: f.PrioritizeGenerators, Progress: os.Stderr,
	}
	options.Scenario, err = workload.loadScenario()
	if err != nil {
		return options, err
	}
	options.GeneratorBinary, err = os.Executable()
	if err != nil || !startsCluster {
		return options, err
	}
	options.ServerBinary, err = exec.LookPath(cmp.Or(f.Binary, filepath.Join(filepath.Dir(options.GeneratorBinary), "classroom")))
	if err != nil {
		return options, fmt.Errorf("find the classroom executable (run `make build`, or pass --binary): %w", err)
	}
	return options, nil
}

// reportFlags selects the output.
type reportFlags struct {
	Report  string `help:"Write the report to this JSON file." placeholder:"FILE"`
	Details bool   `help:"List every result, also by class, with its worst sample."`
}

// Validate is called by kong, so that a mistyped directory is found before the run instead of after it.
func (f *reportFlags) Validate() error { return validateOutputPath("--report", f.Report) }

func validateOutputPath(flag, path string) error {
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("%s %s: %w", flag, path, err)
	}
	return nil
}

// finishCommand saves report, and returns errNotPassed unless hasPassed is set.
func (f *reportFlags) finishCommand(report any, hasPassed bool) (err error) {
	if f.Report != "" {
		err = load.WriteJSON(f.Report, report)
	}
	if !hasPassed {
		return errors.Join(err, errNotPassed)
	}
	return err
}

func (f *reportFlags) finishSuite(suite *load.Suite) error {
	suite.Finish()
	return errors.Join(suite.Pooled.PrintTable(os.Stdout, f.Details), f.finishCommand(suite, suite.Passed))
}

// suiteFlags selects the seeds of a suite.
type suiteFlags struct {
	Seeds int  `default:"1" help:"Run this many consecutive seeds, and let their pooled rows decide." placeholder:"COUNT"`
	Suite bool `help:"Run the number of seeds that the file's suite names, at its size."`
}

// listSeeds also gives workload the size of the file's suite, unless --viewers is set.
func (f *suiteFlags) listSeeds(s *scenario.Scenario, workload *scenarioFlags) ([]uint64, error) {
	count := f.Seeds
	if f.Suite {
		if s.Suite.SeedCount == 0 || f.Seeds != 1 {
			return nil, fmt.Errorf("--suite requires suite.seeds in %s, and excludes --seeds", workload.Scenario)
		}
		count, workload.Viewers = s.Suite.SeedCount, cmp.Or(workload.Viewers, s.Suite.ViewerCount)
	}
	if count < 1 || count > scenario.MaxSeedCount {
		return nil, fmt.Errorf("--seeds is %d, expected 1 to %d", count, scenario.MaxSeedCount)
	}
	return listConsecutiveSeeds(s.Seed, count), nil
}

func listConsecutiveSeeds(first uint64, count int) []uint64 {
	seeds := make([]uint64, count)
	for index := range seeds {
		seeds[index] = first + uint64(index)
	}
	return seeds
}

// htmlFlag applies to the commands that report one run.
type htmlFlag struct {
	HTML string `help:"Write the report with plots to this HTML file." placeholder:"FILE"`
}

func (f *htmlFlag) validatePath() error { return validateOutputPath("--html", f.HTML) }

func (f *htmlFlag) writeHTML(report *load.Report) error {
	if f.HTML == "" {
		return nil
	}
	return report.WriteHTML(f.HTML)
}

// outputFlags selects what a run keeps besides its results.
type outputFlags struct {
	OutputDirectory string `help:"Keep the nodes' files, logs and final metrics here." placeholder:"DIRECTORY"`
	Profile         bool   `help:"Write a CPU profile of each process to the output directory."`
}

func (f *outputFlags) applyTo(options *load.Options) error {
	if f.Profile && f.OutputDirectory == "" {
		return errors.New("--profile requires --output-directory")
	}
	options.OutputDirectory, options.Profile = f.OutputDirectory, f.Profile
	return nil
}

type runCommand struct {
	scenarioFlags
	processFlags
	reportFlags
	suiteFlags
	htmlFlag
	outputFlags
	Cluster string `help:"Use the running cluster that this cluster file describes." placeholder:"FILE" type:"existingfile"`
}

func (c *runCommand) Run(ctx context.Context) error {
	options, err := c.getOptions(&c.scenarioFlags, c.Cluster == "")
	if err = errors.Join(err, c.applyTo(&options), c.validatePath()); err != nil {
		return err
	}
	seeds, err := c.listSeeds(options.Scenario, &c.scenarioFlags)
	if err != nil {
		return err
	}
	options.ClusterPath, options.ViewerCount = c.Cluster, c.Viewers
	if len(seeds) > 1 {
		return c.runSuite(ctx, options, seeds)
	}
	report, err := load.Run(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(report.PrintTable(os.Stdout, c.Details), c.writeHTML(report), c.finishCommand(report, report.Passed))
}

// runSuite runs the seeds one after the other, each with its own part of the output directory.
func (c *runCommand) runSuite(ctx context.Context, options load.Options, seeds []uint64) error {
	suite := load.NewSuite(options.Scenario.WithViewerCount(options.ViewerCount))
	for _, seed := range seeds {
		seeded := *options.Scenario
		seeded.Seed, options.Scenario = seed, &seeded
		if c.OutputDirectory != "" {
			options.OutputDirectory = filepath.Join(c.OutputDirectory, fmt.Sprint("seed-", seed))
		}
		report, err := load.Run(ctx, options)
		if err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
		fmt.Println(suite.AddRun(report))
	}
	return errors.Join(c.finishSuite(suite), c.writeHTML(suite.Pooled))
}

type generateCommand struct {
	scenarioFlags
	load.GeneratorOptions
}

func (c *generateCommand) Run(ctx context.Context) error {
	s, err := c.loadScenario()
	if err != nil {
		return err
	}
	return load.RunGenerator(ctx, scenario.Expand(s.WithViewerCount(c.Viewers)), c.GeneratorOptions, os.Stdin, os.Stdout)
}
