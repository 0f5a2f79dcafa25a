package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Verdict is the outcome of a row.
type Verdict string

// An insufficient row has too few independent samples to pass, and too few failed ones to fail.
const (
	Pass         Verdict = "pass"
	Fail         Verdict = "fail"
	Insufficient Verdict = "insufficient"
)

const (
	// A row that allows a share f of failures needs minExpectedFailureCount / f independent samples.
	minExpectedFailureCount = 5
	// minTallyCount is the number of viewers, or pairs of links, that a row of frames needs.
	minTallyCount      = 100
	minStageFrameCount = 100_000
	// significanceLevel is the probability below which an insufficient row fails.
	significanceLevel = 0.001
	// shareTolerance absorbs the rounding of a share such as 1 - 0.999.
	shareTolerance = 1e-9
)

// NoSamplesNote is the Check.Note of an empty row.
const NoSamplesNote = "no samples"

// Check is the result of one metric in one scope.
type Check struct {
	Target string `json:"target"`
	Metric string `json:"metric"`
	// Scope describes the next four fields for a reader. Class is empty in a row over all classes.
	Scope       string `json:"scope"`
	Class       string `json:"class,omitempty"`
	Link        string `json:"link,omitempty"`
	SpeakerLink string `json:"speaker_link,omitempty"`
	Window      string `json:"window,omitempty"`

	Value float64 `json:"value"`
	// Unit is "%", "ms", "x", or empty for a count. Comparison is "<=" or ">=".
	Unit       string   `json:"unit"`
	Comparison string   `json:"comparison"`
	Limit      float64  `json:"limit"`
	Goal       *float64 `json:"goal,omitempty"`
	// Passed is set if Value meets Limit. Verdict also considers the number of samples, and decides.
	Passed  bool    `json:"passed"`
	Verdict Verdict `json:"verdict"`
	// Enforced is false for a check that is only reported.
	Enforced bool `json:"enforced"`
	// PerRun is set if the row decides in each run of a suite, and Safety if it also does with a late load generator.
	PerRun bool `json:"per_run,omitempty"`
	Safety bool `json:"safety,omitempty"`
	// IsSpeakerRow marks a row that depends on the speakers and is no safety row. A run has only a few speakers, whose links decide it.
	IsSpeakerRow bool `json:"speaker_row,omitempty"`

	SampleCount uint64 `json:"sample_count"`
	// IndependentCount counts the taps, joins, handoffs, viewers or pairs of links in a row that allows a share
	// of failures. FailedCount of them missed the limit, and the row needs RequiredCount.
	IndependentCount uint64 `json:"independent_count,omitempty"`
	FailedCount      uint64 `json:"failed_count,omitempty"`
	RequiredCount    uint64 `json:"required_count,omitempty"`
	// ExcusedShare is the fraction of the samples, from 0 to 1, that Value leaves out, and RecoveringShare the
	// fraction that it counts as on time although they were late. ValueWithoutExcuses fails both.
	ExcusedShare        float64 `json:"excused_share"`
	RecoveringShare     float64 `json:"recovering_share"`
	ValueWithoutExcuses float64 `json:"value_without_excuses"`
	// StallMissCount counts the samples that missed while a test machine on their path was stalled. Value includes them.
	StallMissCount uint64 `json:"stall_miss_count,omitempty"`
	Worst          Sample `json:"worst,omitzero"`
	// Note explains a check without a value, or names the worst sample of one that missed its limit.
	Note string `json:"note,omitempty"`
}

// HasFailed reports whether c fails its run or suite.
func (c Check) HasFailed() bool { return c.Enforced && c.Verdict == Fail }

// HavePassed reports whether no enforced check failed.
func HavePassed(checks []Check) bool { return !slices.ContainsFunc(checks, Check.HasFailed) }

// NewBoundCheck completes c, a row that the harness measures itself and that is enforced in each run.
func NewBoundCheck(c Check) Check {
	c.Passed = c.Value == c.Limit || (c.Value > c.Limit) == (c.Comparison == ">=")
	c.Verdict, c.ValueWithoutExcuses, c.Enforced, c.PerRun = getVerdict(c.Passed), c.Value, true, true
	return c
}

func getVerdict(hasPassed bool) Verdict {
	if hasPassed {
		return Pass
	}
	return Fail
}

var reductionUnits = map[reduction]string{
	reduceCount: "", reducePassedPercent: "%", reduceFailedPercent: "%", reduceQuantile: "ms", reduceRatio: "x", reduceMean: "x",
}

