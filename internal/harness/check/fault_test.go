package check

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
)

// Times of the faults, in seconds. The student is on stage at nodeFaultTime.
const (
	nodeFaultTime  = 14.0
	quorumLossTime = 25.0
	quorumBackTime = 28.0
	lastSequence   = 10_000
)

var faultRules = []Rule{
	{Target: "T11"}, {Target: "T12"}, {Target: "T13"}, {Target: "T14"}, {Target: "T15"}, {Target: surgeTarget}, {Target: overloadTarget},
	{Target: grayTarget},
}

// newFaultLesson returns a lesson that meets T11 to T15. The viewer is in the given cohort, and is also
// displaced and cold after an earlier fault.
func newFaultLesson(cohort string) *lesson {
	l := newLesson()
	makeWindow := func(name, cohort string, start, end float64, targets ...string) Window {
		return Window{Name: name, Cohort: cohort, Targets: targets, Start: getInstant(start), End: getInstant(end)}
	}
	for _, c := range l.getClients() {
		window := makeWindow("kill", CohortBystanders, nodeFaultTime, nodeFaultTime+10, "T11", "T13", "T14", "T15")
		if c == l.viewer {
			window.Cohort = cohort
		}
		c.faults = []Window{window, makeWindow("pause", CohortNoQuorum, quorumLossTime, quorumBackTime, "T12")}
	}
	l.viewer.faults = append(
		l.viewer.faults,
		makeWindow("first", CohortAffected, 4, 8, "T13"),
		makeWindow("first", CohortCold, 4, 8, "T14"),
		makeWindow("surge", CohortBystanders, 9, 12, surgeTarget),
		makeWindow("overload", CohortAffected, 0, 4, overloadTarget),
		makeWindow("overload", cohortRecovered, 9, 12, overloadTarget),
	)
	l.viewer.grayFailures, l.teacher.grayFailures = []GrayFailure{LossyRelay, NarrowLink}, []GrayFailure{NodeStalls}
	for _, c := range []*client{l.viewer, l.teacher} {
		c.steps = append(c.steps, step{time: getInstant(nodeFaultTime + 1), source: 2},
			step{time: getInstant(nodeFaultTime + 10), source: 2})
	}
	for index := range l.teacher.steps {
		if s := &l.teacher.steps[index]; s.answer != nil && s.isBetween(quorumLossTime, quorumBackTime) {
			s.time = getInstant(quorumBackTime + 0.1)
		}
	}
	l.teacher.steps = append(
		l.teacher.steps,
		step{
			time:    getInstant(quorumLossTime + 1.5),
			request: &class.Request{Sequence: lastSequence, Kind: class.RequestInvite, User: "viewer"},
		},
		step{time: getInstant(quorumLossTime + 1.6), answer: &class.Answer{Sequence: lastSequence, Outcome: class.OutcomeRefused}},
	)
	return l
}

// addTap makes c raise a hand at the second at, and get an answer with outcome latency seconds later.
func (c *client) addTap(at, latency float64, outcome class.Outcome) {
	c.steps = append(c.steps, step{time: getInstant(at), request: &class.Request{Sequence: lastSequence, Kind: class.RequestRaiseHand}},
		step{time: getInstant(at + latency), answer: &class.Answer{Sequence: lastSequence, Outcome: outcome}})
}

func isPromotionAnswer(s *step) bool { return s.answer != nil && s.answer.Sequence == lastSequence }

func (l *lesson) listFailedFaultMetrics() (names []string) {
	for _, c := range Evaluate(l.computeSummary(), Policy{Enforce: faultRules}) {
		if !c.Passed && slices.ContainsFunc(faultRules, func(rule Rule) bool { return rule.Target == c.Target }) {
			names = append(names, c.Metric)
		}
	}
	return names
}

func TestCorrectFailoverPassesEveryCheck(t *testing.T) {
	for _, cohort := range []string{CohortAffected, CohortCold, CohortBystanders} {
		if failed := newFaultLesson(cohort).listFailedFaultMetrics(); len(failed) > 0 {
			t.Errorf("cohort %s: %v failed", cohort, failed)
		}
	}
}

