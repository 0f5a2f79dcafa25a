package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"zuhra.academy/classroom/internal/harness/floorbench"
	"zuhra.academy/classroom/internal/harness/load"
)

// minFloorGeneratorCPUCount CPUs must be left for the workers, or else none is reserved for the floor nodes.
const minFloorGeneratorCPUCount = 12

type floorCommand struct {
	Runs          []string      `default:"storms,failover,overload,scaling" enum:"storms,failover,overload,scaling"`
	Students      int           `default:"250000" help:"Students of the large class."`
	Workers       int           `default:"900" help:"Relay workers. Every two share real control connections to the five floor nodes."`
	CPUShare      float64       `name:"cpu-share" default:"1" help:"Share of every 10 ms in which the floor nodes run."`
	ListHands     bool          `help:"Let the teacher read the whole hand queue, and check it."`
	StormDuration time.Duration `default:"5s" help:"Time in which all students make one request."`
	RoundTrip     time.Duration `default:"70ms" help:"Round trip between any two of the three regions."`
	FloorCPUs     int           `name:"floor-cpus" default:"2" enum:"1,2,3,4" help:"CPUs of each floor node, if 12 more are left."`
	Seed          uint64        `help:"Selects the students' order and choices, and the storm with the failover. By default it is random."`
	Script        string        `type:"existingfile" help:"In place of --runs, fill a class and run SCRIPT CLUSTER_FILE URL CLASS."`
	Strokes       int           `default:"50000" help:"Strokes on the board that --script finds."`
}

func (c *floorCommand) Run(ctx context.Context) error {
	if c.Students < 1000 || c.StormDuration <= 0 || c.RoundTrip < 0 {
		return errors.New("expected at least 1000 for --students, a positive --storm-duration, and no negative --round-trip")
	}
	if c.Workers < 1 || c.Workers > c.Students || !(c.CPUShare > 0 && c.CPUShare <= 1) {
		return errors.New("expected --workers from 1 to --students, and a --cpu-share above 0 and at most 1")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	options := &floorbench.Options{
		Binary: filepath.Join(filepath.Dir(executable), "classroom"), Seed: cmp.Or(c.Seed, uint64(rand.Uint32())),
		StudentCount: c.Students, StormDuration: c.StormDuration, RoundTrip: c.RoundTrip, StormCPUCount: c.FloorCPUs,
		WorkerCount: c.Workers, CPUShare: c.CPUShare, ListsAllHands: c.ListHands,
	}
	if count := floorbench.GetFloorCPUCount(c.FloorCPUs); runtime.NumCPU() >= count+minFloorGeneratorCPUCount {
		options.FloorCPUs, err = load.ReserveServerCPUs(count)
		if err != nil {
			return err
		}
	}
	fmt.Printf("seed %d, CPUs reserved for floor nodes: %v\n", options.Seed, options.FloorCPUs)
	if c.Script != "" {
		return floorbench.RunScript(ctx, options, c.Strokes, c.Script)
	}
	var verdict error
	for _, run := range c.Runs {
		var rows []floorbench.Row
		switch run {
		case "scaling":
			rows, err = floorbench.MeasureScaling(ctx, options)
		case "overload":
			rows, err = floorbench.MeasureOverload(ctx, options)
		default:
			rows, err = floorbench.MeasureStorms(ctx, options, run == "failover")
		}
		for _, row := range rows {
			fmt.Println(formatFloorRow(run, row))
			if !row.HasPassed() {
				verdict = errNotPassed
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", run, err)
		}
	}
	return verdict
}

func formatFloorRow(run string, row floorbench.Row) string {
	verdict, limit := "pass", ""
	switch {
	case !math.IsInf(row.Max, 0):
		limit = fmt.Sprintf(" (at most %g)", row.Max)
	case !math.IsInf(row.Min, 0):
		limit = fmt.Sprintf(" (at least %g)", row.Min)
	default:
		verdict = ""
	}
	if !row.HasPassed() {
		verdict = "FAIL"
	}
	return fmt.Sprintf("%-8s %-4s %s: %.2f%s", run, verdict, row.Name, row.Value, limit)
}
