// Package check evaluates a lesson by what its clients put out and are told.
//
// Each client has a Recorder, and the recorders of a class share a ClassRecord of what was published,
// requested and acknowledged. Recorders reduce their observations into a Summary, summaries merge, and
// Evaluate compares the result with the limits. docs/targets.md defines the targets.
//
// Every timeline.Instant is true time, on the harness's clock, except in the methods of
// participant.Output. The package does no I/O.
package check

import (
	"cmp"
	"math"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// MaxMilliseconds is the range of a Histogram. A quantile beyond it is reported as MaxMilliseconds + 1.
const MaxMilliseconds = 30_000

// neverDuration is the duration until something that did not happen.
const neverDuration = (MaxMilliseconds + 1) * time.Millisecond

// Histogram counts durations, rounded up to milliseconds. The limits are whole milliseconds, so
// comparing a quantile with one is exact, and so is merging.
type Histogram struct {
	// Counts is indexed by milliseconds.
	Counts        []uint64 `json:"counts,omitempty"`
	OverflowCount uint64   `json:"overflow,omitempty"`
}

func roundUpMilliseconds(d time.Duration) int {
	return int((max(d, 0) + time.Millisecond - 1) / time.Millisecond)
}

func (h *Histogram) addDuration(d time.Duration) {
	index := roundUpMilliseconds(d)
	if index > MaxMilliseconds {
		h.OverflowCount++
		return
	}
	h.Counts = growSlice(h.Counts, index+1)
	h.Counts[index]++
}

func (h *Histogram) mergeHistogram(other *Histogram) {
	h.Counts = growSlice(h.Counts, len(other.Counts))
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.OverflowCount += other.OverflowCount
}

// countAbove returns the number of samples that exceed limitMs.
func (h *Histogram) countAbove(limitMs float64) uint64 {
	total := h.OverflowCount
	for _, count := range h.Counts[min(int(max(limitMs, 0))+1, len(h.Counts)):] {
		total += count
	}
	return total
}

// getQuantile returns the smallest number of milliseconds that at least the share quantile of the
// samples do not exceed.
func (h *Histogram) getQuantile(quantile float64) float64 {
	total := h.OverflowCount
	for _, count := range h.Counts {
		total += count
	}
	rank, seen := uint64(math.Ceil(quantile*float64(total))), uint64(0)
	for index, count := range h.Counts {
		if seen += count; seen >= rank {
			return float64(index)
		}
	}
	return MaxMilliseconds + 1
}

// Measure holds the samples of one metric in one scope.
type Measure struct {
	// Total includes Failed, Excused and Recovering, which are disjoint: only a sample that would fail is excused.
	Total      uint64 `json:"total,omitempty"`
	Failed     uint64 `json:"failed,omitempty"`
	Excused    uint64 `json:"excused,omitempty"`
	Recovering uint64 `json:"recovering,omitempty"`
	// TallyCount counts the viewers, or the pairs of links, in a measure of frames. TallyShares counts those with
	// failures by their failed share, in units of 1 / shareScale, rounded up.
	TallyCount  uint64         `json:"tally_count,omitempty"`
	TallyShares map[int]uint64 `json:"tally_shares,omitempty"`
	// MissCounts counts the frames that missed, by their capture time in units of missResolution. AttributeMisses
	// reduces it to StallMissCount.
	MissCounts     map[int64]uint64 `json:"miss_counts,omitempty"`
	StallMissCount uint64           `json:"stall_miss_count,omitempty"`
	// A metric of durations holds its evaluated samples in Durations, and does not use Failed.
	Durations        Histogram `json:"durations,omitzero"`
	ExcusedDurations Histogram `json:"excused_durations,omitzero"`
	Worst            Sample    `json:"worst,omitzero"`
}

// Sample identifies the worst evaluated sample of a measure: the longest duration, else the first failure.
type Sample struct {
	// Seed is set in a suite.
	Seed uint64       `json:"seed,omitempty"`
	User class.UserID `json:"user,omitempty"`
	// Time is a frame's capture or play time, or the start of a request, handoff or freeze.
	Time     timeline.Instant `json:"time_us,omitempty"`
	Duration time.Duration    `json:"duration_ns,omitempty"`
	// Event is set instead of Time by the checks of a class as a whole.
	Event class.EventIndex `json:"event,omitempty"`
}

// keepWorst uses a total order, so that the result does not depend on the order of merging.
func (m *Measure) keepWorst(s Sample) {
	w := &m.Worst
	if s.Duration < w.Duration || s == (Sample{}) {
		return
	}
	if s.Duration > w.Duration || *w == (Sample{}) || s.Time <= w.Time &&
		cmp.Or(cmp.Compare(s.Time, w.Time), cmp.Compare(s.Event, w.Event), cmp.Compare(s.User, w.User), cmp.Compare(s.Seed, w.Seed)) < 0 {
		*w = s
	}
}

// verdict is the evaluation of one sample.
type verdict uint8

const (
	verdictPassed verdict = iota
	verdictFailed
	verdictExcused
	// verdictRecovering passes and stays in the count, but fails in the value without excuses.
	verdictRecovering
)

func failIf(failed bool) verdict {
	if failed {
		return verdictFailed
	}
	return verdictPassed
}

// excuseIf returns the verdict of a sample that missed its deadline.
func excuseIf(excused bool) verdict {
	if excused {
		return verdictExcused
	}
	return verdictFailed
}

func (m *Measure) addVerdict(v verdict, sample Sample) {
	m.Total++
	switch v {
	case verdictFailed:
		m.Failed++
		m.keepWorst(sample)
	case verdictExcused:
		m.Excused++
	case verdictRecovering:
		m.Recovering++
	case verdictPassed:
	}
}

func (m *Measure) addDuration(v verdict, sample Sample) {
	m.Total++
	if v == verdictExcused {
		m.Excused++
		m.ExcusedDurations.addDuration(sample.Duration)
	} else {
		m.Durations.addDuration(sample.Duration)
		m.keepWorst(sample)
	}
}

func (m *Measure) mergeMeasure(other *Measure) {
	m.Total += other.Total
	m.Failed += other.Failed
	m.Excused += other.Excused
	m.Recovering += other.Recovering
	m.TallyCount += other.TallyCount
	for share, count := range other.TallyShares {
		m.addTallyShare(share, count)
	}
	m.StallMissCount += other.StallMissCount
	for timeIndex, count := range other.MissCounts {
		m.addMisses(timeIndex, count)
	}
	m.keepWorst(other.Worst)
	m.Durations.mergeHistogram(&other.Durations)
	m.ExcusedDurations.mergeHistogram(&other.ExcusedDurations)
}

// Scope selects samples. An empty Class in a Check stands for all classes; any other empty field means
// that the distinction does not apply.
type Scope struct {
	Class string `json:"class,omitempty"`
	// Link is the link class of the client that observed the sample.
	Link string `json:"link,omitempty"`
	// SpeakerLink is the link class of the student who published it.
	SpeakerLink string `json:"speaker_link,omitempty"`
	// Window names a Window and its Cohort, and Targets joins its targets with spaces.
	Window  string `json:"window,omitempty"`
	Cohort  string `json:"cohort,omitempty"`
	Targets string `json:"targets,omitempty"`
}

// Group holds the measures of one scope. Their order is that of one build of this package.
type Group struct {
	Scope    Scope                `json:"scope"`
	Measures [metricCount]Measure `json:"measures"`
	// Seconds is indexed by the second of capture.
	Seconds []secondCounts `json:"seconds,omitempty"`
	// ViewerCounts counts the sessions of students by the kind of their link.
	ViewerCounts [kindCount]uint64 `json:"viewer_counts,omitzero"`
	// ViewerShares is set only in a scope without a window and a speaker.
	ViewerShares viewerShares `json:"viewer_shares,omitzero"`
}

// Summary is the reduced record of any number of clients. Its size does not depend on that number.
// The zero value is empty, and encoding/json serializes it. One goroutine at a time may use a Summary
// and the recorders that write to it.
type Summary struct {
	Groups []*Group `json:"groups"`

	groupsByScope map[Scope]*Group
	eventCaches   map[*ClassRecord]*eventCache
	// driftPoints is scratch memory of evaluateDrift.
	driftPoints []driftPoint
}

func (s *Summary) getGroup(scope Scope) *Group {
	if s.groupsByScope == nil {
		s.groupsByScope = map[Scope]*Group{}
		for _, group := range s.Groups {
			s.groupsByScope[group.Scope] = group
		}
	}
	group := s.groupsByScope[scope]
	if group == nil {
		group = &Group{Scope: scope}
		s.Groups, s.groupsByScope[scope] = append(s.Groups, group), group
	}
	return group
}

// Merge adds the samples of other.
func (s *Summary) Merge(other *Summary) {
	for _, group := range other.Groups {
		s.getGroup(group.Scope).mergeGroup(group)
	}
}

// AddRun is Merge for the runs of a suite, whose faults differ. It pools the windows that have the same targets
// and cohort.
func (s *Summary) AddRun(other *Summary, seed uint64) {
	for _, group := range other.Groups {
		run := *group
		if run.Scope.Window != "" {
			run.Scope.Window = describeFaultKind(cmp.Or(run.Scope.Targets, noTarget), run.Scope.Cohort)
		}
		for id := range run.Measures {
			run.Measures[id].MissCounts = nil
			if worst := &run.Measures[id].Worst; *worst != (Sample{}) {
				worst.Seed = seed
			}
		}
		s.getGroup(run.Scope).mergeGroup(&run)
	}
}

func (g *Group) mergeGroup(other *Group) {
	for id := range g.Measures {
		g.Measures[id].mergeMeasure(&other.Measures[id])
	}
	for kind, count := range other.ViewerCounts {
		g.ViewerCounts[kind] += count
	}
	g.ViewerShares.addShares(&other.ViewerShares)
	g.mergeSeries(other)
}
