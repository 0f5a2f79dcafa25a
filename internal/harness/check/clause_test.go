package check

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// addStall adds to base a stall at the frame first, from which the voice recovers at 16 ms a frame.
func addStall(base func(int) time.Duration, first int, stall time.Duration) func(int) time.Duration {
	return func(index int) time.Duration {
		if index < first {
			return base(index)
		}
		return base(index) + max(stall-time.Duration(index-first)*4*millisecond, 0)
	}
}

func getSteadyDelay(int) time.Duration { return 200 * millisecond }

func TestDelayFromAPauseCountsOnlyUntilItIsRemoved(t *testing.T) {
	stallInSpeech := addStall(getSteadyDelay, 100, 400*millisecond)
	riseInPause := func(index int) time.Duration { return time.Duration(200+90*min(index/98, 1)) * millisecond }
	for name, test := range map[string]struct {
		script   voiceScript
		expected uint64
	}{
		"within the deadline, before a stall": {
			voiceScript{pause: [2]int{90, 99}, getDelay: addStall(riseInPause, 100, 400*millisecond)}, 20,
		},
		"while recovering from a stall": {
			voiceScript{pause: [2]int{130, 131}, getDelay: addStall(stallInSpeech, 130, 44*millisecond)}, 23,
		},
	} {
		test.script.link = badLink
		if failed := evaluateVoices(teacherListener, test.script)[metricStageAudio].Failed; failed != test.expected {
			t.Errorf("%s: %d frames failed, expected %d", name, failed, test.expected)
		}
	}
}

func TestDriftLeavesAVoiceOutOnlyFromAnExcusedStallUntilItHasRecovered(t *testing.T) {
	for name, script := range map[string]voiceScript{
		"a blackout that the delay covers": {
			link: Link{Uplink: makeOutage(3.02, 3.06)}, getDelay: addStall(getSteadyDelay, 100, 400*millisecond),
		},
		"a second stall after recovering": {
			link: stalledLink, getDelay: addStall(addStall(getSteadyDelay, 100, 400*millisecond), 203, 160*millisecond),
		},
	} {
		m := evaluateVoices(RecorderConfig{}, voiceScript{getDelay: getSteadyDelay}, script)[metricVoiceDrift]
		if m.Durations.countAbove(125) == 0 {
			t.Errorf("%s: no drift", name)
		}
	}
}

func TestPictureIsLeftOutWithItsVoice(t *testing.T) {
	for _, hasBlackout := range []bool{false, true} {
		l := newLesson()
		if hasBlackout {
			l.student.config.Link.Uplink = makeOutage(17, 17.9)
		}
		l.viewer.delaySteps(190*millisecond, matchCapture(1, 17, endTime))
		expectVerdict(t, "a speaker trails in the audience", l, metricPictureDrift, hasBlackout)
	}
}

func TestSpeakersCountOnlyWithSpeechThatTheLinkCarries(t *testing.T) {
	script := voiceScript{pause: [2]int{100, 200}, getDelay: getSteadyDelay}
	// One voice needs 1.5 × 32 kbit/s.
	for bitsPerSecond, expected := range map[float64]uint64{47_000: 0, 49_000: voiceFrameCount - 100} {
		listener := RecorderConfig{Link: Link{Downlink: outageTrace{bitsPerSecond: bitsPerSecond}}}
		if total := evaluateVoices(listener, script)[metricNarrowSpeakerAudio].Total; total != expected {
			t.Errorf("%v bit/s: %d frames are expected, not %d", bitsPerSecond, total, expected)
		}
	}
}

// newHandoffEvaluator returns an evaluator at a client with link, whose handoff covers all frames.
func newHandoffEvaluator(link Link) (*frameEvaluator, *handoff) {
	r := NewRecorder(RecorderConfig{Class: NewClassRecord("physics", synth.Media{}), Summary: new(Summary), Link: link})
	h := &handoff{isUp: true, settleDuration: neverDuration, times: interval{0, timeline.Never}, captures: interval{0, timeline.Never}}
	r.handoff.active, r.handoff.pending = h, []*handoff{h}
	return &frameEvaluator{Recorder: r}, h
}

