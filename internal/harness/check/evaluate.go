package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Rule enforces a target, such as "T1", in the listed link classes, or in all if none is listed.
type Rule struct {
	Target string   `yaml:"target"`
	Links  []string `yaml:"links"`
	// Metrics, if not empty, limits the rule to these metrics of the target.
	Metrics []string `yaml:"metrics"`
}

// Policy is a scenario's choice of the checks that decide a run.
type Policy struct {
	Enforce []Rule `yaml:"enforce"`
	// EnforceByClass also enforces the rules in each class by itself, not only over all classes.
	EnforceByClass bool `yaml:"enforce_by_class"`
	// Limits replaces limits. A key is "metric" or, with precedence, "metric/link".
	Limits map[string]float64 `yaml:"limits"`
	// Optional lists the metrics that the scenario does not exercise. Any other enforced metric fails
	// without samples.
	Optional []string `yaml:"optional"`
	// LinkBases gives the link class whose limits apply to each custom one.
	LinkBases map[string]string `yaml:"-"`
}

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
	Passed     bool     `json:"passed"`
	// Enforced is false for a check that is only reported.
	Enforced bool `json:"enforced"`

	SampleCount uint64 `json:"sample_count"`
	// ExcusedShare is the fraction of the samples, from 0 to 1, that Value leaves out.
	ExcusedShare        float64 `json:"excused_share"`
	ValueWithoutExcuses float64 `json:"value_without_excuses"`
	Worst               Sample  `json:"worst,omitzero"`
	// Note explains a check without a value, or names the worst sample of a failed one.
	Note string `json:"note,omitempty"`
}

// HavePassed reports whether every enforced check passed.
func HavePassed(checks []Check) bool {
	return !slices.ContainsFunc(checks, func(c Check) bool { return c.Enforced && !c.Passed })
}

// Validate returns an error for each target or metric that has no checker.
func (p *Policy) Validate() error {
	var failures []error
	for _, rule := range p.Enforce {
		if !slices.ContainsFunc(allMetrics, func(m metric) bool { return m.target == rule.Target }) {
			failures = append(failures, fmt.Errorf("checks: target %q has no checker; expected T1 to T16, T18, T19, convergence or quiz", rule.Target))
		}
		for _, name := range rule.Metrics {
			if !slices.ContainsFunc(allMetrics, func(m metric) bool { return m.target == rule.Target && m.name == name }) {
				failures = append(failures, fmt.Errorf("checks: target %q has no metric %q; docs/checks.md lists the metrics", rule.Target, name))
			}
		}
	}
	for _, key := range append(slices.Sorted(maps.Keys(p.Limits)), p.Optional...) {
		name, _, _ := strings.Cut(key, "/")
		if !slices.ContainsFunc(allMetrics, func(m metric) bool { return m.name == name }) {
			failures = append(failures, fmt.Errorf("checks: unknown metric %q; docs/checks.md lists the metrics", name))
		}
	}
	return errors.Join(failures...)
}

// getEnforcedLinks returns the link classes in which m is enforced, given those that occur.
func (p *Policy) getEnforcedLinks(m *metric, allLinks []string) (links []string, enforced bool) {
	for _, rule := range p.Enforce {
		if rule.Target != m.target || len(rule.Metrics) > 0 && !slices.Contains(rule.Metrics, m.name) {
			continue
		}
		enforced = true
		links = append(links, rule.Links...)
		if len(rule.Links) == 0 {
			links = append(links, allLinks...)
		}
	}
	slices.SortFunc(links, compareLinks)
	return slices.Compact(links), enforced
}

// Evaluate compares summary with the limits. For each metric it returns the rows over all classes, then
// those of each class. An invalid policy yields a failed check.
func Evaluate(summary *Summary, policy Policy) []Check {
	var checks []Check
	if err := policy.Validate(); err != nil {
		checks = append(checks, Check{Metric: "policy", Enforced: true, Note: err.Error()})
	}
	var combined Summary
	var allLinks []string
	for _, group := range summary.Groups {
		scope := group.Scope
		scope.Class = ""
		combined.getGroup(scope).mergeGroup(group)
		if scope.Link != "" {
			allLinks = append(allLinks, scope.Link)
		}
	}
	groups := slices.Concat(combined.Groups, summary.Groups)
	slices.SortStableFunc(groups, func(a, b *Group) int {
		return cmp.Or(cmp.Compare(a.Scope.Class, b.Scope.Class), cmp.Compare(a.Scope.Window, b.Scope.Window),
			compareLinks(a.Scope.Link, b.Scope.Link), compareLinks(a.Scope.SpeakerLink, b.Scope.SpeakerLink))
	})
	for index := range allMetrics {
		checks = append(checks, policy.evaluateMetric(&allMetrics[index], groups, allLinks)...)
	}
	return checks
}

func compareLinks(a, b string) int {
	return cmp.Or(cmp.Compare(getLimitIndex(a), getLimitIndex(b)), cmp.Compare(a, b))
}

