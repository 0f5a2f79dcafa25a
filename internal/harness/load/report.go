package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/fault"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/link"
)

// Report is the result of one run, on real processes or in the simulator.
type Report struct {
	Scenario    string  `json:"scenario"`
	Seed        uint64  `json:"seed"`
	ViewerCount int     `json:"viewers"`
	Seconds     float64 `json:"seconds"`
	// Passed is set if none of Checks failed. Some may be insufficient.
	Passed bool `json:"passed"`
	// Void is set if the load generator offered less than the planned load. Inconclusive is set if it was late,
	// and the run failed in no safety row. A run with either shows nothing.
	Void         bool `json:"void"`
	Inconclusive bool `json:"inconclusive"`
	// Checks holds the results that decide the run, and Reported all others.
	Checks                   []check.Check  `json:"checks"`
	Reported                 []check.Check  `json:"reported"`
	Workload                 actor.Counters `json:"workload"`
	EgressBytesPerViewerHour float64        `json:"egress_bytes_per_viewer_hour"`
	Series                   []check.Series `json:"series"`
	// Phases says where the time went, with limits for RoundTrips. Both are empty for a suite.
	Phases     []check.PhaseTimes `json:"phases,omitempty"`
	RoundTrips RoundTrips         `json:"round_trips,omitzero"`
	// OnTime leaves out the machines whose viewers had a late generator, if only some had. It is no verdict on the run.
	OnTime *Report `json:"on_time_machines,omitempty"`
	// LightViewers compares the light viewers, if there are any, with the sample of full ones.
	LightViewers []check.LightComparison `json:"light_viewers,omitempty"`
	// Traces is empty for a simulated run and for a suite.
	Traces actor.Traces `json:"traces,omitzero"`
	// Unchecked describes the parts of the enforced targets that a pass does not show.
	Unchecked []string `json:"unchecked"`
	// Processes is nil for a simulated run.
	Processes *ProcessReport `json:"processes,omitempty"`

	// result is released by Suite.AddRun.
	result *actor.Result
}

// ProcessReport describes the processes of a real run.
type ProcessReport struct {
	// Start is the scenario's time 0 on the first machine's clock. ClockError is added to every delay.
	Start      time.Time                  `json:"start"`
	ClockError time.Duration              `json:"clock_error_nanoseconds"`
	Machines   []MachineReport            `json:"machines"`
	Nodes      map[link.NodeID]TracedNode `json:"nodes"`
	// LostMachines lists the indexes of the machines without a summary.
	LostMachines   []int  `json:"lost_machines,omitempty"`
	LocalRelays    bool   `json:"local_relays,omitempty"`
	ExternalFaults bool   `json:"external_faults,omitempty"`
	Marks          []Mark `json:"marks,omitempty"`
	// ServerCPUs and GeneratorCPUs are those of the first machine. ServerCPUs and Servers are empty on a cluster that
	// the run did not start.
	ServerCPUs    []int   `json:"server_cpus"`
	GeneratorCPUs []int   `json:"generator_cpus"`
	Servers       []Usage `json:"servers"`
	Generators    []Usage `json:"generators"`
	Coordinators  []Usage `json:"coordinators"`
	// PeakUtilization is the largest share of 4 s in which one of ServerCPUs was not idle.
	PeakUtilization float64 `json:"peak_utilization"`
	// Steady is that of the first machine.
	Steady SteadyLoad `json:"steady_load"`
	// Receivers says whether the clients' sockets used UDP_GRO, which lowers the sender's cost on loopback.
	Receivers string         `json:"receivers"`
	Health    Health         `json:"generator_health"`
	Joins     JoinStats      `json:"join_requests"`
	Faults    []fault.Record `json:"faults"`
	// Fleet has a result for each step of scenario.Scenario.Fleet.
	Fleet []FleetResult `json:"fleet,omitempty"`
	// Storms is zero unless the scenario checks them.
	Storms StormReport `json:"storms,omitzero"`
	// NodeFailure describes the nodes that exited without a fault, or did not shut down cleanly.
	NodeFailure string `json:"node_failure,omitempty"`
}

// NewReport evaluates result, which covers all of the plan's clients. processes is nil for a simulated run.
func NewReport(plan *scenario.Plan, result *actor.Result, processes *ProcessReport) *Report {
	checks := result.Evaluate(plan)
	if processes != nil {
		checks = append(checks, result.Counters.CheckSlides()...)
		checks = append(checks, getFleetChecks(plan.Scenario.Fleet, processes.Fleet)...)
		checks = append(checks, processes.checkMissedFaults()...)
		if plan.Scenario.Checks.Storms {
			checks = append(checks, processes.Storms.getChecks()...)
		}
	}
	r := newReport(plan.Scenario, checks, result.Counters, processes)
	r.Series, r.LightViewers, r.result = result.Summary.GetSeries(), result.Summary.CompareLightViewers(), result
	if processes != nil {
		r.Traces = result.Traces
	}
	r.RoundTrips = computeRoundTrips(plan)
	policy := check.Policy{LinkBases: plan.Scenario.GetLinkBases()}
	r.Phases = result.Summary.GetPhaseTimes(policy, r.RoundTrips.CleanAccess, r.RoundTrips.BetweenRegions)
	return r
}

