package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"zuhra.academy/classroom/internal/harness/soak"
)

type soakCommand struct {
	OutputDirectory string        `arg:"" help:"New directory for the cluster's files, its logs and samples.csv."`
	Duration        time.Duration `default:"75m" help:"Length of the run, at least 75m."`
	Viewers         int           `default:"200" help:"Students present at any time."`
	MeanStay        time.Duration `default:"30s" help:"Mean time between a student's join and leave."`
	ClassDuration   time.Duration `default:"2m" help:"Lifetime of each short class."`
}

func (c *soakCommand) Run(ctx context.Context) error {
	if c.Duration < soak.MinDuration {
		return fmt.Errorf("--duration is %v, expected at least %v, whose first third is the warm-up", c.Duration, soak.MinDuration)
	}
	if c.Viewers <= 0 || c.MeanStay < time.Second || c.ClassDuration < time.Second {
		return errors.New("expected a positive --viewers, and at least 1s for --mean-stay and --class-duration")
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	result, err := soak.Run(ctx, soak.Options{
		Binary: filepath.Join(filepath.Dir(executable), "classroom"), Directory: c.OutputDirectory, Progress: os.Stderr,
		Duration: c.Duration, ViewerCount: c.Viewers, MeanStay: c.MeanStay, ClassDuration: c.ClassDuration,
	})
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tRESOURCE\tPEAK 1/3\tPEAK 2/3\tPEAK 3/3\tFLAT")
	for _, trend := range result.Trends {
		fmt.Fprintf(table, "%s\t%s\t%.1f\t%.1f\t%.1f\t%t\n",
			trend.Node, trend.Resource.Name, trend.Peaks[0], trend.Peaks[1], trend.Peaks[2], trend.IsFlat())
	}
	if err := table.Flush(); err != nil {
		return err
	}
	fmt.Printf("%+v\n", result.Activity)
	if failures := result.GetFailures(); len(failures) > 0 {
		return errors.New(strings.Join(failures, "; "))
	}
	return nil
}
