package check

import (
	"math"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func makeTaps(count, lateCount int) (m Measure) {
	for index := range count {
		d := answerDeadline
		if index < lateCount {
			d += time.Millisecond
		}
		m.addDuration(verdictPassed, Sample{Duration: d})
	}
	return m
}

// makeFrames returns frameCount frames in tallyCount tallies, of which failedCount lose half of their frames.
func makeFrames(frameCount, tallyCount, failedCount uint64) Measure {
	return Measure{
		Total: frameCount, Failed: frameCount / tallyCount / 2 * failedCount,
		TallyCount: tallyCount, TallyShares: map[int]uint64{shareScale / 2: failedCount},
	}
}

func TestVerdictNeedsIndependentSamples(t *testing.T) {
	for name, test := range map[string]struct {
		id       metricID
		measure  Measure
		expected Verdict
	}{
		"500 taps":              {metricHandAnswer, makeTaps(500, 5), Pass},
		"500 taps, 6 late":      {metricHandAnswer, makeTaps(500, 6), Fail},
		"499 taps":              {metricHandAnswer, makeTaps(499, 0), Insufficient},
		"100 taps, 5 late":      {metricHandAnswer, makeTaps(100, 5), Insufficient}, // The probability is 0.0034.
		"100 taps, 6 late":      {metricHandAnswer, makeTaps(100, 6), Fail},         // It is 0.00053.
		"1,000 viewers":         {metricViewers, Measure{Total: 1000}, Pass},
		"999 viewers":           {metricViewers, Measure{Total: 1000, Excused: 1}, Insufficient},
		"frames of 100 viewers": {metricTeacherAudio, makeFrames(1000, 100, 0), Pass},
		"frames of 99 viewers":  {metricTeacherAudio, makeFrames(1e6, 99, 0), Insufficient},
		"1 of 10 viewers below": {metricTeacherAudio, makeFrames(1e6, 10, 1), Insufficient},
		"2 of 10 viewers below": {metricTeacherAudio, makeFrames(1e6, 10, 2), Fail},
		"only their mean is above": {
			metricTeacherAudio, Measure{Total: 1e6, Failed: 400, TallyCount: 10, TallyShares: map[int]uint64{20: 2}}, Insufficient,
		},
		"100 pairs":              {metricStageAudio, makeFrames(100_000, 100, 0), Pass},
		"99 pairs":               {metricStageAudio, makeFrames(100_000, 99, 0), Insufficient},
		"99,999 stage frames":    {metricStageAudio, makeFrames(99_999, 100, 0), Insufficient},
		"one sample of a count":  {metricDoubledFrames, Measure{Total: 1}, Pass},
		"one failure of a count": {metricDoubledFrames, Measure{Total: 1, Failed: 1}, Fail},
	} {
		m := &metrics[test.id]
		if c := m.makeCheck(&test.measure, m.limit[0]); c.Verdict != test.expected {
			t.Errorf("%s: expected %s: %+v", name, test.expected, c)
		}
	}
	if tail := computeBinomialTail(4, 3, 0.5); math.Abs(tail-5.0/16) > 1e-12 {
		t.Errorf("probability of 3 or more of 4 = %v, expected 5/16", tail)
	}
}

func TestViewerBelowTheLimitIsOneFailedSample(t *testing.T) {
	// The viewer expects about 1,380 frames, of which 99.9% allows one to fail.
	for end, expected := range map[float64]uint64{8.01: 0, 8.03: 1} {
		l := newLesson()
		l.viewer.deleteSteps(func(s *step) bool { return s.isAudio(0) && matchCapture(0, 7.99, end)(s) })
		if c := findCheck(t, l.evaluateChecks(), metricTeacherAudio); c.IndependentCount != 2 || c.FailedCount != expected {
			t.Errorf("expected %d of 2 viewers to fail: %+v", expected, c)
		}
	}
}

func listRows(checks []Check, name string) []Check {
	return slices.DeleteFunc(slices.Clone(checks), func(c Check) bool { return c.Metric != name || !c.Enforced })
}

func TestStageLimitsDependOnBothLinks(t *testing.T) {
	for _, test := range []struct {
		id                metricID
		listener, speaker string
		expected          float64
	}{
		{metricStageAudio, "clean", "bad", 99.9}, {metricStageAudio, "bad", "clean", 99.5},
		{metricPlainStageAudio, "clean", "bad", 85}, {metricPlainStageAudio, "bad", "clean", 85},
		{metricPlainStageAudio, "fair", "fair", 65},
		{metricNarrowStageAudio, "clean", "fair", 99}, {metricNarrowStageAudio, "poor", "fair", 98},
		{metricNarrowStageAudio, "fair", "bad", 95},
		{metricSpeakerAudio, "bad", "bad", 99.9}, {metricNarrowSpeakerAudio, "clean", "fair", 99.5},
		{metricGaps, "fair", "", 99}, {metricGaps, "poor", "", 98}, {metricGaps, "bad", "", 95},
		{metricNarrowGaps, "fair", "", 98}, {metricNarrowGaps, "poor", "", 94}, {metricNarrowGaps, "bad", "", 85},
		{metricSkips, "bad", "", 99}, {metricNarrowSkips, "bad", "", 95},
	} {
		var summary Summary
		summary.getGroup(Scope{Class: "physics", Link: test.listener, SpeakerLink: test.speaker}).Measures[test.id].Total = 1
		if rows := listRows(Evaluate(&summary, getLessonPolicy()), metrics[test.id].name); len(rows) != 1 ||
			rows[0].Limit != test.expected {
			t.Errorf("%+v: rows = %+v", test, rows)
		}
	}
}

func TestEmptyRowFailsOnlyASuite(t *testing.T) {
	l := newLesson()
	l.viewer.config.Link.Class = "bad"
	summary, policy := l.computeSummary(), Policy{Enforce: []Rule{{Target: "T5"}}}
	if checks := Evaluate(summary, policy); !HavePassed(checks) || len(listRows(checks, "stage_audio_on_time")) != 4 {
		t.Errorf("expected a run that passes, with a row for each of 4 pairs: %+v", listRows(checks, "stage_audio_on_time"))
	}
	checks := EvaluateSuite(summary, policy)
	if HavePassed(checks) || len(listRows(checks, "narrow_stage_audio_on_time")) > 0 {
		t.Error("expected a suite that fails for the bad link that never came on stage, and expects no narrow link")
	}
}

func TestSafetyRuleNeedsNoSamples(t *testing.T) {
	policy, l := Policy{Enforce: []Rule{{Target: safetyTarget}}}, newLesson()
	l.viewer.deleteSteps(matchAudio(0, 0, endTime))
	if !HavePassed(EvaluateSuite(new(Summary), policy)) || !HavePassed(Evaluate(l.computeSummary(), policy)) {
		t.Error("a run without samples, or one with late audio, failed the safety rule")
	}
	l.student.steps = append(l.student.steps, *l.teacher.findStep(matchAudio(1, 14, 15)))
	if HavePassed(Evaluate(l.computeSummary(), policy)) {
		t.Error("an own voice passed the safety rule")
	}
}

func TestWindowsPoolByKindAndLargeCohortsAlsoDecideAlone(t *testing.T) {
	for viewerCount, expected := range map[uint64]bool{99: true, 100: false} {
		var summary Summary
		for name, measure := range map[string]Measure{"first": makeFrames(1000, viewerCount, 3), "second": makeFrames(1e6, 1000, 0)} {
			group := summary.getGroup(Scope{Class: "physics", Link: "clean", Window: name, Cohort: CohortAffected, Targets: "T13"})
			group.Measures[metricTeacherAudio], group.ViewerCounts[kindClean] = measure, measure.TallyCount
		}
		checks := Evaluate(&summary, Policy{Enforce: []Rule{{Target: "T13", Metrics: []string{"displaced_teacher_audio_on_time"}}}})
		pool := checks[slices.IndexFunc(checks, func(c Check) bool { return c.Enforced && c.Window == "faults of T13: affected" })]
		failsItsRun := slices.ContainsFunc(checks, func(c Check) bool { return c.HasFailed() && c.PerRun })
		if HavePassed(checks) != expected || failsItsRun == expected || pool.Verdict != Pass || pool.IndependentCount != viewerCount+1000 {
			t.Errorf("cohort of %d: expected HavePassed = %v and a pool that passes: %+v", viewerCount, expected, pool)
		}
	}
}

func TestWindowPoolsAllPairsOfTheStage(t *testing.T) {
	var summary Summary
	for _, link := range []string{"clean", "bad"} {
		scope := Scope{Class: "physics", Link: link, SpeakerLink: "fair", Window: "kill", Cohort: CohortBystanders, Targets: "T13"}
		summary.getGroup(scope).Measures[metricStageAudio] = makeFrames(50_000, 50, 0)
		scope.SpeakerLink = ""
		group := summary.getGroup(scope)
		group.Measures[metricStageTeacherAudio], group.ViewerCounts[kindLossy] = makeFrames(50_000, 50, 0), 50
	}
	checks := Evaluate(&summary, Policy{Enforce: []Rule{{Target: "T13"}}})
	if rows := listRows(checks, "bystander_stage_teacher_audio_on_time"); len(rows) != 1 || rows[0].Verdict != Pass {
		t.Errorf("expected one sufficient row of the teacher's audio: %+v", rows)
	}
	rows := listRows(checks, "bystander_stage_audio_on_time")
	if len(rows) != 1 || rows[0].Verdict != Pass || rows[0].Limit != 99.7 {
		t.Errorf("expected one sufficient row with the mean of both limits: %+v", rows)
	}
}

func TestT11AndT12ReplaceT8(t *testing.T) {
	for name, test := range map[string]struct {
		at, latency float64
		outcome     class.Outcome
		expected    []string
	}{
		"answered when writes must resume": {nodeFaultTime - 0.1, 3.099, class.OutcomeAccepted, nil},
		"answered later":                   {nodeFaultTime - 0.1, 3.102, class.OutcomeAccepted, []string{"hands_resumed_max"}},
		"late before the leader fails":     {nodeFaultTime - 0.6, 1, class.OutcomeAccepted, []string{"hand_answer_p99"}},
		"refused with a quorum":            {nodeFaultTime + 5, 0.1, class.OutcomeRefused, []string{"hand_answer_errors"}},
		"refused without a quorum":         {quorumLossTime + 1, 0.499, class.OutcomeRefused, nil},
		"pending without a quorum":         {quorumLossTime + 1, 0.499, class.OutcomePending, nil},
		"pending late":                     {quorumLossTime + 1, 0.502, class.OutcomePending, []string{"quorumless_hand_answer_p99"}},
	} {
		l := newFaultLesson(CohortBystanders)
		l.viewer.addTap(test.at, test.latency, test.outcome)
		var missed []string
		for _, c := range Evaluate(l.computeSummary(), Policy{Enforce: []Rule{{Target: "T8"}, {Target: "T11"}, {Target: "T12"}}}) {
			if c.Enforced && !c.Passed {
				missed = append(missed, c.Metric)
			}
		}
		if !slices.Equal(missed, test.expected) {
			t.Errorf("%s: %v missed, expected %v", name, missed, test.expected)
		}
	}
}