func TestFaultViolationFailsItsChecks(t *testing.T) {
	loseEverything := func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return s.frame != nil && s.frame.Capture >= getInstant(nodeFaultTime) })
	}
	testCases := []struct {
		name, cohort       string
		edit               func(l *lesson)
		expected, unharmed []string
	}{
		{
			"writes stall",
			CohortBystanders,
			func(l *lesson) { l.teacher.delaySteps(3*time.Second, matchAnswer(nodeFaultTime)) },
			[]string{"writes_resumed_max"},
			nil,
		},
		{
			"writes never resume",
			CohortBystanders,
			func(l *lesson) { l.teacher.deleteSteps(matchAnswer(nodeFaultTime)) },
			[]string{"writes_resumed_max"},
			nil,
		},
		{"writes stall after the failure of a core", CohortBystanders, func(l *lesson) {
			l.teacher.delaySteps(3*time.Second, matchAnswer(nodeFaultTime))
		}, []string{"acknowledgements_resumed_max"}, nil},
		{"hand answered late after writes resume", CohortBystanders, func(l *lesson) {
			l.viewer.addTap(nodeFaultTime+3, 0.501, class.OutcomeAccepted)
		}, []string{"resumed_hand_answer_p99"}, nil},
		{"video stops for 3 s", CohortAffected, func(l *lesson) {
			l.viewer.deleteSteps(func(s *step) bool { return s.isVideo(0) && matchCapture(0, nodeFaultTime, nodeFaultTime+2.3)(s) })
		}, []string{"video_resumed_max"}, nil},
		{"hand unanswered without quorum", CohortBystanders, func(l *lesson) {
			l.viewer.addTap(quorumLossTime+1, 0.501, class.OutcomeRefused)
		}, []string{"quorumless_hand_answer_p99"}, nil},
		{
			"promotion refused late",
			CohortBystanders,
			func(l *lesson) { l.teacher.delaySteps(401*time.Millisecond, isPromotionAnswer) },
			[]string{"promotion_answer_max"},
			[]string{"promotions_not_refused"},
		},
		{
			"promotion never answered",
			CohortBystanders,
			func(l *lesson) { l.teacher.deleteSteps(isPromotionAnswer) },
			[]string{"promotion_answer_max", "promotions_not_refused"},
			nil,
		},
		{
			"promotion pending after 1 s",
			CohortBystanders,
			func(l *lesson) { l.teacher.findStep(isPromotionAnswer).answer.Outcome = class.OutcomePending },
			[]string{"promotions_not_refused"},
			[]string{"promotion_answer_max"},
		},
		{"stroke acknowledged without quorum", CohortBystanders, func(l *lesson) {
			l.teacher.delaySteps(
				-200*time.Millisecond,
				func(s *step) bool { return s.answer != nil && s.time == getInstant(quorumBackTime+0.1) },
			)
		}, []string{"acknowledged_without_quorum"}, nil},
		{
			"media stops without quorum",
			CohortBystanders,
			func(l *lesson) { l.viewer.deleteSteps(matchCapture(0, 26, 27)) },
			[]string{"quorumless_teacher_audio_on_time", "quorumless_viewers_on_time", "quorumless_teacher_video_frozen"},
			nil,
		},
		{
			"displaced viewer loses 100 ms",
			CohortAffected,
			func(l *lesson) { l.viewer.deleteSteps(matchAudio(0, 15, 15.1)) },
			[]string{"displaced_teacher_audio_on_time", "failure_teacher_audio_on_time"},
			[]string{"bystander_teacher_audio_on_time"},
		},
		{
			"displaced viewer loses everything",
			CohortAffected,
			loseEverything,
			[]string{
				"displaced_viewers_on_time",
				"displaced_speaker_audio_on_time",
				"video_back_p99",
				"failure_viewers_on_time",
				"failure_speaker_audio_on_time",
			},
			nil,
		},
		{
			"bystander's video freezes",
			CohortBystanders,
			func(l *lesson) { l.viewer.deleteSteps(matchVideo(0, 15.1, 16.5)) },
			[]string{"bystander_teacher_video_frozen", "unaffected_teacher_video_frozen"},
			nil,
		},
		{
			"displaced viewer's video may freeze",
			CohortAffected,
			func(l *lesson) { l.viewer.deleteSteps(matchVideo(0, 15.1, 15.7)) },
			nil,
			[]string{"bystander_teacher_video_frozen"},
		},
		{
			"bystander loses audio",
			CohortBystanders,
			func(l *lesson) { l.viewer.deleteSteps(matchAudio(0, 15, 15.1)) },
			[]string{"bystander_teacher_audio_on_time", "unaffected_teacher_audio_on_time"},
			[]string{"displaced_teacher_audio_on_time"},
		},
		{
			"stage slows for a bystander",
			CohortBystanders,
			func(l *lesson) { l.teacher.delaySteps(151*time.Millisecond, matchAudio(1, 15, endTime)) },
			[]string{"bystander_stage_audio_on_time"},
			nil,
		},
		{"cold viewer never hears again", CohortCold, loseEverything, []string{"viewers_refused_audio", "hearing_again_p99"}, nil},
		{
			"cold viewer hears late",
			CohortCold,
			func(l *lesson) { l.viewer.deleteSteps(matchCapture(0, nodeFaultTime, nodeFaultTime+1.3)) },
			[]string{"hearing_again_p99"},
			[]string{"viewers_refused_audio"},
		},
		{
			"speaker unheard for 1 s",
			CohortBystanders,
			func(l *lesson) { l.teacher.deleteSteps(matchCapture(1, nodeFaultTime, nodeFaultTime+0.9)) },
			[]string{"speaker_heard_again_max"},
			nil,
		},
		{
			"speaker unheard in the audience for 1 s",
			CohortBystanders,
			func(l *lesson) { l.viewer.deleteSteps(matchCapture(1, nodeFaultTime, nodeFaultTime+0.3)) },
			[]string{"speaker_heard_again_max"},
			nil,
		},
		{
			"speaker never heard again",
			CohortBystanders,
			func(l *lesson) { l.teacher.deleteSteps(matchCapture(1, nodeFaultTime, endTime)) },
			[]string{"speaker_heard_again_max"},
			nil,
		},
		{"speaker loses the slot", CohortBystanders, func(l *lesson) {
			release := l.teacher.findStep(func(s *step) bool { return s.event != nil && s.event.Kind == class.EventRelease })
			release.event.Reason = class.ReleaseDisconnected
		}, []string{"speakers_dropped"}, nil},
		{"viewer stays on a lossy relay", CohortBystanders, func(l *lesson) {
			l.viewer.findStep(func(s *step) bool { return s.source != 0 }).source = 1
		}, []string{"viewers_off_lossy_relay"}, nil},
		{"teacher fails over twice", CohortBystanders, func(l *lesson) {
			l.teacher.steps = append(l.teacher.steps, step{time: getInstant(nodeFaultTime + 2), source: 1})
		}, []string{"repeated_teacher_failovers"}, nil},
		{"video stops for over 2 s", CohortBystanders, func(l *lesson) {
			l.viewer.deleteSteps(func(s *step) bool { return s.isVideo(0) && matchCapture(0, nodeFaultTime, nodeFaultTime+2.1)(s) })
		}, []string{"narrow_link_freeze_max"}, nil},
		{"four handshakes", CohortBystanders, func(l *lesson) {
			l.viewer.steps = append(l.viewer.steps, slices.Repeat([]step{{time: getInstant(11), isHandshake: true}}, 4)...)
		}, []string{"handshakes_per_viewer", "dials_per_viewer"}, nil},
		{"joiner without audio or notice", CohortBystanders, func(l *lesson) {
			l.viewer.deleteSteps(func(s *step) bool { return s.frame != nil && s.isBetween(0, 13) })
		}, []string{"served_or_told_p99", "admitted_teacher_audio_on_time"}, []string{"viewers_told_to_wait"}},
		{"joiner who waits beyond the recovery", CohortBystanders, func(l *lesson) {
			l.viewer.deleteSteps(func(s *step) bool { return s.frame != nil && s.isBetween(0, 13) })
			l.viewer.steps = append(l.viewer.steps, step{time: getInstant(3), isToldToWait: true})
		}, []string{"viewers_told_to_wait", "recovered_teacher_audio_on_time"}, []string{"served_or_told_p99"}},
	}
	var covered []string
	for _, testCase := range testCases {
		covered = append(covered, testCase.expected...)
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			l := newFaultLesson(testCase.cohort)
			testCase.edit(l)
			failed := l.listFailedFaultMetrics()
			for _, name := range slices.Concat(testCase.expected, testCase.unharmed) {
				if isExpected := slices.Contains(testCase.expected, name); slices.Contains(failed, name) != isExpected {
					t.Errorf("failure of %s expected: %v; the failed metrics are %v", name, isExpected, failed)
				}
			}
		})
	}
	for _, m := range metrics {
		if m.isFaultMetric && !slices.Contains(covered, m.name) {
			t.Errorf("no test case makes %s fail", m.name)
		}
	}
}

