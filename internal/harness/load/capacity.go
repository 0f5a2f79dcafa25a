package load

import (
	"context"
	"fmt"
	"io"
	"math"
	"slices"

	"zuhra.academy/classroom/internal/harness/scenario"
)

// MeasureCapacity takes the audience from the servers' CPU time, which varies little, and then confirms it. A search for the largest
// audience that passes would be steered by the links of a few speakers (journal/decisions/headline-search.md).

const (
	// The capacity is the audience at which the servers take capacityUtilization of their CPUs. Their peak is then about 90%.
	capacityUtilization = 0.82
	// The fit has smallRunCount runs at smallShare of the expected capacity, and loadedRunCount at loadedShare.
	smallShare, loadedShare       = 0.5, 0.9
	smallRunCount, loadedRunCount = 2, 5
	confirmationRunCount          = 3
	// The expected capacity is replaced if the first two runs miss it by over maxExpectationError, which is three standard deviations of
	// their estimate, or if they reach saturatedUtilization, where CPU time no longer shows the demand.
	maxExpectationError, saturatedUtilization = 0.15, 0.9
	maxExpectationCount                       = 5
	// A run is repeated up to maxRepeatCount times while it is void, or the host takes over maxStolenShare of the servers' CPUs.
	maxStolenShare, maxRepeatCount = 0.02, 2
)

// CapacityOptions configures MeasureCapacity.
type CapacityOptions struct {
	// Scenario names the first of the seeds, which are consecutive.
	Scenario *scenario.Scenario
	// ExpectedCount is the last result on this kind of machine. A wrong one costs further runs.
	ExpectedCount int
	// Run runs the scenario once on real processes.
	Run      func(ctx context.Context, viewerCount int, seed uint64) (*Report, error)
	Progress io.Writer
}

// capacityRunner holds the runs of one measurement.
type capacityRunner struct {
	CapacityOptions
	small, loaded, confirmations []*Report
}

// MeasureCapacity makes ten runs, and more if it must repeat some. A wrong output in any run is an error.
func MeasureCapacity(ctx context.Context, options CapacityOptions) (*Capacity, error) {
	r := &capacityRunner{CapacityOptions: options}
	if err := r.findExpectedCount(ctx); err != nil {
		return nil, err
	}
	// The small runs alternate with the loaded ones, so that a drift of the machine's speed does not tilt the fit.
	for len(r.loaded) < loadedRunCount {
		if err := r.addLoadedRun(ctx); err != nil {
			return nil, err
		}
		if len(r.loaded) > loadedRunCount/2+1 && len(r.small) < smallRunCount {
			if err := r.addSmallRun(ctx); err != nil {
				return nil, err
			}
		}
	}
	fit := fitCPUTime(r.small, r.loaded)
	if fit.CoresPerViewer <= 0 || fit.ViewerCount < 1 {
		return nil, fmt.Errorf("the servers' CPU time gives no capacity: %s", fit.describe())
	}
	fmt.Fprintln(r.Progress, fit.describe())
	for len(r.confirmations) < confirmationRunCount {
		if err := r.addRun(ctx, &r.confirmations, fit.ViewerCount, smallRunCount+loadedRunCount); err != nil {
			return nil, err
		}
	}
	return r.evaluateRuns(fit), nil
}

// findExpectedCount leaves one small and one loaded run whose estimate agrees with ExpectedCount.
func (r *capacityRunner) findExpectedCount(ctx context.Context) error {
	for range maxExpectationCount {
		r.small, r.loaded = nil, nil
		if err := r.addSmallRun(ctx); err != nil {
			return err
		}
		expected := float64(r.ExpectedCount)
		estimate := expected * smallShare * loadedShare
		if getUtilization(r.small[0]) < capacityUtilization {
			if err := r.addLoadedRun(ctx); err != nil {
				return err
			}
			estimate = 2 * expected
			if fit := fitCPUTime(r.small, r.loaded); fit.CoresPerViewer > 0 {
				estimate = min(max(float64(fit.ViewerCount), expected*smallShare), estimate)
			}
			if getUtilization(r.loaded[0]) < saturatedUtilization && math.Abs(estimate/expected-1) <= maxExpectationError {
				return nil
			}
		}
		r.ExpectedCount = max(int(estimate), 2)
		fmt.Fprintf(r.Progress, "the capacity is not near %.0f viewers; starting again with --viewers %d\n", expected, r.ExpectedCount)
	}
	return fmt.Errorf("the servers' CPU time gave no steady estimate in %d attempts", maxExpectationCount)
}

