package actor

import (
	"fmt"
	"strings"

	"zuhra.academy/classroom/internal/check"
	"zuhra.academy/classroom/internal/netem"
	"zuhra.academy/classroom/internal/scenario"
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
	// EgressBytes is the IP bytes that servers sent toward clients, before loss.
	EgressBytes   uint64  `json:"egress_bytes"`
	ViewerSeconds float64 `json:"viewer_seconds"`
}

func (c *Counters) add(other *Counters) {
	for index := range netem.ClassCount {
		c.PromotionCounts[index] += other.PromotionCounts[index]
		c.DemotionCounts[index] += other.DemotionCounts[index]
	}
	c.RejectedRequestCount += other.RejectedRequestCount
	c.EgressBytes += other.EgressBytes
	c.ViewerSeconds += other.ViewerSeconds
}

// Result is what a population recorded. It can be encoded as JSON.
type Result struct {
	Summary *check.Summary `json:"summary"`
	// Records has one element per class of the plan, and covers all populations.
	Records  []*check.ClassRecord `json:"records"`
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
	checks := check.Evaluate(summary, config.Policy)
	checks = append(checks, checkStageChanges("promotions", r.Counters.PromotionCounts, config.MinPromotions))
	checks = append(checks, checkStageChanges("demotions", r.Counters.DemotionCounts, config.MinDemotions))
	rejectedCount := r.Counters.RejectedRequestCount
	return append(checks, check.Check{
		Target: WorkloadTarget, Metric: "rejected_requests", Scope: "all classes", Comparison: "<=",
		Value: float64(rejectedCount), ValueWithoutExcuses: float64(rejectedCount), Passed: rejectedCount == 0, Enforced: true,
	})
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
