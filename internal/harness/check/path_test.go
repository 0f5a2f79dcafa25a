package check

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

// describeLossyPath permits the lesson's audienceDelay, which is above convergedDelay.
func describeLossyPath(_, _ timeline.Instant) PathState { return PathState{IsAlive: true} }

func describeCleanPath(_, _ timeline.Instant) PathState {
	return PathState{IsAlive: true, IsClean: true, IsOwnLinkClean: true}
}

var pathViolations = []violation{
	{"audio lost on a clean path", []metricID{metricPathAudio, metricPathViewers, metricUnconvergedAudio}, func(l *lesson) {
		l.viewer.config.DescribePath = describeCleanPath
		l.viewer.deleteSteps(matchAudio(0, 8, 8.5))
	}},
	{"long silence on a live path", []metricID{metricPathOutages, metricPathSilence}, func(l *lesson) {
		l.viewer.deleteSteps(matchAudio(0, 8, 13.1))
	}},
	{
		"high delay on a clean path",
		[]metricID{metricUnconvergedDelay},
		func(l *lesson) { l.viewer.config.DescribePath = describeCleanPath },
	},
	{"output stops", []metricID{metricUnconvergedVoices, metricUnconvergedVideo, metricUnconvergedEvents}, func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return s.isBetween(24, 2*endTime) })
	}},
	{"pages never load", []metricID{metricUnconvergedBoard}, func(l *lesson) {
		var state class.State
		for _, event := range l.events {
			state.Apply(event)
		}
		l.viewer.steps = append(l.viewer.steps, step{time: getInstant(endTime), snapshot: class.AppendStateHeader(nil, &state)})
	}},
	{"hand never answered", []metricID{metricUnconvergedRequests}, func(l *lesson) { l.viewer.deleteSteps(matchAnswer(0)) }},
	{"on stage without a slot", []metricID{metricUnconvergedStage}, func(l *lesson) {
		l.student.steps = append(l.student.steps, step{time: getInstant(25), phase: participant.PhaseOnStage})
	}},
}

func TestPathMustLastForItsRecoveryTime(t *testing.T) {
	fault := interval{getInstant(8), getInstant(12)}
	describeOutage := func(start, end timeline.Instant) PathState {
		return PathState{IsAlive: end < fault.start || start >= fault.end, IsClean: true}
	}
	describeDisturbance := func(start, end timeline.Instant) PathState {
		return PathState{IsAlive: true, IsClean: true, IsDisturbed: start <= fault.start && end >= fault.start}
	}
	for name, testCase := range map[string]struct {
		describePath func(start, end timeline.Instant) PathState
		silenceEnd   float64
		hasFailed    bool
	}{
		"back in time after an outage":     {describeOutage, 14.9, false},
		"back late after an outage":        {describeOutage, 15.5, true},
		"back in time after a disturbance": {describeDisturbance, 10.9, false},
		"back late after a disturbance":    {describeDisturbance, 11.5, true},
	} {
		l := newLesson()
		l.viewer.config.DescribePath = testCase.describePath
		l.viewer.deleteSteps(matchCapture(0, 8, testCase.silenceEnd))
		checks := l.evaluateChecks()
		for _, id := range []metricID{metricPathAudio, metricPathOutages} {
			if hasFailed := !findCheck(t, checks, id).Passed; hasFailed != testCase.hasFailed {
				t.Errorf("%s: %s failed = %v, expected %v", name, metrics[id].name, hasFailed, testCase.hasFailed)
			}
		}
	}
}
