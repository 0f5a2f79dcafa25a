package check

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	grayTarget = "T29"
	// departureDeadline is the time in which viewers must leave a relay that loses packets.
	departureDeadline = 10 * time.Second
	// failoverPeriod is the time in which stalls may cause one failover of a teacher.
	failoverPeriod = 30 * time.Second
)

// GrayFailure is a kind of fault whose nodes stay alive, but work badly. Its value names the cohort of its window.
type GrayFailure string

// Kinds of gray failures.
const (
	LossyRelay GrayFailure = "viewers of a lossy relay"
	NarrowLink GrayFailure = "narrow links between nodes"
	NodeStalls GrayFailure = "teachers while nodes stall"
)

// sourceState follows the node that serves a client during a gray failure.
type sourceState struct {
	firstNode, node link.NodeID
	changeCount     uint64
	isEvaluated     bool
}

// AddGrayFailure evaluates T29 for a fault that lasts from start to end, and that has found the client at node.
// It returns the time until which the caller must call RecordSource, or 0.
func (r *Recorder) AddGrayFailure(kind GrayFailure, name string, start, end timeline.Instant, node link.NodeID) timeline.Instant {
	switch kind {
	case LossyRelay:
		end = start.Add(departureDeadline)
	case NodeStalls:
		end = min(end, start.Add(failoverPeriod))
	case NarrowLink:
		// A lossy link freezes video by itself, which T2 limits.
		if r.config.Link.Class != "clean" {
			return 0
		}
	}
	r.appendWindow(Window{Name: name, Cohort: string(kind), Targets: []string{grayTarget}, Start: start, End: end})
	w := &r.windows[len(r.windows)-1]
	w.source = sourceState{firstNode: node, node: node}
	if kind == NarrowLink {
		w.group.Measures[metricGrayFreeze].addDuration(verdictPassed, r.makeSample(start, 0))
		return 0
	}
	return end
}

// RecordSource notes that node serves the client at now.
func (r *Recorder) RecordSource(now timeline.Instant, node link.NodeID) {
	for index := range r.windows {
		w := &r.windows[index]
		s, kind := &w.source, GrayFailure(w.group.Scope.Cohort)
		if s.isEvaluated || kind != LossyRelay && kind != NodeStalls {
			continue
		}
		if now < w.end {
			if node != 0 && node != s.node {
				s.node, s.changeCount = node, s.changeCount+1
			}
			continue
		}
		s.isEvaluated = true
		if kind == LossyRelay {
			w.group.Measures[metricGrayDepartures].addVerdict(failIf(s.node == s.firstNode), r.makeSample(now, departureDeadline))
		} else {
			w.group.Measures[metricGrayFailovers].mergeMeasure(&Measure{Total: 1, Failed: max(s.changeCount, 1) - 1})
		}
	}
}

// addGrayFreeze records a freeze of the teacher's video that has overlapped w.
func (r *Recorder) addGrayFreeze(w *window, start timeline.Instant, duration time.Duration) {
	if w.group.Scope.Cohort == string(NarrowLink) {
		w.group.Measures[metricGrayFreeze].addDuration(verdictPassed, r.makeSample(start, duration))
	}
}
