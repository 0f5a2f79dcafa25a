package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/actor"
	"zuhra.academy/classroom/internal/check"
	"zuhra.academy/classroom/internal/fault"
	"zuhra.academy/classroom/internal/scenario"
)

// Report is the result of one run, on real processes or in the simulator.
type Report struct {
	Scenario    string  `json:"scenario"`
	Seed        uint64  `json:"seed"`
	ViewerCount int     `json:"viewers"`
	Seconds     float64 `json:"seconds"`
	// Passed is set if all of Checks passed, and Void if one of those on the load generator did not.
	Passed bool `json:"passed"`
	Void   bool `json:"void"`
	// Checks holds the results that decide the run, and Reported all others.
	Checks                   []check.Check  `json:"checks"`
	Reported                 []check.Check  `json:"reported"`
	Workload                 actor.Counters `json:"workload"`
	EgressBytesPerViewerHour float64        `json:"egress_bytes_per_viewer_hour"`
	// Processes is nil for a simulated run.
	Processes *ProcessReport `json:"processes,omitempty"`
}

// ProcessReport describes the processes of a real run.
type ProcessReport struct {
	// ServerCPUs and Servers are empty on a cluster that the run did not start.
	ServerCPUs    []int   `json:"server_cpus"`
	GeneratorCPUs []int   `json:"generator_cpus"`
	Servers       []Usage `json:"servers"`
	Generators    []Usage `json:"generators"`
	// PeakUtilization is the largest share of 4 s in which one of ServerCPUs was not idle.
	PeakUtilization float64 `json:"peak_utilization"`
	// Receivers says whether the clients' sockets used UDP_GRO, which lowers the sender's cost on loopback.
	Receivers string         `json:"receivers"`
	Health    Health         `json:"generator_health"`
	Joins     JoinStats      `json:"join_requests"`
	Faults    []fault.Record `json:"faults"`
	// NodeFailure describes the nodes that exited without a fault, or did not shut down cleanly.
	NodeFailure string `json:"node_failure,omitempty"`
}

// NewReport judges result, which covers all of the plan's clients. processes is nil for a simulated run.
func NewReport(plan *scenario.Plan, result *actor.Result, processes *ProcessReport) *Report {
	return newReport(plan.Scenario, result.Evaluate(plan), result.Counters, processes)
}

func newReport(s *scenario.Scenario, checks []check.Check, counters actor.Counters, processes *ProcessReport) *Report {
	r := &Report{
		Scenario: s.Name, Seed: s.Seed, ViewerCount: s.GetViewerCount(), Seconds: s.Duration.Seconds(),
		Workload: counters, Processes: processes,
	}
	if processes != nil {
		failureCount := 0.0
		if processes.NodeFailure != "" {
			failureCount = 1
		}
		checks = slices.Concat(checks, processes.Health.getChecks(),
			[]check.Check{newUpperBoundCheck("cluster", "node_failure", "", failureCount, 0)})
	}
	for _, c := range checks {
		if c.Enforced {
			r.Checks = append(r.Checks, c)
		} else {
			r.Reported = append(r.Reported, c)
		}
	}
	if counters.ViewerSeconds > 0 {
		r.EgressBytesPerViewerHour = float64(counters.EgressBytes) / counters.ViewerSeconds * 3600
	}
	r.Passed = check.HavePassed(checks)
	r.Void = slices.ContainsFunc(checks, func(c check.Check) bool { return c.Target == generatorTarget && !c.Passed })
	return r
}

// FormatVerdict returns the outcome and its causes in one line.
func (r *Report) FormatVerdict() string {
	if r.Passed {
		return fmt.Sprintf("PASSED: %d checks", len(r.Checks))
	}
	var causes []string
	for _, c := range r.Checks {
		if cause := c.Target + " " + c.Metric; !c.Passed && (!r.Void || c.Target == generatorTarget) && !slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	if r.Void {
		return "VOID, because the load generator fell behind or dropped packets: " + strings.Join(causes, ", ")
	}
	return "FAILED: " + strings.Join(causes, ", ")
}

// WriteJSON writes report, a Report or a value that contains some, to the file at path.
func WriteJSON(path string, report any) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("write report: %w", err)
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return errors.Join(encoder.Encode(report), file.Close())
}
