package actor

import (
	"fmt"
	"slices"
	"strings"
	"time"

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
	// RejectedRequestCount counts the errors of Participant.Submit, and FullOutboxCount those that are class.ErrOutboxFull.
	RejectedRequestCount int `json:"rejected_requests"`
	FullOutboxCount      int `json:"full_outbox_requests"`
	// FailedInterruptionCount counts the interruptions within a session that the driver could not perform.
	InterruptionCount       int `json:"interruptions"`
	FailedInterruptionCount int `json:"failed_interruptions"`
	ForgedFrameCount        int `json:"forged_frames"`
	// PageTurnCount and SlideCount count the turns and the images that clients got.
	PageTurnCount int `json:"page_turns"`
	SlideCount    int `json:"slides"`
	// Competitions is indexed by link class.
	Competitions [netem.ClassCount]Competition `json:"competitions_by_link"`
	// Bottlenecks is indexed like Scenario.Bottlenecks.
	Bottlenecks []BottleneckLoad `json:"bottlenecks,omitempty"`
	// EgressBytes is the IP bytes that servers sent toward clients, before loss.
	EgressBytes   uint64  `json:"egress_bytes"`
	ViewerSeconds float64 `json:"viewer_seconds"`
	// StartCount counts the joins and requests, and LateStartCount those that the driver started over MaxStartLag late.
	StartCount     uint64 `json:"starts"`
	LateStartCount uint64 `json:"late_starts"`
}

// Competition holds the IP bytes that links delivered while bulk flows competed with the class.
type Competition struct {
	ClassBytes uint64 `json:"class_bytes"`
	FlowBytes  uint64 `json:"flow_bytes"`
}

// MaxStartLag is the lag beyond which a join or a request no longer offers the planned load.
const MaxStartLag = 100 * time.Millisecond

// AddStart counts a join or a request that the driver started lag after its time.
func (c *Counters) AddStart(lag time.Duration) {
	c.StartCount++
	if lag > MaxStartLag {
		c.LateStartCount++
	}
}

// Add adds the counts of other.
func (c *Counters) Add(other *Counters) {
	for index := range netem.ClassCount {
		c.PromotionCounts[index] += other.PromotionCounts[index]
		c.DemotionCounts[index] += other.DemotionCounts[index]
		c.Competitions[index].ClassBytes += other.Competitions[index].ClassBytes
		c.Competitions[index].FlowBytes += other.Competitions[index].FlowBytes
	}
	c.addBottleneckLoads(other.Bottlenecks)
	c.InterruptionCount += other.InterruptionCount
	c.FailedInterruptionCount += other.FailedInterruptionCount
	c.PageTurnCount += other.PageTurnCount
	c.SlideCount += other.SlideCount
	c.ForgedFrameCount += other.ForgedFrameCount
	c.RejectedRequestCount += other.RejectedRequestCount
	c.FullOutboxCount += other.FullOutboxCount
	c.StartCount += other.StartCount
	c.LateStartCount += other.LateStartCount
	c.EgressBytes += other.EgressBytes
	c.ViewerSeconds += other.ViewerSeconds
}

// Result is what a population recorded. It can be encoded as JSON.
type Result struct {
	Summary *check.Summary `json:"summary"`
	// Records holds the classes whose audit Summary still lacks. It is not encoded.
	Records  []*check.ClassRecord `json:"-"`
	Counters Counters             `json:"counters"`
	Traces   Traces               `json:"traces"`
}

// Merge adds the result of another population of the same plan.
func (r *Result) Merge(other *Result) {
	r.Summary.Merge(other.Summary)
	r.Traces.Add(&other.Traces)
	r.Counters.Add(&other.Counters)
}

// AddRun adds the complete result of the run with seed to r, a suite, which has no Records of its own.
func (r *Result) AddRun(other *Result, seed uint64) {
	r.Summary.AddRun(other.getAuditedSummary(), seed)
	r.Counters.Add(&other.Counters)
}

func (r *Result) getAuditedSummary() *check.Summary {
	summary := new(check.Summary)
	summary.Merge(r.Summary)
	for _, record := range r.Records {
		summary.AddAudit(record)
	}
	return summary
}

func getPolicy(s *scenario.Scenario) check.Policy {
	policy := s.Checks.Policy
	policy.LinkBases = s.GetLinkBases()
	return policy
}

// EvaluateSuite evaluates the runs of s that AddRun has pooled.
func (r *Result) EvaluateSuite(s *scenario.Scenario) []check.Check {
	return check.EvaluateSuite(r.Summary, getPolicy(s))
}

// Evaluate evaluates the merged result of all of a plan's clients.
func (r *Result) Evaluate(plan *scenario.Plan) []check.Check {
	config := &plan.Scenario.Checks
	checks := check.Evaluate(r.getAuditedSummary(), getPolicy(plan.Scenario))
	return append(slices.Concat(checks, r.Counters.checkBottlenecks(plan.Scenario), r.Counters.checkInterruptions(plan)),
		checkStageChanges("promotions", r.Counters.PromotionCounts, config.MinPromotions),
		checkStageChanges("demotions", r.Counters.DemotionCounts, config.MinDemotions),
		newWorkloadCheck("rejected_requests", "<=", float64(r.Counters.RejectedRequestCount), 0, 0))
}

func newWorkloadCheck(metric, comparison string, value, limit float64, sampleCount uint64) check.Check {
	return check.NewBoundCheck(check.Check{
		Target: WorkloadTarget, Metric: metric, Scope: "all classes", Comparison: comparison,
		Value: value, Limit: limit, SampleCount: sampleCount,
	})
}

// CheckSlides verifies that a run on real processes has carried its slides. A client may leave before an image arrives.
func (c *Counters) CheckSlides() []check.Check {
	if c.PageTurnCount == 0 {
		return nil
	}
	share := float64(c.SlideCount) / float64(c.PageTurnCount)
	return []check.Check{newWorkloadCheck("slides_per_page_turn", ">=", share, 0.99, uint64(c.PageTurnCount))}
}

// checkInterruptions verifies that the planned interruptions took place, and reports competing flows.
func (c *Counters) checkInterruptions(plan *scenario.Plan) (checks []check.Check) {
	if c.InterruptionCount > 0 {
		failedCount := float64(c.FailedInterruptionCount)
		checks = append(checks, newWorkloadCheck("failed_interruptions", "<=", failedCount, 0, uint64(c.InterruptionCount)))
	}
	if slices.ContainsFunc(plan.Clients, func(client scenario.Client) bool {
		return slices.ContainsFunc(
			client.Steps,
			func(step scenario.ClientStep) bool { return step.Action == scenario.ClientForbiddenMedia },
		)
	}) {
		checks = append(checks, newWorkloadCheck("forged_frames_sent", ">=", float64(c.ForgedFrameCount), 1, uint64(c.ForgedFrameCount)))
	}
	for index, competition := range c.Competitions {
		if total := competition.ClassBytes + competition.FlowBytes; total > 0 {
			share := newWorkloadCheck("competing_flow_share", ">=", 100*float64(competition.FlowBytes)/float64(total), 0, total)
			share.Enforced, share.Unit, share.Link = false, "%", netem.Class(index).String()
			share.Scope += ", " + share.Link
			checks = append(checks, share)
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
	c := newWorkloadCheck(metric, ">=", float64(total), float64(minimum), uint64(total))
	c.Note = strings.TrimPrefix(note, ", ")
	return c
}
