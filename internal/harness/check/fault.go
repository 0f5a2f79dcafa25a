package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// writeDeadline is the Must of T11, and refusalDelay the time after which T12 allows only refusals.
	writeDeadline = 3 * time.Second
	refusalDelay  = time.Second
)

// Cohorts of a fault.
const (
	// CohortAffected got the teacher's audio from a node that was hit, and CohortCold had no other left.
	CohortAffected   = "affected"
	CohortCold       = "cold"
	CohortBystanders = "bystanders"
	// CohortNoQuorum is the whole class, for as long as its shard has no quorum.
	CohortNoQuorum = "no quorum"
)

// Window is an interval whose samples are reported a second time. It starts with a fault.
type Window struct {
	Name, Cohort string
	// Targets lists those of T11 to T15 that the interval tests.
	Targets    []string
	Start, End timeline.Instant
}

// faultState follows one client from the start of a window.
type faultState struct {
	// firstWrite is the time of the first write submitted in the window, and firstAcknowledgement that
	// of the first acceptance of any such write. Both are 0 before.
	firstWrite, firstAcknowledgement timeline.Instant
	// resumptions holds the publications that were live when the window started.
	resumptions map[*publication]*resumption
}

// resumption is the wait for the first frame captured after a fault.
type resumption struct {
	isDone, isExcused bool
	// lastCapture is the newest frame that was expected and not played.
	lastCapture timeline.Instant
}

func (s *Scope) hasTarget(target string) bool { return strings.Contains(s.Targets, target) }

func (w *window) hasTarget(target string) bool { return w.group.Scope.hasTarget(target) }

func isWrite(kind class.RequestKind) bool {
	return kind != class.RequestListHands && kind != class.RequestReadQuiz
}

func (r *Recorder) observeFaultRequest(now timeline.Instant, kind class.RequestKind) {
	for index := range r.windows[1:] {
		if w := &r.windows[1+index]; isWrite(kind) && w.containsTime(now) {
			w.firstWrite = cmp.Or(w.firstWrite, now)
			w.group.Measures[metricAcknowledgedWithoutQuorum].Total++
		}
	}
}

// observeFaultAnswer judges any answer to request, also a pending one, in the windows that contain request.
func (r *Recorder) observeFaultAnswer(now timeline.Instant, request *pendingRequest, answer *class.Answer) {
	isFirst, isAccepted := !request.hasAnswer, answer.Outcome == class.OutcomeAccepted
	request.hasAnswer = true
	for index := range r.windows[1:] {
		w := &r.windows[1+index]
		if !isWrite(request.kind) || !w.containsTime(request.time) {
			continue
		}
		if isAccepted && w.firstAcknowledgement == 0 {
			w.firstAcknowledgement = now
		}
		if isAccepted && now < w.end && w.hasTarget("T12") {
			w.group.Measures[metricAcknowledgedWithoutQuorum].mergeMeasure(&Measure{Failed: 1, Worst: r.makeSample(request.time, 0)})
		}
		if isFirst {
			r.judgePromotion(w, request, now.Sub(request.time), answer.Outcome == class.OutcomeRefused)
		}
	}
}

// judgePromotion judges the first answer to an invitation, unless the quorum returns before it is due.
func (r *Recorder) judgePromotion(w *window, request *pendingRequest, d time.Duration, isRefused bool) {
	if request.kind != class.RequestInvite || !w.hasTarget("T12") || request.time.Add(answerDeadline) > min(w.end, r.end) {
		return
	}
	v := verdictPassed
	if d > answerDeadline {
		v = excuseIf(r.config.Link.lacksChancesEitherWay(request.time, answerDeadline))
	}
	w.group.Measures[metricPromotionAnswer].addDuration(v, r.makeSample(request.time, d))
	if request.time >= w.start.Add(refusalDelay) {
		w.group.Measures[metricPromotionsNotRefused].addVerdict(failIf(!isRefused), r.makeSample(request.time, 0))
	}
}

// judgeUnansweredPromotion is called at Leave.
func (r *Recorder) judgeUnansweredPromotion(request *pendingRequest) {
	for index := range r.windows[1:] {
		if w := &r.windows[1+index]; !request.hasAnswer && w.containsTime(request.time) {
			r.judgePromotion(w, request, neverDuration, false)
		}
	}
}

// observeFaultRelease counts, at the teacher, the speakers who lose their slot without anyone's request.
func (r *Recorder) observeFaultRelease(now timeline.Instant, event *class.Event) {
	if !r.config.Teacher || event.Kind != class.EventRelease || event.Slot >= class.SlotCount || r.events.stage[event.Slot].Grant == 0 {
		return
	}
	isDropped := event.Reason != class.ReleaseDemoted && event.Reason != class.ReleaseLeft
	for index := range r.windows[1:] {
		if w := &r.windows[1+index]; w.containsTime(now) {
			w.group.Measures[metricSpeakersDropped].addVerdict(failIf(isDropped), Sample{User: event.User, Time: now})
		}
	}
}

