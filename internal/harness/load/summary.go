package load

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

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
	getMachine := func(s *Summary) *MachineReport { return &s.Processes.Machines[0] }
	summaries = slices.SortedFunc(
		slices.Values(summaries),
		func(a, b *Summary) int { return cmp.Compare(getMachine(a).Index, getMachine(b).Index) },
	)
	first := summaries[0]
	result, processes := &actor.Result{Summary: new(check.Summary)}, first.Processes
	clientCount := 0
	for position, s := range summaries {
		machine := getMachine(s)
		switch {
		case s.Workload != workload:
			return nil, fmt.Errorf(
				"machine %d ran another scenario, or other values of --seed, --viewers or --relays-per-region",
				machine.Index,
			)
		case !s.Processes.Start.Equal(processes.Start):
			return nil, fmt.Errorf("machine %d started at %v, and machine %d at %v",
				machine.Index, s.Processes.Start, getMachine(first).Index, processes.Start)
		case position > 0 && machine.Index == getMachine(summaries[position-1]).Index:
			return nil, fmt.Errorf("machine %d has two summaries", machine.Index)
		case position > 0:
			processes.add(&s.Processes)
		}
		s.Result.Summary.AttributeMisses(listStalls(summaries, machine.Index))
		result.Merge(s.Result)
		clientCount += machine.ClientCount
	}
	for index := range first.MachineCount {
		if !slices.ContainsFunc(processes.Machines, func(m MachineReport) bool { return m.Index == index }) {
			processes.LostMachines = append(processes.LostMachines, index)
		}
	}
	if lost := processes.LostMachines; len(lost) > 0 && (lost[0] == 0 || clientCount < len(plan.Clients) || !processes.ExternalFaults) {
		return nil, fmt.Errorf("the summaries of the machines %v are missing; the others cover %d of %d clients",
			lost, clientCount, len(plan.Clients))
	}
	return NewReport(plan, result, &processes), nil
}

// MergeOnTimeSummaries evaluates summaries, which MergeSummaries has accepted, without the machines whose viewers had a late
// generator. That separates the product's misses from those of overloaded machines, and is no verdict on the run.
func MergeOnTimeSummaries(plan *scenario.Plan, summaries []*Summary) (*Report, error) {
	summaries = slices.DeleteFunc(slices.Clone(summaries), func(s *Summary) bool {
		return s.Processes.wasLate() && slices.Contains(s.Processes.Machines[0].Roles, roleViewers)
	})
	if len(summaries) == 0 {
		return nil, errors.New("the generators of all machines were late")
	}
	result, processes := &actor.Result{Summary: new(check.Summary)}, summaries[0].Processes
	for position, s := range summaries {
		result.Merge(s.Result)
		if position > 0 {
			processes.add(&s.Processes)
		}
	}
	return NewReport(plan, result, &processes), nil
}

func (p *ProcessReport) add(other *ProcessReport) {
	p.Servers, p.Generators = slices.Concat(p.Servers, other.Servers), slices.Concat(p.Generators, other.Generators)
	p.Machines = slices.Concat(p.Machines, other.Machines)
	p.PeakUtilization = max(p.PeakUtilization, other.PeakUtilization)
	health := Health{}
	health.add(p.Health)
	health.add(other.Health)
	p.Health = health
	p.Joins.add(other.Joins)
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