func TestSkipIsSpeechThatTheLinkCarries(t *testing.T) {
	for _, test := range []struct {
		flags     frameFlags
		isCarried bool
		expected  uint64
	}{{flagSpeech, true, 1}, {flagSpeech, false, 0}, {0, true, 0}} {
		e, h := newHandoffEvaluator(Link{})
		e.evaluateSkip(h, &expectedFrame{
			publishedFrame: publishedFrame{Flags: test.flags}, publication: &publication{}, carried: carriage{speakerAudio: test.isCarried},
		})
		if failed := h.speech[kindClean].Failed; failed != test.expected {
			t.Errorf("%+v: %d frames were skipped", test, failed)
		}
	}
}

func TestGapWithoutABlackoutIsAvoidable(t *testing.T) {
	e, h := newHandoffEvaluator(Link{})
	e.evaluateHole(h, hole{interval: interval{getInstant(2), getInstant(2.1)}}, dueTime{time: getInstant(2.1)})
	if h.gaps.Failed != 1 {
		t.Errorf("gaps = %+v, expected one failure", h.gaps)
	}
}

func TestStallsAndFailoverLengthenAHandoff(t *testing.T) {
	e, h := newHandoffEvaluator(badLink)
	e.handoff.addHole(hole{interval{getInstant(1), getInstant(2)}, getInstant(3)})
	if e.expireHandoff(getInstant(15.9)); e.handoff.active == nil {
		t.Error("a handoff with a stall of 1 s timed out before 16 s")
	}
	for range 50 {
		e.evaluateHoles(&expectedFrame{}, true)
	}
	h.settleDuration = 6 * time.Second
	e.evaluateSettling(h)
	if actual := e.windows[0].group.Measures[metricSettle].Durations.getQuantile(1); actual != 5000 {
		t.Errorf("settled after %v ms, expected 6 s less 1 s of failover", actual)
	}
}

func TestPromotionSettlesOnlyWithinTheStageDeadline(t *testing.T) {
	for _, test := range []struct {
		link     Link
		delay    time.Duration
		expected bool
	}{
		{Link{Uplink: narrowTrace}, narrowStageDeadline, true},
		{Link{Uplink: narrowTrace}, narrowStageDeadline + time.Millisecond, false},
		{Link{Class: "bad"}, stageDeadline, true},
		{Link{Class: "bad"}, stageDeadline + time.Millisecond, false},
	} {
		for _, phase := range []participant.Phase{participant.PhaseInvited, participant.PhaseOnStage} {
			e, h := newHandoffEvaluator(test.link)
			e.handoff.phase = phase
			for index := range settledFrameCount {
				capture := getInstant(1).Add(time.Duration(index) * wire.AudioFrameDuration)
				e.observeSettling(&playedFrame{capture: capture, time: capture.Add(test.delay)})
			}
			if h.hasSettled() != test.expected {
				t.Errorf("%+v in phase %d: settled = %v", test, phase, h.hasSettled())
			}
		}
	}
}

// Every frame declares minRate. The last stallCount frames of the run follow a hole of 30 ms.
func TestObservedRateExcludesOnlyIsolatedStalls(t *testing.T) {
	for _, test := range []struct {
		rate                   float64
		stallCount             int
		expectedViolationCount uint64
	}{{0.8, 0, 0}, {0.8, 2, 0}, {0.8, 3, 1}, {0.79, 0, 1}, {0.79, 1, 1}} {
		e, _ := newHandoffEvaluator(Link{})
		played := track{}
		for index := range rateFrameCount + 2 {
			stall := time.Duration(max(index-rateFrameCount-1+test.stallCount, 0)) * 30 * time.Millisecond
			elapsed := time.Duration(index) * wire.AudioFrameDuration
			frame := playedFrame{
				capture: getInstant(1).Add(elapsed), time: getInstant(1.3).Add(time.Duration(float64(elapsed)/test.rate) + stall),
				duration: time.Duration(float64(wire.AudioFrameDuration) / minRate),
			}
			e.observeHandoffFrame(&played, &frame, 0)
			played.hasPlayed, played.last = true, frame
		}
		if measure := e.windows[0].group.Measures[metricObservedRate]; measure.Total != 1 || measure.Failed != test.expectedViolationCount {
			t.Errorf("%+v: %d violations in %d runs", test, measure.Failed, measure.Total)
		}
	}
}

func TestTeacherAudioCountsByItselfOnStageAndInAHandoff(t *testing.T) {
	for at, expected := range map[float64]bool{8: true, 17: false, 20: false} {
		l := newLesson()
		l.student.deleteSteps(matchAudio(0, at, at+0.1))
		expectVerdict(t, fmt.Sprint("loss at second ", at), l, metricStageTeacherAudio, expected)
	}
}