// liftedCap is too narrow for any video before the instant lift.
type liftedCap struct {
	outageTrace
	lift timeline.Instant
}

func (c liftedCap) GetCapacity(at timeline.Instant) (bitsPerSecond, lossRate float64) {
	if at < c.lift {
		return 200_000, 0
	}
	return 0, 0
}

func TestVideoMustResumeOnlyOnALinkThatCarriesItAfterTheDeadline(t *testing.T) {
	// A link carries a layer 10 s after its cap has lifted.
	for lift, isFailureExpected := range map[float64]bool{nodeFaultTime - 11: true, nodeFaultTime - 6: true, nodeFaultTime - 4: false} {
		l := newFaultLesson(CohortAffected)
		l.viewer.config.Link = Link{Class: "clean", Downlink: liftedCap{lift: getInstant(lift)}}
		l.viewer.deleteSteps(func(s *step) bool { return s.isVideo(0) && matchCapture(0, nodeFaultTime, nodeFaultTime+4)(s) })
		checks := Evaluate(l.computeSummary(), Policy{Enforce: faultRules})
		hasFailed := slices.ContainsFunc(checks, func(c Check) bool {
			return c.Metric == "video_resumed_max" && !c.Passed && c.SampleCount > 0
		})
		if hasFailed != isFailureExpected {
			t.Errorf("cap lifted at %v s: video_resumed_max failed = %v, expected %v", lift, hasFailed, isFailureExpected)
		}
	}
}

