package check

import (
	"slices"
	"testing"
	"time"
)

// These tests pin both sides of each reading that journal/decisions/checker-design.md discusses.

func expectVerdict(t *testing.T, name string, l *lesson, id metricID, expected bool) {
	t.Helper()
	if c := findCheck(t, l.evaluateChecks(), id); c.Passed != expected {
		t.Errorf("%s: expected Passed = %v: %+v", name, expected, c)
	}
}

func TestViewerSharePoolsTheEnforcedLinkClasses(t *testing.T) {
	var summary Summary
	summary.getGroup(Scope{Class: "physics", Link: "clean"}).Measures[metricViewers] = Measure{Total: 900}
	summary.getGroup(Scope{Class: "physics", Link: "bad"}).Measures[metricViewers] = Measure{Total: 100, Failed: 5}
	hasPassed := func(links ...string) bool {
		return !slices.ContainsFunc(Evaluate(&summary, Policy{Enforce: []Rule{{Target: "T1", Links: links}}}), func(c Check) bool {
			return c.Metric == metrics[metricViewers].name && c.Enforced && !c.Passed
		})
	}
	if !hasPassed() || hasPassed("bad") {
		t.Error("5 late viewers of 1,000 must pass, and of the 100 in the only enforced link class must fail")
	}
	summary.Groups[1].Measures[metricViewers].Failed++
	if hasPassed() {
		t.Error("6 late viewers of 1,000 passed")
	}
}

func TestOnlyPhonesMayAdaptTheirDelayOnce(t *testing.T) {
	for _, testCase := range []struct {
		name, linkClass string
		stepTimes       []float64
		expected        bool
	}{
		{"one step on a phone", "bad", []float64{9}, true},
		{"one step on a clean link", "clean", []float64{9}, false},
		{"two steps on a phone", "bad", []float64{9, 20}, false},
	} {
		l := newLesson()
		l.viewer.config.Link.Class = testCase.linkClass
		for _, at := range testCase.stepTimes {
			l.viewer.delaySteps(60*time.Millisecond, matchAudio(0, at, 2*endTime))
		}
		expectVerdict(t, testCase.name, l, metricCreep, testCase.expected)
	}
	l := newLesson()
	l.viewer.config.Link.Class = "bad"
	for index := range l.viewer.steps {
		l.viewer.steps[index].time += l.viewer.steps[index].time / 400
	}
	expectVerdict(t, "steady growth of 55 ms on a phone", l, metricCreep, false)
}

func TestStudentVideoIsExpectedOnlyIfTheUplinkCarriesIt(t *testing.T) {
	// Video and the speaker's own voice need 1.5 × 132 kbit/s ÷ 0.6 = 330 kbit/s at 40% loss.
	for bitsPerSecond, expected := range map[float64]bool{329_000: false, 331_000: true} {
		l := newLesson()
		l.student.config.Link.Uplink = outageTrace{bitsPerSecond: bitsPerSecond, lossRate: 0.4}
		isExpected := slices.ContainsFunc(
			l.evaluateChecks(),
			func(c Check) bool { return c.Metric == metrics[metricStudentFrames].name && c.SampleCount > 0 },
		)
		if isExpected != expected {
			t.Errorf("uplink of %v bit/s: student video expected = %v", bitsPerSecond, isExpected)
		}
	}
}

func TestPauseWaivesOnlyTheFramesDueInIt(t *testing.T) {
	for lastLostCapture, expected := range map[float64]bool{7: true, 7.2: false} {
		l := newLesson()
		l.viewer.pause = interval{getInstant(6), getInstant(8)}
		l.viewer.deleteSteps(matchCapture(0, 5, lastLostCapture))
		expectVerdict(t, "audio after a pause", l, metricTeacherAudio, expected)
		if expected {
			expectVerdict(t, "video after a pause", l, metricTeacherFreeze, true)
		}
	}
}