func TestPendingAnswerToALaterTapAnswersTheFirst(t *testing.T) {
	l := newFaultLesson(CohortBystanders)
	l.viewer.steps = append(l.viewer.steps,
		step{time: getInstant(quorumLossTime + 1), request: &class.Request{Sequence: 2, Kind: class.RequestRaiseHand}})
	l.viewer.addTap(quorumLossTime+1.2, 0.1, class.OutcomePending)
	expectValue(t, l.evaluateChecks(), metricQuorumlessHandAnswer, 300)
}

func TestFrozenViewerIsOneFailedSample(t *testing.T) {
	l := newLesson()
	l.viewer.deleteSteps(matchVideo(0, 7.1, 7.8))
	if c := findCheck(t, l.evaluateChecks(), metricTeacherFreeze); c.FailedCount != 1 || c.IndependentCount != 2 {
		t.Errorf("expected 1 of 2 viewers to fail: %+v", c)
	}
}

func TestWindowCountsThePartOfAFreezeThatLiesInIt(t *testing.T) {
	for _, testCase := range []struct{ start, end, expected float64 }{
		{8, 10.2, 0.2}, {11, 12, 1}, {5, 20, 3}, {12.9, 13.5, 0.1}, {11, 11.4, 0}, {5, 10, 0},
	} {
		l := newLesson()
		config := l.viewer.config
		config.Class, config.Summary = NewClassRecord("physics", l.media), new(Summary)
		r := NewRecorder(config)
		r.AddWindow(Window{Name: "pause", Cohort: CohortNoQuorum, Start: getInstant(10), End: getInstant(13)})
		start, end := getInstant(testCase.start), getInstant(testCase.end)
		r.endFreeze(&track{video: videoState{shownCapture: start, lastCapture: end}}, end.Sub(start))
		frozen := time.Duration(r.getTally(&r.windows[1], tallyKey{id: metricTeacherFreeze}).measure.Failed) * time.Microsecond
		if math.Abs(frozen.Seconds()-testCase.expected) > 0.001 {
			t.Errorf("%+v: the window counts %v", testCase, frozen)
		}
	}
}

func TestValueWithoutExcusesFailsExcusedAndRecoveringFrames(t *testing.T) {
	c := metrics[metricStageAudio].makeCheck(&Measure{Total: 100, Failed: 8, Excused: 20, Recovering: 10}, 99.5)
	if c.Value != 90 || c.ValueWithoutExcuses != 62 || c.ExcusedShare != 0.2 || c.RecoveringShare != 0.1 {
		t.Errorf("row = %+v", c)
	}
}

func TestPartOfARowCanFailByItself(t *testing.T) {
	makeSummary := func(part Scope) *Summary {
		summary := new(Summary)
		summary.getGroup(Scope{Class: "physics", Link: "clean"}).Measures[metricTeacherAudio] = makeFrames(1e6, 1000, 0)
		summary.getGroup(part).Measures[metricTeacherAudio] = makeFrames(1000, 10, 3)
		return summary
	}
	policy := Policy{Enforce: []Rule{{Target: "T1", Metrics: []string{"teacher_audio_on_time"}}}}
	if HavePassed(Evaluate(makeSummary(Scope{Class: "physics", Link: "clean", Window: "kill"}), policy)) {
		t.Error("T1 passed although it failed after a fault")
	}
	for _, policy.EnforceByClass = range []bool{false, true} {
		if HavePassed(Evaluate(makeSummary(Scope{Class: "algebra", Link: "clean"}), policy)) == policy.EnforceByClass {
			t.Errorf("enforce_by_class: %v does not decide whether one class fails the run", policy.EnforceByClass)
		}
	}
}

func TestViewerCountsOnceForAllSpeakersInAWindow(t *testing.T) {
	var summary Summary
	scope := Scope{Class: "physics", Link: "clean", Window: "kill", Cohort: CohortAffected, Targets: "T13"}
	summary.getGroup(scope).ViewerCounts[kindClean] = 50
	for _, scope.SpeakerLink = range linkClasses {
		summary.getGroup(scope).Measures[metricSpeakerAudio] = makeFrames(1000, 50, 0)
	}
	rows := listRows(Evaluate(&summary, Policy{Enforce: []Rule{{Target: "T13"}}}), "displaced_speaker_audio_on_time")
	if !slices.EqualFunc(rows, []uint64{50}, func(c Check, count uint64) bool { return c.IndependentCount == count }) {
		t.Errorf("expected one row of 50 viewers: %+v", rows)
	}
}
