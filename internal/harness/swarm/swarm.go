// Package swarm searches for faults with scenarios that it draws wholly from a seed: the cluster, the links, the
// lesson and the failures. It judges safety, T19 and convergence, and shrinks a failing case to a small file.
package swarm

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/harness/actor"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// checksSection ends every case's file. T19's shares need more viewers than a case has, so they are pooled.
const checksSection = `checks:
  enforce:
    - {target: safety}
    - {target: quiz, metrics: [quiz_answer_errors, quiz_histogram_errors, quiz_leaks]}
    - {target: T19, metrics: [path_recovery_violations]}
    - {target: convergence}
    - {target: T26, metrics: [recording_missing_audio, recording_missing_events]}
`

// Failure is one way in which a case failed.
type Failure struct {
	// Kind is the name of a metric, or "error" if the run did not end.
	Kind   string
	Detail string
}

// Outcome is the result of one case.
type Outcome struct {
	// Failures has one element for each kind.
	Failures []Failure
	// Waived holds the failed rows that findWaiver excuses, with the reason as Detail.
	Waived []Failure
	// Result is nil after a Failure of the kind "error".
	Result *actor.Result
}

func (o *Outcome) hasFailure(kind string) bool {
	return slices.ContainsFunc(o.Failures, func(f Failure) bool { return f.Kind == kind })
}

// RunCase simulates and judges c. It returns an error if c is invalid or ctx ends.
func RunCase(ctx context.Context, c Case) (*Outcome, error) {
	s, err := c.parseScenario()
	if err != nil {
		return nil, err
	}
	plan := scenario.Expand(s)
	result, err := sim.Run(ctx, plan, sim.Options{})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		firstLine, _, _ := strings.Cut(err.Error(), "\n")
		return &Outcome{Failures: []Failure{{"error", firstLine}}}, nil
	}
	outcome := &Outcome{Result: result.Result}
	for _, row := range result.Evaluate(plan) {
		if !hasFailed(&row) || outcome.hasFailure(row.Metric) {
			continue
		}
		if reason := findWaiver(&row, plan, result.Faults); reason != "" {
			outcome.Waived = append(outcome.Waived, Failure{row.Metric, reason})
		} else {
			outcome.Failures = append(outcome.Failures, Failure{row.Metric, fmt.Sprintf("%s: %s", row.Scope, row.Note)})
		}
	}
	// A long outage rightly fills the outbox.
	if count := result.Counters.RejectedRequestCount - result.Counters.FullOutboxCount; count > 0 {
		outcome.Failures = append(outcome.Failures, Failure{"rejected_requests", fmt.Sprintf("clients rejected %d requests", count)})
	}
	return outcome, nil
}

// hasFailed passes over rows without a judged sample, because each case leaves features out. A row that allows a share of
// failures is judged in the Pool: within one case, a single freeze of a speaker would count once for each listener.
func hasFailed(row *check.Check) bool {
	isPooled := row.Metric == "converged_video" && row.Limit < 100
	return row.HasFailed() && row.SampleCount > 0 && row.Target != actor.WorkloadTarget && !isPooled
}

// Pool holds the samples of many cases. The zero value is empty.
type Pool struct{ result actor.Result }

// AddOutcome adds the samples of the case of seed.
func (p *Pool) AddOutcome(outcome *Outcome, seed uint64) {
	if p.result.Summary == nil {
		p.result.Summary = new(check.Summary)
	}
	if outcome.Result != nil {
		p.result.AddRun(outcome.Result, seed)
	}
}

// EvaluateShares returns the enforced rows that are shares.
func (p *Pool) EvaluateShares() []check.Check {
	rules := []check.Rule{
		{Target: "T19", Metrics: []string{"path_audio_on_time", "path_viewers_on_time"}},
		{Target: "convergence", Metrics: []string{"converged_video"}},
	}
	rows := check.EvaluateSuite(p.result.Summary, check.Policy{Enforce: rules, LinkBases: map[string]string{customLink: customBase}})
	return slices.DeleteFunc(rows, func(row check.Check) bool { return !row.Enforced || row.SampleCount == 0 })
}