// checkMissedFaults returns a failed row for each fault that had to be injected and found no target.
func (p *ProcessReport) checkMissedFaults() (checks []check.Check) {
	for _, record := range p.Faults {
		if record.IsMissed {
			missed := newUpperBoundCheck(actor.WorkloadTarget, "missed_faults", "", 1, 0)
			missed.Scope, missed.Note = record.Name, record.Skipped
			checks = append(checks, missed)
		}
	}
	return checks
}

// onsetMetrics are measured from the instant of a fault. The run does not know that of a fault from outside, and
// would count the service before it as a recovery.
var onsetMetrics = []string{
	"writes_resumed_max", "promotion_answer_max", "promotions_not_refused", "acknowledged_without_quorum",
	"video_back_p99", "viewers_refused_audio", "hearing_again_p99", "speaker_heard_again_max",
	"quorumless_hand_answer_p99", "video_resumed_max", "acknowledgements_resumed_max",
}

// getMachineChecks verifies what a run on several machines assumes.
func (p *ProcessReport) getMachineChecks() []check.Check {
	if p.ClockError == 0 {
		return nil
	}
	worst := slices.MaxFunc(p.Machines, func(a, b MachineReport) int { return cmp.Compare(a.ClockError, b.ClockError) })
	clockError := newUpperBoundCheck(generatorTarget, "clock_error", "ms", 2*worst.ClockError.Seconds()*1000, p.ClockError.Seconds()*1000)
	faultLag := newUpperBoundCheck(generatorTarget, "fault_lag", "ms", p.Health.MaxFaultLag.Seconds()*1000,
		actor.MaxStartLag.Seconds()*1000)
	faultLag.Enforced = false
	return []check.Check{clockError, faultLag}
}

// addOwnChecks returns checks with those of the processes, and without what the processes could not measure.
func (p *ProcessReport) addOwnChecks(checks []check.Check, workload *actor.Counters) []check.Check {
	if p.ExternalFaults {
		checks = slices.DeleteFunc(checks, func(c check.Check) bool { return slices.Contains(onsetMetrics, c.Metric) })
	}
	for index := range checks {
		// The service until a late fault would count as a recovery.
		if c := &checks[index]; c.Verdict == check.Pass && p.Health.MaxFaultLag > actor.MaxStartLag &&
			slices.Contains(onsetMetrics, c.Metric) {
			c.Verdict, c.Note = check.Insufficient, "a machine was late for a fault"
		}
	}
	failureCount := 0.0
	if p.NodeFailure != "" {
		failureCount = 1
	}
	nodeFailure := newUpperBoundCheck("cluster", "node_failure", "", failureCount, 0)
	nodeFailure.Safety = true
	return slices.Concat(checks, p.Health.getChecks(workload), p.getMachineChecks(), []check.Check{nodeFailure})
}

func newReport(s *scenario.Scenario, checks []check.Check, counters actor.Counters, processes *ProcessReport) *Report {
	r := &Report{
		Scenario: s.Name, Seed: s.Seed, ViewerCount: s.GetViewerCount(), Seconds: s.Duration.Seconds(),
		Workload: counters, Processes: processes, Unchecked: check.ListUnchecked(checks),
	}
	if processes != nil {
		checks = processes.addOwnChecks(checks, &counters)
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
	if !slices.ContainsFunc(checks, isSafetyFailure) {
		r.Void = slices.ContainsFunc(checks, func(c check.Check) bool { return c.HasFailed() && c.Target == generatorTarget })
		r.Inconclusive = !r.Passed && !r.Void && processes.wasLate()
	}
	return r
}

// IsLimitedByGenerator reports whether the run shows nothing about the servers.
func (r *Report) IsLimitedByGenerator() bool { return r.Void || r.Inconclusive }

func isSafetyFailure(c check.Check) bool { return c.HasFailed() && c.Safety }

// wasLate accepts the nil of a simulated run.
func (p *ProcessReport) wasLate() bool {
	return p != nil && p.Health.getLateTimerPercent() > maxLateTimerPercent
}

// FormatVerdict returns the outcome and its causes in one line.
func (r *Report) FormatVerdict() string {
	counts := map[check.Verdict]int{}
	var causes []string
	for _, c := range r.Checks {
		counts[c.Verdict]++
		if cause := c.Target + " " + c.Metric; c.HasFailed() && (!r.Void || c.Target == generatorTarget) &&
			!slices.Contains(causes, cause) {
			causes = append(causes, cause)
		}
	}
	outcome := "FAILED"
	switch {
	case r.Passed:
		return fmt.Sprintf("PASSED: %d rows pass, %d are insufficient", counts[check.Pass], counts[check.Insufficient])
	case r.Void:
		outcome = "VOID, because the load generator fell short"
	case r.Inconclusive:
		outcome = "INCONCLUSIVE, because the load generator was late"
	}
	return fmt.Sprintf("%s: %s (%d rows fail, %d are insufficient)", outcome, strings.Join(causes, ", "),
		counts[check.Fail], counts[check.Insufficient])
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
