package check

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// minCohortSize is the number of viewers from which the cohort of one window also decides by itself.
const minCohortSize = 100

// Evaluate compares the summary of one run with the limits. For each metric it returns the rows over all classes,
// then those of each class. An invalid policy yields a failed check.
func Evaluate(summary *Summary, policy Policy) []Check {
	return append(newEvaluator(summary, policy).evaluateMetrics(), summary.checkLightViewers()...)
}

// EvaluateSuite is Evaluate for the runs that Summary.AddRun has pooled. An enforced row without samples fails.
// The rows with Check.PerRun also need the results of each run.
func EvaluateSuite(summary *Summary, policy Policy) []Check {
	e := newEvaluator(summary, policy)
	e.isSuite = true
	return append(e.evaluateMetrics(), summary.checkLightViewers()...)
}

type evaluator struct {
	*Policy
	groups  []*Group
	isSuite bool
	// viewerLinks holds the links that viewers had, and cohortSizes the viewers in each window.
	viewerLinks map[viewerLink]bool
	cohortSizes map[string]uint64
}

type viewerLink struct {
	class string
	kind  linkKind
}

func newEvaluator(summary *Summary, policy Policy) *evaluator {
	e := &evaluator{Policy: &policy, groups: summary.Groups, viewerLinks: map[viewerLink]bool{}, cohortSizes: map[string]uint64{}}
	for _, group := range summary.Groups {
		for kind, count := range group.ViewerCounts {
			if count > 0 {
				e.viewerLinks[viewerLink{group.Scope.Link, linkKind(kind)}] = true
				e.cohortSizes[group.Scope.Window] += count
			}
		}
	}
	return e
}

func (e *evaluator) evaluateMetrics() (checks []Check) {
	if err := e.Validate(); err != nil {
		checks = append(checks, Check{Metric: "policy", Verdict: Fail, Enforced: true, Note: err.Error()})
	}
	for index := range allMetrics {
		checks = append(checks, e.evaluateMetric(&allMetrics[index])...)
	}
	return checks
}

// rowRole says how a row affects the result.
type rowRole uint8

const (
	// rolePrimary must be sufficient for a suite to show that a target is met.
	rolePrimary rowRole = iota
	// roleSecondary repeats a part of the samples of a primary row. It can fail, but needs no number of samples.
	roleSecondary
	// roleCohort is roleSecondary for the cohort of one window, which a suite pools no further.
	roleCohort
	roleReported
)

type rowKey struct {
	Scope
	role rowRole
}

// row pools the groups of one metric. Their limits may differ, so its own is their mean, weighted by samples.
type row struct {
	Measure
	limitSum   float64
	worstIndex int
	// windows is the set of the groups' windows.
	windows map[string]bool
}

type rowSet map[rowKey]*row

func (e *evaluator) evaluateMetric(m *metric) (checks []Check) {
	rows := rowSet{}
	for _, group := range e.groups {
		if measure := &group.Measures[m.source]; measure.Total > 0 && m.appliesTo(&group.Scope) {
			for _, key := range e.listRowKeys(m, group.Scope) {
				e.addToRow(rows, key, m, &group.Scope, measure)
			}
		}
	}
	keys := slices.SortedFunc(maps.Keys(rows), e.compareRowKeys)
	for _, key := range keys {
		r := rows[key]
		if key.Targets != "" && len(r.windows) == 1 && !e.isSuite {
			// The only window of its kind keeps its name, and takes the role of the pool.
			own := key
			own.Targets, own.Window = "", slices.Collect(maps.Keys(r.windows))[0]
			c := e.makeRowCheck(m, own, r)
			c.PerRun = c.PerRun || e.cohortSizes[own.Window] >= minCohortSize
			checks = append(checks, c)
			for own.role = roleCohort; own.role <= roleReported; own.role++ {
				delete(rows, own)
			}
			delete(rows, key)
		}
	}
	for _, key := range keys {
		if r := rows[key]; r != nil {
			checks = append(checks, e.makeRowCheck(m, key, r))
		}
	}
	checks = append(e.listEmptyRows(m, checks), checks...)
	slices.SortStableFunc(checks, func(a, b Check) int { return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Window, b.Window)) })
	return checks
}

func (e *evaluator) compareRowKeys(a, b rowKey) int {
	return cmp.Or(cmp.Compare(a.Class, b.Class), cmp.Compare(a.Window, b.Window), cmp.Compare(a.Targets, b.Targets),
		e.compareLinks(a.Link, b.Link), e.compareLinks(a.SpeakerLink, b.SpeakerLink), cmp.Compare(a.role, b.role))
}

// groupLinks returns the link classes that name the row of scope.
func (e *evaluator) groupLinks(m *metric, scope Scope) Scope {
	switch {
	case m.grouping != byListener && scope.Window != "":
		return Scope{}
	case m.grouping == byWorseLink:
		return Scope{Link: slices.MaxFunc([]string{scope.Link, scope.SpeakerLink}, e.compareLinks)}
	case m.grouping == byPair:
		return Scope{Link: scope.Link, SpeakerLink: scope.SpeakerLink}
	}
	return Scope{Link: scope.Link}
}

