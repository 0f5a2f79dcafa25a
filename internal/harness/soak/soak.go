// Package soak runs classes on a cluster of real processes for a long time, with clients and classes
// that keep arriving and leaving, and checks that no node's memory, goroutines, descriptors or disk grow.
package soak

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	localcluster "zuhra.academy/classroom/internal/dev/cluster"
)

// sampleCount is the number of samples that a run takes of each node.
const sampleCount = 120

// MinDuration makes each third of a run longer than the warm-up of 15 minutes, and than a cycle of the stores' compactions.
const MinDuration = 75 * time.Minute

// Options describes a run.
type Options struct {
	// Binary is the classroom executable, and Directory receives the cluster's files and samples.csv.
	Binary, Directory string
	Duration          time.Duration
	// ViewerCount students are present at any time, each for MeanStay on average.
	ViewerCount int
	MeanStay    time.Duration
	// ClassDuration is the lifetime of each short class. One further class lasts the whole run.
	ClassDuration time.Duration
	// Progress receives one line per sample.
	Progress io.Writer
}

// Result is what a run observed.
type Result struct {
	Activity Activity
	Trends   []Trend
}

// Run starts a cluster, applies the workload for options.Duration and stops the cluster.
func Run(ctx context.Context, options Options) (result *Result, err error) {
	cluster, err := localcluster.Create(localcluster.Options{Directory: options.Directory, Binary: options.Binary})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	if err := cluster.Start(ctx); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(options.Directory, "samples.csv"))
	if err != nil {
		return nil, err
	}
	defer file.Close()

	work := &workload{cluster: cluster, options: options}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return work.run(ctx) })
	group.Go(func() error {
		defer cancel()
		recorder := newRecorder(cluster, file)
		start := time.Now()
		for index := 1; index <= sampleCount; index++ {
			if !sleep(ctx, time.Until(start.Add(options.Duration/sampleCount*time.Duration(index)))) {
				return ctx.Err()
			}
			totals, err := recorder.sampleNodes(ctx, time.Since(start))
			if err != nil {
				return errors.Join(err, cluster.GetFailures())
			}
			fmt.Fprintf(options.Progress, "%s %v %+v\n", time.Since(start).Round(time.Second), totals, work.getActivity())
		}
		result = &Result{Activity: work.getActivity(), Trends: recorder.getTrends()}
		return nil
	})
	err = group.Wait()
	return result, err
}

// GetFailures describes each reason why the run does not show a flat, working cluster.
func (r *Result) GetFailures() []string {
	var failures []string
	for _, trend := range r.Trends {
		if !trend.IsFlat() {
			failures = append(failures, fmt.Sprintf("%s of %s grew from %.1f to %.1f", trend.Resource.Name, trend.Node, trend.Peaks[1],
				trend.Peaks[2]))
		}
	}
	// A cluster that serves nobody is flat too.
	activity := r.Activity
	if activity.SilentVisits*100 > activity.Visits {
		failures = append(failures, fmt.Sprintf("%d of %d visits played no audio, expected at most 1%%", activity.SilentVisits,
			activity.Visits))
	}
	if activity.Visits == 0 || activity.Strokes == 0 || activity.Promotions == 0 || activity.EndedClasses == 0 {
		failures = append(failures, fmt.Sprintf("activity is %+v, expected visits, strokes, promotions and ended classes", activity))
	}
	return failures
}

// sleep returns false if ctx is canceled first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