// getResumptionMetric returns the metric that measures when p resumes at this client after w's fault.
func (r *Recorder) getResumptionMetric(w *window, p *publication) (id metricID, isMeasured bool) {
	cohort := w.group.Scope.Cohort
	switch {
	case p.Teacher && p.Video:
		return metricVideoBack, cohort == CohortAffected && w.hasTarget("T13")
	case p.Teacher:
		return metricHearingAgain, cohort == CohortCold && w.hasTarget("T14")
	}
	return metricHeardAgain, r.config.Teacher && !p.Video && w.hasTarget("T15")
}

// observeResumption is called for each expected frame, in order of capture.
func (r *Recorder) observeResumption(p *publication, frame publishedFrame, m mark) {
	for index := range r.windows[1:] {
		w := &r.windows[1+index]
		if !w.containsTime(frame.Capture) || p.Frames[0].Capture >= w.start {
			continue
		}
		if _, isMeasured := r.getResumptionMetric(w, p); !isMeasured {
			continue
		}
		state := w.resumptions[p]
		if state == nil {
			state = &resumption{isExcused: r.config.Link.lacksPathChances(frame, p.Video, heardDeadline)}
			if w.resumptions == nil {
				w.resumptions = map[*publication]*resumption{}
			}
			w.resumptions[p] = state
		}
		if state.lastCapture = frame.Capture; !state.isDone && m&markPlayed != 0 {
			d := frame.Capture.Sub(w.start)
			if !p.Video { // The screen is frozen only for the frames that are missing.
				d += m.getDelay()
			}
			r.judgeResumption(w, p, d)
		}
	}
}

func (r *Recorder) judgeResumption(w *window, p *publication, d time.Duration) {
	state, v := w.resumptions[p], verdictPassed
	if state.isDone = true; d > heardDeadline {
		v = excuseIf(state.isExcused)
	}
	id, _ := r.getResumptionMetric(w, p)
	sample := r.makeSample(w.start, d)
	if id == metricHeardAgain {
		sample.User = p.User
	}
	r.config.Summary.getSpeakerGroup(w.group, p.SpeakerLink).Measures[id].addDuration(v, sample)
	if id == metricHearingAgain {
		w.group.Measures[metricRefusedAudio].addVerdict(failIf(d >= neverDuration), sample)
	}
}

// finishFault judges what never happened in w.
func (r *Recorder) finishFault(w *window) {
	// The order does not matter: measures merge commutatively.
	for p, state := range w.resumptions {
		if !state.isDone && state.lastCapture.Sub(w.start) > heardDeadline {
			r.judgeResumption(w, p, neverDuration)
		}
	}
	if !r.config.Teacher || !w.hasTarget("T11") || w.firstWrite == 0 {
		return
	}
	if w.firstAcknowledgement != 0 {
		w.group.Measures[metricWritesResumed].addDuration(verdictPassed, r.makeSample(w.start, w.firstAcknowledgement.Sub(w.start)))
	} else if r.end.Sub(w.start) > writeDeadline {
		w.group.Measures[metricWritesResumed].addDuration(verdictFailed, r.makeSample(w.start, neverDuration))
	}
}

// view repeats the samples of source, in the windows of one target and cohort, as a metric of that target.
type view struct {
	target, prefix string
	// cohort is empty for any cohort.
	cohort  string
	sources []metricID
}

var (
	audioMetrics     = []metricID{metricTeacherAudio, metricViewers, metricSpeakerAudio}
	bystanderMetrics = append(slices.Clone(audioMetrics), metricTeacherFreeze, metricTeacherFrames, metricStudentFreeze, metricStudentFrames, metricStageAudio)

	views = []view{
		{"T12", "quorumless_", CohortNoQuorum, append(slices.Clone(audioMetrics), metricTeacherFreeze, metricStageAudio, metricSpeakersDropped)},
		{"T13", "displaced_", CohortAffected, audioMetrics},
		{"T13", "bystander_", CohortBystanders, bystanderMetrics},
		{"T14", "unaffected_", CohortBystanders, bystanderMetrics},
		{"T15", "failure_", "", audioMetrics},
	}
)

// listMetrics returns the recorded metrics, each followed by none or more views, ordered by target.
func listMetrics() []metric {
	var all []metric
	for id, m := range metrics {
		m.source = metricID(id)
		all = append(all, m)
	}
	for _, v := range views {
		for _, id := range v.sources {
			m := metrics[id]
			m.target, m.name, m.source, m.cohort, m.isFaultMetric = v.target, v.prefix+m.name, id, v.cohort, true
			// Each cohort has the teacher's audio, but not every one has a speaker or a stage.
			if m.mayLackSamples = id != metricTeacherAudio; !m.mayLackSamples && v.cohort != CohortBystanders {
				m.goal[0] = 100
			}
			all = append(all, m)
		}
	}
	slices.SortStableFunc(all, func(a, b metric) int {
		if len(a.target) != len(b.target) {
			return len(a.target) - len(b.target)
		}
		return strings.Compare(a.target, b.target)
	})
	return all
}

// allMetrics is everything that a report can contain.
var allMetrics = listMetrics()

func (m *metric) appliesTo(scope *Scope) bool {
	return !m.isFaultMetric || scope.hasTarget(m.target) && (m.cohort == "" || m.cohort == scope.Cohort)
}