// listRowKeys returns the rows that include the samples of scope. Targets is set in one that pools windows.
func (e *evaluator) listRowKeys(m *metric, scope Scope) (keys []rowKey) {
	total := rowKey{Scope: e.groupLinks(m, scope)}
	// A safety row of the whole run already fails for any violation in a window.
	if !e.isEnforced(m, &scope) || scope.Window != "" && !m.isFaultMetric && (m.isSafetyMetric() || m.isReplacedIn(&scope)) {
		total.role = roleReported
	} else if scope.Window != "" && !m.isFaultMetric {
		total.role = roleSecondary
	}
	if m.poolsLinks && total.role != roleReported {
		keys = append(keys, rowKey{Scope{Link: scope.Link, Window: scope.Window}, roleReported})
		total.Link = ""
	}
	ownClass := rowKey{total.Scope, max(total.role, roleSecondary)}
	ownClass.Class, ownClass.Window = scope.Class, scope.Window
	if !e.EnforceByClass {
		ownClass.role = roleReported
	}
	if scope.Window == "" {
		return append(keys, total, ownClass)
	}
	if !e.isSuite {
		ownWindow := rowKey{total.Scope, max(total.role, roleCohort)}
		ownWindow.Window = scope.Window
		if e.cohortSizes[scope.Window] < minCohortSize {
			ownWindow.role = roleReported
		}
		keys = append(keys, ownWindow)
	}
	total.Targets = cmp.Or(scope.Targets, noTarget)
	if m.isFaultMetric {
		total.Targets = m.target
	}
	total.Window = describeFaultKind(total.Targets, scope.Cohort)
	return append(keys, total, ownClass)
}

func (e *evaluator) addToRow(rows rowSet, key rowKey, m *metric, scope *Scope, measure *Measure) {
	r := rows[key]
	if r == nil {
		r = &row{windows: map[string]bool{}}
		rows[key] = r
	}
	r.mergeMeasure(measure)
	r.limitSum += e.getLimit(m, scope) * float64(measure.Total)
	r.worstIndex = max(r.worstIndex, e.getLimitIndex(scope.Link), e.getLimitIndex(scope.SpeakerLink))
	r.windows[scope.Window] = true
}

func (e *evaluator) makeRowCheck(m *metric, key rowKey, r *row) Check {
	const limitScale = 1e6
	if m.sampling == perViewer && m.grouping != byListener && key.Window != "" {
		// A viewer has a tally for each link class of the speakers, and counts once.
		var viewerCount uint64
		for window := range r.windows {
			viewerCount += e.cohortSizes[window]
		}
		r.TallyCount = min(r.TallyCount, max(viewerCount, 1))
	}
	c := m.makeCheck(&r.Measure, math.Round(limitScale*r.limitSum/float64(r.Total))/limitScale)
	m.setScope(&c, &key.Scope)
	if goal := m.goal[r.worstIndex]; goal != 0 {
		c.Goal = &goal
	}
	c.Enforced = key.role == rolePrimary || key.role != roleReported && (c.Verdict != Insufficient || !c.Passed)
	c.PerRun = c.PerRun && (!m.poolsLossyRuns || r.worstIndex == 0) || key.role == roleCohort
	return c
}

func (m *metric) setScope(c *Check, scope *Scope) {
	c.Scope, c.Class, c.Link, c.SpeakerLink, c.Window = m.describeScope(scope), scope.Class, scope.Link, scope.SpeakerLink, scope.Window
}

// listEmptyRows returns the enforced rows of m that sampled lacks. They fail in a suite. One run may lack a link
// class by chance, so they fail in it only if a metric that applies to every link has no samples at all.
func (e *evaluator) listEmptyRows(m *metric, sampled []Check) (checks []Check) {
	if !e.needsSamples(m) {
		return nil
	}
	hasSamples := func(scope Scope) bool {
		return slices.ContainsFunc(sampled, func(c Check) bool {
			return c.Enforced && (scope == Scope{} || c.Window == "" && c.Link == scope.Link && c.SpeakerLink == scope.SpeakerLink)
		})
	}
	for _, scope := range slices.DeleteFunc(e.listExpectedScopes(m), hasSamples) {
		c := m.makeCheck(&Measure{}, e.getLimit(m, &scope))
		m.setScope(&c, &scope)
		c.Enforced, c.PerRun = true, false
		if e.isSuite || m.kinds == 0 && !hasSamples(Scope{}) {
			c.Verdict = Fail
		}
		checks = append(checks, c)
	}
	return checks
}

// listExpectedScopes returns the rows of m that the viewers' links allow. An empty scope stands for any row.
func (e *evaluator) listExpectedScopes(m *metric) []Scope {
	if m.classWide || m.isFaultMetric || m.poolsLinks || len(e.viewerLinks) == 0 {
		return []Scope{{}}
	}
	speakers := e.viewerLinks
	if m.grouping == byListener && !m.dependsOnSpeaker {
		speakers = map[viewerLink]bool{{}: true}
	}
	expected := map[rowKey]bool{}
	for listener := range e.viewerLinks {
		for speaker := range speakers {
			scope := Scope{Link: listener.class, SpeakerLink: speaker.class}
			if m.kinds.containsKind(max(listener.kind, speaker.kind)) && e.isEnforced(m, &scope) {
				expected[rowKey{Scope: e.groupLinks(m, scope)}] = true
			}
		}
	}
	if len(expected) == 0 && m.kinds == 0 {
		return []Scope{{}}
	}
	var scopes []Scope
	for _, key := range slices.SortedFunc(maps.Keys(expected), e.compareRowKeys) {
		scopes = append(scopes, key.Scope)
	}
	return scopes
}
