package load

import (
	"fmt"
	"slices"

	"zuhra.academy/classroom/internal/harness/check"
)

// This file describes one run of a series in which the audience varies.

// maxDescribedCount bounds the failed checks that one line names.
const maxDescribedCount = 3

// isWrongOutput reports a violation that no load explains. An event can be missing only because it is late.
func isWrongOutput(c check.Check) bool {
	isSafety := c.Target == "T9" || c.Target == "T10" && c.Metric != "lost_events" && c.Metric != "overdue_events" ||
		slices.Contains([]string{"corrupt_frames", "broken_references", "doubled_frames", "own_voice_frames"}, c.Metric)
	return isSafety && c.Verdict == check.Fail && c.Value > 0
}

// CheckOutputs returns an error if a client put out something wrong, after which no audience of the series counts.
func (r *Report) CheckOutputs() error {
	if index := slices.IndexFunc(r.Checks, isWrongOutput); index >= 0 {
		c := &r.Checks[index]
		return fmt.Errorf("the run with %d viewers violated %s %s [%s] %g times, so no audience counts",
			r.ViewerCount, c.Target, c.Metric, c.Scope, c.Value)
	}
	return nil
}

// DescribeOutcome returns one line with the first failed rows of a run on real processes, those of the audience first.
func (r *Report) DescribeOutcome() string {
	verdict := "failed"
	switch {
	case r.Passed:
		verdict = "passed"
	case r.Void:
		verdict = "gave a void run, limited by the load generator,"
	case r.Inconclusive:
		verdict = "gave an inconclusive run, limited by the load generator,"
	}
	text := fmt.Sprintf("%d viewers %s at %.0f%% utilization", r.ViewerCount, verdict, 100*r.Processes.PeakUtilization)
	var failures, speakerFailures []check.Check
	for _, c := range r.Checks {
		if c.Verdict == check.Fail && c.IsSpeakerRow {
			speakerFailures = append(speakerFailures, c)
		} else if c.Verdict == check.Fail && r.Void == (c.Target == generatorTarget) {
			failures = append(failures, c)
		}
	}
	failures = append(failures, speakerFailures...)
	for _, c := range failures[:min(len(failures), maxDescribedCount)] {
		text += fmt.Sprintf("; %s %s [%s] is %s in %d samples, expected %s %s", c.Target, c.Metric, c.Scope,
			formatValue(c.Value, c.Unit), c.SampleCount, c.Comparison, formatValue(c.Limit, c.Unit))
	}
	if len(failures) > maxDescribedCount {
		text += fmt.Sprintf("; and %d more", len(failures)-maxDescribedCount)
	}
	return text
}