func (r *capacityRunner) addSmallRun(ctx context.Context) error {
	return r.addRun(ctx, &r.small, int(smallShare*float64(r.ExpectedCount)), 0)
}

func (r *capacityRunner) addLoadedRun(ctx context.Context) error {
	return r.addRun(ctx, &r.loaded, int(loadedShare*float64(r.ExpectedCount)), smallRunCount)
}

// addRun appends a run to runs, whose seeds start at seedOffset.
func (r *capacityRunner) addRun(ctx context.Context, runs *[]*Report, viewerCount, seedOffset int) error {
	seed := r.Scenario.Seed + uint64(seedOffset+len(*runs)) //nolint:gosec // Both are small counts.
	for repeatCount := 0; ; repeatCount++ {
		report, err := r.Run(ctx, viewerCount, seed)
		if err != nil {
			return fmt.Errorf("%d viewers, seed %d: %w", viewerCount, seed, err)
		}
		steady := &report.Processes.Steady
		fmt.Fprintf(r.Progress, "seed %d, %.3f server cores, %.1f%% stolen: %s\n",
			seed, steady.ServerCores, 100*steady.StolenShare, report.DescribeOutcome())
		if err := report.CheckOutputs(); err != nil {
			return err
		}
		if !isDisturbed(report) || repeatCount == maxRepeatCount {
			*runs = append(*runs, report)
			return nil
		}
		fmt.Fprintln(r.Progress, "repeating that run, which the host or the load generator disturbed")
	}
}

func isDisturbed(report *Report) bool {
	return report.Void || report.Processes.Steady.StolenShare > maxStolenShare
}

func getUtilization(report *Report) float64 {
	return report.Processes.Steady.ServerCores / float64(len(report.Processes.ServerCPUs))
}

// CPUFit is the line through the servers' mean CPU time in the small and in the loaded runs.
type CPUFit struct {
	FixedCores     float64 `json:"fixed_cores"`
	CoresPerViewer float64 `json:"cores_per_viewer"`
	CPUCount       int     `json:"cpus"`
	// ViewerCount is the capacity. Its StandardError follows from the spread of the loaded runs.
	ViewerCount   int     `json:"viewers"`
	StandardError float64 `json:"standard_error"`
}

func fitCPUTime(small, loaded []*Report) CPUFit {
	getMean := func(runs []*Report) (viewerCount, cores float64) {
		for _, run := range runs {
			cores += run.Processes.Steady.ServerCores / float64(len(runs))
		}
		return float64(runs[0].ViewerCount), cores
	}
	smallCount, smallCores := getMean(small)
	loadedCount, loadedCores := getMean(loaded)
	fit := CPUFit{CPUCount: len(loaded[0].Processes.ServerCPUs)}
	fit.CoresPerViewer = (loadedCores - smallCores) / max(loadedCount-smallCount, 1)
	fit.FixedCores = loadedCores - fit.CoresPerViewer*loadedCount
	if fit.CoresPerViewer <= 0 {
		return fit
	}
	fit.ViewerCount = int(math.Round((capacityUtilization*float64(fit.CPUCount) - fit.FixedCores) / fit.CoresPerViewer))
	squareSum := 0.0
	for _, run := range loaded {
		deviation := run.Processes.Steady.ServerCores - loadedCores
		squareSum += deviation * deviation
	}
	fit.StandardError = math.Sqrt(squareSum/float64(max(len(loaded)-1, 1)*len(loaded))) / fit.CoresPerViewer
	return fit
}

func (f *CPUFit) describe() string {
	return fmt.Sprintf("the servers take %.0f millicores plus %.3f for each viewer, which is %.0f%% of %d CPUs at %d ± %.0f viewers",
		1000*f.FixedCores, 1000*f.CoresPerViewer, 100*capacityUtilization, f.CPUCount, f.ViewerCount, f.StandardError)
}

func (r *capacityRunner) evaluateRuns(fit CPUFit) *Capacity {
	c := &Capacity{
		Fit: fit, Runs: slices.Concat(r.small, r.loaded, r.confirmations), Small: PoolRuns(r.Scenario, r.small),
		Loaded: PoolRuns(r.Scenario, slices.Concat(r.loaded, r.confirmations)), Confirmation: PoolRuns(r.Scenario, r.confirmations),
	}
	c.findFailures()
	return c
}