func TestVideoMustResumeEvenIfItWasFrozenBeforeTheFault(t *testing.T) {
	for _, freezeStart := range []float64{nodeFaultTime - 0.5, nodeFaultTime - 1.5} {
		l := newFaultLesson(CohortAffected)
		l.viewer.deleteSteps(func(s *step) bool { return s.isVideo(0) && matchCapture(0, freezeStart, nodeFaultTime+4)(s) })
		checks := Evaluate(l.computeSummary(), Policy{Enforce: faultRules})
		c := checks[slices.IndexFunc(checks, func(c Check) bool { return c.Metric == "video_resumed_max" && c.SampleCount > 0 })]
		if !c.HasFailed() || c.ExcusedShare > 0 {
			t.Errorf("freeze from %v s: verdict %s, excused share %v, expected a failure", freezeStart, c.Verdict, c.ExcusedShare)
		}
	}
}

func TestWindowEnforcesEveryTargetThatItsFaultDoesNotReplace(t *testing.T) {
	policy := Policy{Enforce: []Rule{{Target: "T2"}, {Target: "T5"}}}
	for _, test := range []struct {
		target, cohort, metric string
		isEnforced             bool
	}{
		{"T15", CohortBystanders, "stage_audio_on_time", true},
		{"T15", CohortBystanders, "teacher_video_frozen", false},
		{"T13", CohortAffected, "teacher_video_frozen", false},
		{"T11", CohortBystanders, "teacher_video_frozen", true},
	} {
		l := newLesson()
		for _, c := range l.getClients() {
			c.faults = []Window{{
				Name: "kill", Cohort: test.cohort, Targets: []string{test.target},
				Start: getInstant(nodeFaultTime), End: getInstant(nodeFaultTime + 10),
			}}
		}
		l.viewer.deleteSteps(matchVideo(0, 15.1, 16.5))
		l.teacher.delaySteps(151*time.Millisecond, matchAudio(1, 15, endTime))
		isEnforced := slices.ContainsFunc(Evaluate(l.computeSummary(), policy), func(c Check) bool {
			return c.Metric == test.metric && c.Window != "" && c.Enforced && !c.Passed
		})
		if isEnforced != test.isEnforced {
			t.Errorf("%+v: an enforced row of the window missed its limit = %v", test, isEnforced)
		}
	}
}

func TestVideoIsEnforcedFromThreeSecondsAfterAFault(t *testing.T) {
	for freezeStart, expected := range map[float64]bool{nodeFaultTime + 1: false, nodeFaultTime + 5: true} {
		l := newLesson()
		l.viewer.faults = []Window{{
			Name: "kill", Cohort: CohortAffected, Targets: []string{"T15"},
			Start: getInstant(nodeFaultTime), End: getInstant(nodeFaultTime + 10),
		}}
		l.viewer.deleteSteps(matchVideo(0, freezeStart, freezeStart+1.5))
		isMissed := slices.ContainsFunc(Evaluate(l.computeSummary(), Policy{Enforce: []Rule{{Target: "T2"}}}), func(c Check) bool {
			return c.Metric == "teacher_video_frozen" && c.Window != "" && c.Enforced && !c.Passed
		})
		if isMissed != expected {
			t.Errorf("freeze from %v s: an enforced row of a window missed its limit = %t, expected %t", freezeStart, isMissed, expected)
		}
	}
}
