package load

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// Summary is what one machine measured. Its size depends on the classes and faults, not on the viewers.
type Summary struct {
	// Workload is a digest of the scenario after the command line's changes.
	Workload     string        `json:"workload"`
	MachineCount int           `json:"machine_count"`
	Result       *actor.Result `json:"result"`
	// Processes has one element in Machines.
	Processes ProcessReport `json:"processes"`
}

func computeDigest(values ...any) (string, error) {
	encoding, err := json.Marshal(values)
	return fmt.Sprintf("%x", sha256.Sum256(encoding)), err
}

// Save writes s as compressed JSON.
func (s *Summary) Save(path string) error {
	encoding, err := compressJSON(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoding, 0o644)
}

// LoadSummaries is LoadSummary for many files, on all CPUs.
func LoadSummaries(paths []string) ([]*Summary, error) {
	summaries := make([]*Summary, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		group.Go(func() (err error) {
			summaries[index], err = LoadSummary(path)
			return err
		})
	}
	return summaries, group.Wait()
}

// LoadSummary reads what Save wrote.
func LoadSummary(path string) (*Summary, error) {
	var s Summary
	encoding, err := os.ReadFile(path)
	if err == nil {
		err = decompressJSON(encoding, &s)
	}
	if err == nil && (s.Result == nil || s.Result.Summary == nil || len(s.Processes.Machines) != 1) {
		err = errors.New("it lacks the result or the machine")
	}
	if err != nil {
		return nil, fmt.Errorf("read summary %s: %w", path, err)
	}
	return &s, nil
}

// MergeSummaries evaluates one run of plan. If the faults came from outside, the summaries of machines without
// clients may be missing.
func MergeSummaries(plan *scenario.Plan, summaries []*Summary) (*Report, error) {
	workload, err := computeDigest(plan.Scenario)
	if err != nil {
		return nil, err
	}
	summaries = slices.SortedFunc(
		slices.Values(summaries),
		func(a, b *Summary) int { return cmp.Compare(a.getMachine().Index, b.getMachine().Index) },
	)
	lostMachines, err := validateSummaries(plan, workload, summaries)
	if err != nil {
		return nil, err
	}
	var group sync.WaitGroup
	for _, s := range summaries {
		group.Go(func() { s.Result.Summary.AttributeMisses(listStalls(summaries, s.getMachine().Index)) })
	}
	group.Wait()
	var onTime *Report
	group.Go(func() { onTime = evaluateOnTimeSummaries(plan, summaries) })
	report := evaluateSummaries(plan, summaries)
	group.Wait()
	report.OnTime, report.Processes.LostMachines = onTime, lostMachines
	return report, nil
}

func (s *Summary) getMachine() *MachineReport { return &s.Processes.Machines[0] }

// validateSummaries checks that summaries, which are ordered by machine, cover one run of plan. It returns the machines without one.
func validateSummaries(plan *scenario.Plan, workload string, summaries []*Summary) (lost []int, err error) {
	first, clientCount := summaries[0], 0
	for position, s := range summaries {
		machine := s.getMachine()
		switch {
		case s.Workload != workload:
			return nil, fmt.Errorf(
				"machine %d ran another scenario, or other values of --seed, --viewers or --relays-per-region",
				machine.Index,
			)
		case !s.Processes.Start.Equal(first.Processes.Start):
			return nil, fmt.Errorf("machine %d started at %v, and machine %d at %v",
				machine.Index, s.Processes.Start, first.getMachine().Index, first.Processes.Start)
		case position > 0 && machine.Index == summaries[position-1].getMachine().Index:
			return nil, fmt.Errorf("machine %d has two summaries", machine.Index)
		}
		clientCount += machine.ClientCount
	}
	for index := range first.MachineCount {
		if !slices.ContainsFunc(summaries, func(s *Summary) bool { return s.getMachine().Index == index }) {
			lost = append(lost, index)
		}
	}
	if len(lost) > 0 && (lost[0] == 0 || clientCount < len(plan.Clients) || !first.Processes.ExternalFaults) {
		return nil, fmt.Errorf("the summaries of the machines %v are missing; the others cover %d of %d clients",
			lost, clientCount, len(plan.Clients))
	}
	return lost, nil
}

func evaluateSummaries(plan *scenario.Plan, summaries []*Summary) *Report {
	result, processes := &actor.Result{Summary: new(check.Summary)}, summaries[0].Processes
	for position, s := range summaries {
		result.Merge(s.Result)
		if position > 0 {
			processes.add(&s.Processes)
		}
	}
	return NewReport(plan, result, &processes)
}

// evaluateOnTimeSummaries returns Report.OnTime, which separates the product's misses from those of overloaded machines.
func evaluateOnTimeSummaries(plan *scenario.Plan, summaries []*Summary) *Report {
	hasViewers := func(s *Summary) bool { return slices.Contains(s.getMachine().Roles, roleViewers) }
	onTime := slices.DeleteFunc(slices.Clone(summaries), func(s *Summary) bool { return s.Processes.wasLate() && hasViewers(s) })
	if len(onTime) == len(summaries) || !slices.ContainsFunc(onTime, hasViewers) {
		return nil
	}
	return evaluateSummaries(plan, onTime)
}

func (p *ProcessReport) add(other *ProcessReport) {
	p.Servers, p.Generators = slices.Concat(p.Servers, other.Servers), slices.Concat(p.Generators, other.Generators)
	p.Machines, p.Coordinators = slices.Concat(p.Machines, other.Machines), slices.Concat(p.Coordinators, other.Coordinators)
	p.PeakUtilization = max(p.PeakUtilization, other.PeakUtilization)
	health := Health{}
	health.add(p.Health)
	health.add(other.Health)
	p.Health = health
	p.Nodes = maps.Clone(p.Nodes)
	maps.Copy(p.Nodes, other.Nodes)
	p.Joins.add(other.Joins)
	p.Storms.add(&other.Storms)
	p.NodeFailure = strings.TrimSpace(p.NodeFailure + "\n" + other.NodeFailure)
}

// Mark is an event from outside the run, such as the actual time of a fault.
type Mark struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
}

// AddMark records an event at the time at of the first machine's clock.
func (r *Report) AddMark(name string, at time.Time) error {
	seconds := at.Sub(r.Processes.Start).Seconds()
	if seconds < 0 || seconds > r.Seconds {
		return fmt.Errorf("%q is at %.1f s of the run, expected 0 to %g", name, seconds, r.Seconds)
	}
	r.Processes.Marks = append(r.Processes.Marks, Mark{name, seconds})
	return nil
}
