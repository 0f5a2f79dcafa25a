package check

import "zuhra.academy/classroom/internal/timeline"

// surgeTarget is the target of the windows that AddSurge adds. Unlike a fault, a surge replaces no other target.
const surgeTarget = "T20"

// Surge is the interval from one trigger of T20, such as a flash crowd, until its effects have ended.
type Surge struct {
	Name       string
	Start, End timeline.Instant
	// IsAffected is false for a client of a class that the trigger does not concern.
	IsAffected bool
	// IsOverload adds T21: the relays have too many viewers until End.
	IsOverload bool
	// ServedFrom, unless it is 0, is when every viewer of an overload is owed audio, whether or not it has been told to wait.
	ServedFrom timeline.Instant
}

// surgeState counts one client's connection attempts in a window.
type surgeState struct{ dialCount, handshakeCount uint64 }

// AddSurge reports the client's handshakes and audio during surge apart. Call it before the client joins.
func (r *Recorder) AddSurge(surge Surge) {
	w := Window{Name: surge.Name, Cohort: CohortBystanders, Targets: []string{surgeTarget}, Start: surge.Start, End: surge.End}
	if surge.IsAffected {
		w.Cohort = CohortAffected
	}
	if surge.IsOverload {
		r.wait.servedFrom = surge.ServedFrom
	}
	if start := r.config.Start; surge.IsOverload && start >= surge.Start && start < surge.End {
		r.audioStart, r.videoStart = r.limitWait(start.Add(servedOrToldDeadline)), start.Add(servedOrToldDeadline)
	}
	if surge.IsOverload {
		w.Targets = append(w.Targets, overloadTarget)
		r.appendWindow(Window{
			Name: surge.Name, Cohort: cohortRecovered, Targets: w.Targets, Start: surge.End.Add(recoveryDeadline), End: timeline.Never,
		})
	}
	r.appendWindow(w)
}

// RecordDial notes that the client has dialed a node, which may be dead.
func (r *Recorder) RecordDial(now timeline.Instant) {
	for index := range r.windows {
		if w := &r.windows[index]; w.containsTime(now) {
			w.dialCount++
		}
	}
}

// RecordHandshake notes that a node has answered one of the client's dials, whether or not the connection then opened.
func (r *Recorder) RecordHandshake(now timeline.Instant) {
	for index := range r.windows {
		if w := &r.windows[index]; w.containsTime(now) {
			w.handshakeCount++
		}
	}
}

// finishSurge adds a viewer who was present during w to the means of its cohort.
func (r *Recorder) finishSurge(w *window) {
	if w.hasTarget(surgeTarget) && r.config.Start < w.end && r.end > w.start {
		w.group.Measures[metricHandshakes].mergeMeasure(&Measure{Total: 1, Failed: w.handshakeCount})
		w.group.Measures[metricDials].mergeMeasure(&Measure{Total: 1, Failed: w.dialCount})
	}
}