func (p *Policy) evaluateMetric(m *metric, groups []*Group, allLinks []string) []Check {
	links, enforced := p.getEnforcedLinks(m, allLinks)
	enforced = enforced && !m.reportOnly
	isEnforcedLink := func(link string) bool { return link == "" || slices.Contains(links, link) }

	unsampledLinks := slices.Clone(links)
	if m.classWide || m.isFaultMetric || len(links) == 0 {
		unsampledLinks = []string{""}
	}
	var sampled, unsampled []Check
	var pools Summary
	for _, group := range groups {
		scope, measure := group.Scope, &group.Measures[m.source]
		if measure.Total == 0 || !m.appliesTo(&scope) {
			continue
		}
		check := p.makeCheck(m, scope, measure)
		check.Enforced = enforced && isEnforcedLink(scope.Link) && isEnforcedLink(scope.SpeakerLink) &&
			(scope.Class == "" || p.EnforceByClass)
		if check.Enforced {
			unsampledLinks = slices.DeleteFunc(unsampledLinks, func(link string) bool { return link == scope.Link || m.isFaultMetric })
		}
		if check.Enforced && m.poolsLinks && len(links) > 1 {
			check.Enforced, scope.Link = false, ""
			pools.getGroup(scope).Measures[m.source].mergeMeasure(measure)
		}
		sampled = append(sampled, check)
	}
	for _, pool := range pools.Groups {
		check := p.makeCheck(m, pool.Scope, &pool.Measures[m.source])
		check.Enforced = true
		sampled = append(sampled, check)
	}
	if !enforced || m.mayLackSamples {
		return sampled
	}
	for _, link := range unsampledLinks {
		check := p.makeCheck(m, Scope{Link: link}, &Measure{})
		check.Enforced = !slices.Contains(p.Optional, m.name)
		unsampled = append(unsampled, check)
	}
	return append(unsampled, sampled...)
}

func (p *Policy) makeCheck(m *metric, scope Scope, measure *Measure) Check {
	limitIndex := max(getLimitIndex(cmp.Or(p.LinkBases[scope.Link], scope.Link)), getLimitIndex(cmp.Or(p.LinkBases[scope.SpeakerLink], scope.SpeakerLink)))
	check := Check{
		Target: m.target, Metric: m.name, Scope: describeScope(scope),
		Class: scope.Class, Link: scope.Link, SpeakerLink: scope.SpeakerLink, Window: scope.Window,
		Unit: reductionUnits[m.reduction], Comparison: "<=", Limit: m.limit[limitIndex], SampleCount: measure.Total,
	}
	if m.reduction == reducePassedPercent {
		check.Comparison = ">="
	}
	for _, key := range []string{m.name, m.name + "/" + scope.Link} {
		if limit, found := p.Limits[key]; found {
			check.Limit = limit
		}
	}
	if goal := m.goal[limitIndex]; goal != 0 {
		check.Goal = &goal
	}
	if measure.Total == 0 {
		check.Note = "no samples"
		return check
	}

	unexcused := Measure{Total: measure.Total, Failed: measure.Failed + measure.Excused}
	unexcused.Durations.mergeHistogram(&measure.Durations)
	unexcused.Durations.mergeHistogram(&measure.ExcusedDurations)
	check.ValueWithoutExcuses = m.computeValue(&unexcused)
	check.ExcusedShare = float64(measure.Excused) / float64(measure.Total)
	if measure.Excused >= measure.Total {
		check.Value, check.Note = check.ValueWithoutExcuses, "every sample is excused"
		return check
	}
	check.Value = m.computeValue(measure)
	check.Passed = check.Value <= check.Limit
	if m.reduction == reducePassedPercent {
		check.Passed = check.Value >= check.Limit
	}
	if m.reduction == reduceQuantile && check.Value > MaxMilliseconds {
		check.Passed = false
	}
	if check.Worst = measure.Worst; !check.Passed {
		check.Note = describeSample(check.Worst)
	}
	return check
}

func describeSample(sample Sample) string {
	var parts []string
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

var reductionUnits = map[reduction]string{reducePassedPercent: "%", reduceFailedPercent: "%", reduceQuantile: "ms", reduceRatio: "x"}

func (m *metric) computeValue(measure *Measure) float64 {
	judged, failed := float64(measure.Total-measure.Excused), float64(measure.Failed)
	switch m.reduction {
	case reducePassedPercent:
		return 100 * (judged - failed) / judged
	case reduceFailedPercent:
		return 100 * failed / judged
	case reduceQuantile:
		return measure.Durations.getQuantile(m.quantile)
	case reduceRatio:
		return (judged + failed) / judged
	case reduceCount:
	}
	return failed
}

func describeScope(scope Scope) string {
	parts := []string{cmp.Or(scope.Class, "all classes")}
	if scope.Link != "" {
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
