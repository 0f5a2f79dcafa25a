package actor

import (
	"fmt"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/harness/scenario"
)

// WorkloadTarget is the target of the checks that the run did what its scenario describes.
const WorkloadTarget = "workload"

// Counters describes what the actors did.
type Counters struct {
	// PromotionCounts and DemotionCounts are the stage changes that teachers saw, by the student's link class.
	PromotionCounts [netem.ClassCount]int `json:"promotions_by_link"`
	DemotionCounts  [netem.ClassCount]int `json:"demotions_by_link"`
	// RejectedRequestCount counts the errors of Participant.Submit.
	RejectedRequestCount int `json:"rejected_requests"`
	// FailedInterruptionCount counts the interruptions within a session that the driver could not perform.
	InterruptionCount       int `json:"interruptions"`
	FailedInterruptionCount int `json:"failed_interruptions"`
	ForgedFrameCount        int `json:"forged_frames"`
	// Competitions is indexed by link class.
	Competitions [netem.ClassCount]Competition `json:"competitions_by_link"`
	// EgressBytes is the IP bytes that servers sent toward clients, before loss.
	EgressBytes   uint64  `json:"egress_bytes"`
	ViewerSeconds float64 `json:"viewer_seconds"`
}

// Competition holds the IP bytes that links delivered while bulk flows competed with the class.
type Competition struct {
	ClassBytes uint64 `json:"class_bytes"`
	FlowBytes  uint64 `json:"flow_bytes"`
}

func (c *Counters) add(other *Counters) {
	for index := range netem.ClassCount {
		c.PromotionCounts[index] += other.PromotionCounts[index]
		c.DemotionCounts[index] += other.DemotionCounts[index]
		c.Competitions[index].ClassBytes += other.Competitions[index].ClassBytes
		c.Competitions[index].FlowBytes += other.Competitions[index].FlowBytes
	}
	c.InterruptionCount += other.InterruptionCount
	c.FailedInterruptionCount += other.FailedInterruptionCount
	c.ForgedFrameCount += other.ForgedFrameCount
	c.RejectedRequestCount += other.RejectedRequestCount
	c.EgressBytes += other.EgressBytes
	c.ViewerSeconds += other.ViewerSeconds
}

// Result is what a population recorded. It can be encoded as JSON.
type Result struct {
	Summary *check.Summary `json:"summary"`
	// Records holds the classes whose audit Summary still lacks. It is not encoded.
	Records  []*check.ClassRecord `json:"-"`
	Counters Counters             `json:"counters"`
}

// Merge adds the result of another population of the same plan.
func (r *Result) Merge(other *Result) {
	r.Summary.Merge(other.Summary)
	r.Counters.add(&other.Counters)
}

// AddRun adds the complete result of a run with another seed to r, which has no Records of its own.
// Windows are left out unless they test a target, and are then pooled by target and cohort, because their
// names differ between seeds.
func (r *Result) AddRun(other *Result) {
	r.Summary.MergeAcrossWindows(other.getAuditedSummary())
	r.Counters.add(&other.Counters)
}

func (r *Result) getAuditedSummary() *check.Summary {
	summary := new(check.Summary)
	summary.Merge(r.Summary)
	for _, record := range r.Records {
		summary.AddAudit(record)
	}
	return summary
}

// Evaluate judges the merged result of all of a plan's clients.
func (r *Result) Evaluate(plan *scenario.Plan) []check.Check {
	summary := r.getAuditedSummary()
	config := &plan.Scenario.Checks
	policy := config.Policy
	policy.LinkBases = plan.Scenario.GetLinkBases()
	checks := append(check.Evaluate(summary, policy), r.Counters.checkInterruptions(plan)...)
	checks = append(checks, checkStageChanges("promotions", r.Counters.PromotionCounts, config.MinPromotions))
	checks = append(checks, checkStageChanges("demotions", r.Counters.DemotionCounts, config.MinDemotions))
	rejectedCount := r.Counters.RejectedRequestCount
	return append(checks, check.Check{
		Target: WorkloadTarget, Metric: "rejected_requests", Scope: "all classes", Comparison: "<=",
		Value: float64(rejectedCount), ValueWithoutExcuses: float64(rejectedCount), Passed: rejectedCount == 0, Enforced: true,
	})
}

// checkInterruptions verifies that the planned interruptions took place, and reports competing flows.
func (c *Counters) checkInterruptions(plan *scenario.Plan) (checks []check.Check) {
	addCheck := func(metric, comparison string, value, limit float64, sampleCount uint64) *check.Check {
		checks = append(checks, check.Check{
			Target: WorkloadTarget, Metric: metric, Scope: "all classes", Comparison: comparison, Value: value, ValueWithoutExcuses: value,
			Limit: limit, SampleCount: sampleCount, Passed: value == limit || (value > limit) == (comparison == ">="), Enforced: true,
		})
		return &checks[len(checks)-1]
	}
	if c.InterruptionCount > 0 {
		addCheck("failed_interruptions", "<=", float64(c.FailedInterruptionCount), 0, uint64(c.InterruptionCount))
	}
	if slices.ContainsFunc(plan.Clients, func(client scenario.Client) bool {
		return slices.ContainsFunc(client.Steps, func(step scenario.ClientStep) bool { return step.Action == scenario.ClientForbiddenMedia })
	}) {
		addCheck("forged_frames_sent", ">=", float64(c.ForgedFrameCount), 1, uint64(c.ForgedFrameCount))
	}
	for index, competition := range c.Competitions {
		if total := competition.ClassBytes + competition.FlowBytes; total > 0 {
			share := addCheck("competing_flow_share", ">=", 100*float64(competition.FlowBytes)/float64(total), 0, total)
			share.Enforced, share.Unit, share.Link = false, "%", netem.Class(index).String()
			share.Scope += ", " + share.Link
		}
	}
	return checks
}

func checkStageChanges(metric string, counts [netem.ClassCount]int, minimum int) check.Check {
	total, note := 0, ""
	for index, count := range counts {
		total += count
		note += fmt.Sprintf(", %d %v", count, netem.Class(index))
	}
	return check.Check{
		Target: WorkloadTarget, Metric: metric, Scope: "all classes", Comparison: ">=",
		Value: float64(total), ValueWithoutExcuses: float64(total), Limit: float64(minimum), Passed: total >= minimum, Enforced: true,
		SampleCount: uint64(total), Note: strings.TrimPrefix(note, ", "),
	}
}