// makeCheck compares measure with limit.
func (m *metric) makeCheck(measure *Measure, limit float64) Check {
	allowedShare := m.getAllowedShare(limit)
	c := Check{
		Target: m.target, Metric: m.name, Unit: reductionUnits[m.reduction], Comparison: "<=", Limit: limit, Verdict: Insufficient,
		PerRun: allowedShare < shareTolerance, Safety: m.isSafetyMetric(), SampleCount: measure.Total,
		StallMissCount: measure.StallMissCount,
		IsSpeakerRow:   !m.isSafetyMetric() && (m.grouping != byListener || m.target == "T6" || m.target == "T7"),
	}
	if m.reduction == reducePassedPercent {
		c.Comparison = ">="
	}
	if measure.Total == 0 {
		c.Note = NoSamplesNote
		return c
	}
	plain := Measure{Total: measure.Total, Failed: measure.Failed + measure.Excused + measure.Recovering}
	plain.Durations.mergeHistogram(&measure.Durations)
	plain.Durations.mergeHistogram(&measure.ExcusedDurations)
	c.ValueWithoutExcuses = m.computeValue(&plain)
	c.ExcusedShare = float64(measure.Excused) / float64(measure.Total)
	c.RecoveringShare = float64(measure.Recovering) / float64(measure.Total)
	if measure.Excused >= measure.Total {
		c.Value, c.Note = c.ValueWithoutExcuses, "every sample is excused"
		return c
	}
	c.Value, c.Worst = m.computeValue(measure), measure.Worst
	c.Passed = m.meetsLimit(c.Value, limit)
	if !c.Passed {
		c.Note = describeSample(c.Worst)
	}
	if c.StallMissCount > 0 {
		percent := 100 * float64(c.StallMissCount) / float64(c.SampleCount)
		c.Note = strings.TrimPrefix(fmt.Sprintf("%s; %d misses (%.2g%%) in stalls of machines", c.Note, c.StallMissCount, percent), "; ")
	}
	c.Verdict = getVerdict(c.Passed)
	if !c.PerRun {
		m.evaluateSufficiency(&c, measure, allowedShare)
	}
	return c
}

// evaluateSufficiency withdraws the verdict of a row with too few independent samples, unless it has missed its
// limit with more failed ones than chance explains.
func (m *metric) evaluateSufficiency(c *Check, measure *Measure, allowedShare float64) {
	c.IndependentCount, c.FailedCount, c.RequiredCount = measure.TallyCount, measure.countTalliesAbove(allowedShare), minTallyCount
	if m.sampling == perSample {
		c.IndependentCount, c.FailedCount = measure.Total-measure.Excused, measure.Failed+measure.Durations.countAbove(c.Limit)
		c.RequiredCount = uint64(math.Ceil(minExpectedFailureCount / (allowedShare + shareTolerance)))
	}
	lacksFrames := m.sampling == perPair && measure.Total < minStageFrameCount
	if c.IndependentCount >= c.RequiredCount && !lacksFrames {
		return
	}
	if c.Passed || computeBinomialTail(c.IndependentCount, c.FailedCount, allowedShare) >= significanceLevel-shareTolerance {
		c.Verdict = Insufficient
	}
}

// computeBinomialTail returns the probability of at least failedCount failures in trialCount trials.
func computeBinomialTail(trialCount, failedCount uint64, probability float64) (tail float64) {
	if failedCount == 0 || probability >= 1 {
		return 1
	}
	getLogFactorial := func(n float64) float64 {
		logarithm, _ := math.Lgamma(n + 1)
		return logarithm
	}
	for n, k := float64(trialCount), float64(failedCount); k <= n; k++ {
		logCombinations := getLogFactorial(n) - getLogFactorial(k) - getLogFactorial(n-k)
		tail += math.Exp(logCombinations + k*math.Log(probability) + (n-k)*math.Log1p(-probability))
	}
	return tail
}

func describeSample(sample Sample) string {
	var parts []string
	if sample.Seed != 0 {
		parts = append(parts, fmt.Sprintf("seed %d", sample.Seed))
	}
	if sample.User != "" {
		parts = append(parts, string(sample.User))
	}
	if sample.Event != 0 {
		parts = append(parts, fmt.Sprintf("event %d", sample.Event))
	}
	if sample.Time != 0 {
		parts = append(parts, fmt.Sprintf("at %.3fs", sample.Time.Sub(0).Seconds()))
	}
	if sample.Duration >= neverDuration {
		parts = append(parts, "never")
	} else if sample.Duration > 0 {
		parts = append(parts, fmt.Sprintf("%d ms", roundUpMilliseconds(sample.Duration)))
	}
	return strings.Join(parts, ", ")
}

func (m *metric) describeScope(scope *Scope) string {
	parts := []string{cmp.Or(scope.Class, "all classes")}
	if scope.Link != "" && m.grouping == byWorseLink {
		parts = append(parts, "worse link "+scope.Link)
	} else if scope.Link != "" {
		parts = append(parts, scope.Link)
	}
	if scope.SpeakerLink != "" {
		parts = append(parts, "speaker "+scope.SpeakerLink)
	}
	if scope.Window != "" {
		parts = append(parts, scope.Window)
	}
	return strings.Join(parts, ", ")
}
