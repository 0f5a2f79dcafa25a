package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// safetyTarget, in a Rule, selects every safety metric. None of them then needs samples.
const safetyTarget = "safety"

// Rule enforces a target, such as "T1", in the listed link classes, or in all if none is listed.
type Rule struct {
	Target string   `yaml:"target"`
	Links  []string `yaml:"links"`
	// Metrics, if not empty, limits the rule to these metrics of the target.
	Metrics []string `yaml:"metrics"`
}

func (r *Rule) coversMetric(m *metric) bool {
	return (r.Target == m.target || r.Target == safetyTarget && m.isSafetyMetric()) &&
		(len(r.Metrics) == 0 || slices.Contains(r.Metrics, m.name))
}

func (r *Rule) coversLink(link string) bool {
	return link == "" || len(r.Links) == 0 || slices.Contains(r.Links, link)
}

// Policy is a scenario's choice of the checks that decide a run.
type Policy struct {
	Enforce []Rule `yaml:"enforce"`
	// EnforceByClass also enforces the rules in each class by itself, not only over all classes.
	EnforceByClass bool `yaml:"enforce_by_class"`
	// Limits replaces limits. A key is "metric" or, with precedence, "metric/link".
	Limits map[string]float64 `yaml:"limits"`
	// Optional lists the metrics that the scenario does not exercise, and that therefore need no samples.
	Optional []string `yaml:"optional"`
	// LinkBases gives the link class whose limits apply to each custom one.
	LinkBases map[string]string `yaml:"-"`
}

// Validate returns an error for each target or metric that has no checker.
func (p *Policy) Validate() error {
	var failures []error
	hasMetric := func(matches func(*metric) bool) bool {
		return slices.ContainsFunc(allMetrics, func(m metric) bool { return matches(&m) })
	}
	for _, rule := range p.Enforce {
		if !hasMetric((&Rule{Target: rule.Target}).coversMetric) {
			failures = append(failures, fmt.Errorf("checks: target %q has no checker; docs/targets.md lists the targets", rule.Target))
		}
		for _, name := range rule.Metrics {
			if !hasMetric((&Rule{Target: rule.Target, Metrics: []string{name}}).coversMetric) {
				failures = append(
					failures,
					fmt.Errorf("checks: target %q has no metric %q; a run with --details lists the metrics", rule.Target, name),
				)
			}
		}
	}
	for _, key := range append(slices.Sorted(maps.Keys(p.Limits)), p.Optional...) {
		name, _, _ := strings.Cut(key, "/")
		if !hasMetric(func(m *metric) bool { return m.name == name }) {
			failures = append(failures, fmt.Errorf("checks: unknown metric %q; a run with --details lists the metrics", name))
		}
	}
	return errors.Join(failures...)
}

// isEnforced reports whether m is a safety metric, or a rule covers it on the links of scope.
func (p *Policy) isEnforced(m *metric, scope *Scope) bool {
	coversLink := func(link string) bool {
		return slices.ContainsFunc(p.Enforce, func(r Rule) bool { return r.coversMetric(m) && r.coversLink(link) })
	}
	return !m.reportOnly && (m.isSafetyMetric() || coversLink(scope.Link) && coversLink(scope.SpeakerLink))
}

func (p *Policy) needsSamples(m *metric) bool {
	return !m.reportOnly && !m.mayLackSamples && !slices.Contains(p.Optional, m.name) &&
		slices.ContainsFunc(p.Enforce, func(r Rule) bool { return r.Target == m.target && r.coversMetric(m) })
}

func (p *Policy) getLimitIndex(link string) int {
	return getLimitIndex(cmp.Or(p.LinkBases[link], link))
}

func (p *Policy) getLimit(m *metric, scope *Scope) float64 {
	for _, key := range []string{m.name + "/" + scope.Link, m.name} {
		if limit, found := p.Limits[key]; found {
			return limit
		}
	}
	return m.getLimit(p.getLimitIndex(scope.Link), p.getLimitIndex(scope.SpeakerLink))
}

// compareLinks orders link classes from the best to the worst.
func (p *Policy) compareLinks(a, b string) int {
	return cmp.Or(cmp.Compare(p.getLimitIndex(a), p.getLimitIndex(b)), cmp.Compare(a, b))
}
