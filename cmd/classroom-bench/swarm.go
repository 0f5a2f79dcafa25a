package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/swarm"
)

const (
	// maxShrinkRunCount bounds the time to shrink one case.
	maxShrinkRunCount = 400
	// swarmGCPercent saves a fifth of the CPU time, because a run's heap is only a few megabytes.
	swarmGCPercent = 800
	maxIntensity   = 10
)

type swarmCommand struct {
	Seed      uint64 `default:"1" help:"First seed." placeholder:"N"`
	Seeds     int    `default:"1" help:"Run this many consecutive seeds." placeholder:"COUNT"`
	Intensity int    `default:"1" help:"Draw more faults and interruptions, from 1 to 10." placeholder:"LEVEL"`
	Parallel  int    `help:"Seeds to run at once. The default is the number of CPUs." placeholder:"COUNT"`
	Output    string `default:"swarm-failures" help:"Write the scenario files of failed seeds to this directory." placeholder:"DIRECTORY"`
	Shrink    int    `default:"1" help:"Shrink this many seeds for each kind of failure." placeholder:"COUNT"`
	Print     bool   `help:"Print the scenario file of --seed, and run nothing."`
}

func (c *swarmCommand) Run(ctx context.Context) error {
	if c.Seeds < 1 || c.Parallel < 0 || c.Shrink < 0 {
		return fmt.Errorf("--seeds is %d, --parallel %d and --shrink %d, expected positive counts", c.Seeds, c.Parallel, c.Shrink)
	}
	if c.Intensity < 1 || c.Intensity > maxIntensity {
		return fmt.Errorf("--intensity is %d, expected 1 to %d", c.Intensity, maxIntensity)
	}
	if c.Print {
		_, err := fmt.Print(swarm.DrawCase(c.Seed, c.Intensity).FormatFile())
		return err
	}
	c.Parallel = cmp.Or(c.Parallel, runtime.GOMAXPROCS(0))
	debug.SetGCPercent(swarmGCPercent)
	// failedSeeds is keyed by the kind of failure.
	failedSeeds, failedCount := map[string][]uint64{}, 0
	var pool swarm.Pool
	var mutex sync.Mutex
	runs, runCtx := errgroup.WithContext(ctx)
	runs.SetLimit(c.Parallel)
	for seed := c.Seed; seed-c.Seed < uint64(c.Seeds) && runCtx.Err() == nil; seed++ {
		runs.Go(func() error {
			drawn := swarm.DrawCase(seed, c.Intensity)
			outcome, err := swarm.RunCase(runCtx, drawn)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, waived := range outcome.Waived {
				fmt.Printf("waived: seed %d fails %s, because %s\n", seed, waived.Kind, waived.Detail)
			}
			if pool.AddOutcome(outcome, seed); len(outcome.Failures) == 0 {
				return nil
			}
			failedCount++
			for _, failure := range outcome.Failures {
				failedSeeds[failure.Kind] = append(failedSeeds[failure.Kind], seed)
				fmt.Printf("seed %d: %s (%s)\n", seed, failure.Kind, failure.Detail)
			}
			return c.writeFile(fmt.Sprint(seed), drawn.FormatFile())
		})
	}
	if err := errors.Join(runs.Wait(), ctx.Err()); err != nil {
		return err
	}
	for _, kind := range slices.Sorted(maps.Keys(failedSeeds)) {
		fmt.Printf("%6d seeds failed %s\n", len(failedSeeds[kind]), kind)
	}
	shares := pool.EvaluateShares()
	for index := range shares {
		row := &shares[index]
		fmt.Printf("%s: %s %s (%s) is %.3f%% of %d, limit %v%%\n",
			row.Verdict, row.Target, row.Metric, row.Scope, row.Value, row.SampleCount, row.Limit)
	}
	fmt.Println("unchecked:", swarm.UncheckedDescription)
	fmt.Printf("%d of %d seeds passed\n", c.Seeds-failedCount, c.Seeds)
	if failedCount == 0 && check.HavePassed(shares) {
		return nil
	}
	return errors.Join(c.shrinkSeeds(ctx, failedSeeds), errNotPassed)
}

func (c *swarmCommand) shrinkSeeds(ctx context.Context, failedSeeds map[string][]uint64) error {
	runs, ctx := errgroup.WithContext(ctx)
	runs.SetLimit(c.Parallel)
	// One cause often fails several rows, so a seed is shrunk for its first kind only.
	isShrunk := map[uint64]bool{}
	for _, kind := range slices.Sorted(maps.Keys(failedSeeds)) {
		seeds := slices.Sorted(slices.Values(failedSeeds[kind]))
		for _, seed := range seeds[:min(c.Shrink, len(seeds))] {
			if isShrunk[seed] {
				continue
			}
			isShrunk[seed] = true
			runs.Go(func() error {
				shrunk, err := swarm.ShrinkCase(ctx, swarm.DrawCase(seed, c.Intensity), kind, maxShrinkRunCount)
				if err != nil {
					return err
				}
				name := fmt.Sprintf("%d-%s", seed, kind)
				fmt.Printf("shrunk seed %d to %s.yaml\n", seed, filepath.Join(c.Output, name))
				return c.writeFile(
					name,
					fmt.Sprintf("# Shrunk from the swarm's seed %d, which fails %s.\n%s", seed, kind, shrunk.FormatFile()),
				)
			})
		}
	}
	return runs.Wait()
}

func (c *swarmCommand) writeFile(name, content string) error {
	if err := os.MkdirAll(c.Output, 0o750); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(c.Output, name+".yaml"), []byte(content), 0o600)
}
