package check

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

func TestCorrectLessonPassesEveryCheck(t *testing.T) {
	checks := newLesson().evaluateChecks()
	for _, c := range checks {
		if !c.Passed || c.ExcusedShare != 0 || c.Comparison == ">=" && c.Value != 100 {
			t.Errorf("expected a perfect result: %+v", c)
		}
	}
	// The student's return to the audience overshoots audienceDelay by 3 ms.
	expectValue(t, checks, metricDelay, 803)
	expectValue(t, checks, metricJoin, 190)
	expectValue(t, checks, metricHandAnswer, 100)
	expectValue(t, checks, metricCleanHeard, 305)
	expectValue(t, checks, metricTeacherFreeze, 0)
}

// findCheck returns the first row of id that failed, or else its first row.
func findCheck(t *testing.T, checks []Check, id metricID) Check {
	t.Helper()
	rows := slices.DeleteFunc(slices.Clone(checks), func(c Check) bool { return c.Metric != metrics[id].name || c.SampleCount == 0 })
	if len(rows) == 0 {
		t.Fatalf("metric %s has no samples", metrics[id].name)
	}
	return rows[max(slices.IndexFunc(rows, func(c Check) bool { return !c.Passed }), 0)]
}

func expectValue(t *testing.T, checks []Check, id metricID, expected float64) {
	t.Helper()
	if c := findCheck(t, checks, id); c.Value != expected {
		t.Errorf("%s = %v, expected %v", c.Metric, c.Value, expected)
	}
}

func isTeacherSpeech(s *step) bool { return s.isAudio(0) && !s.frame.Silent }

func matchAudio(slot class.Slot, start, end float64) func(*step) bool {
	return func(s *step) bool { return s.isAudio(slot) && s.isBetween(start, end) }
}

func matchVideo(slot class.Slot, start, end float64) func(*step) bool {
	return func(s *step) bool { return s.isVideo(slot) && s.isBetween(start, end) }
}

func matchStroke(start float64) func(*step) bool {
	return func(s *step) bool {
		return s.event != nil && s.event.Kind == class.EventBoard && s.isBetween(start, endTime)
	}
}

func matchAnswer(start float64) func(*step) bool {
	return func(s *step) bool { return s.answer != nil && s.isBetween(start, endTime) }
}

func matchAnyStep(*step) bool { return true }

// serveLayer replaces the teacher's video at the viewer with layer.
func (l *lesson) serveLayer(layer uint8) {
	l.viewer.deleteSteps(matchVideo(0, 0, 2*endTime))
	for _, frame := range l.frames {
		if frame.Video && frame.Author == 1 && frame.Layer == layer && frame.Capture >= getInstant(3) {
			l.viewer.steps = append(l.viewer.steps, step{time: frame.Capture.Add(audienceDelay), frame: frame})
		}
	}
}

// serveLowAudio replaces all speech by its low layer.
func (l *lesson) serveLowAudio() {
	for _, frame := range l.frames {
		if len(frame.LowPayload) > 0 {
			frame.Payload = frame.LowPayload
		}
	}
}

// violation is a defect, and the metrics that must detect it.
type violation struct {
	name     string
	expected []metricID
	edit     func(l *lesson)
}

var violations = []violation{
	{"lost teacher audio", []metricID{metricTeacherAudio}, func(l *lesson) { l.viewer.deleteSteps(matchAudio(0, 8, 8.1)) }},
	{"lost audio behind a bottleneck", []metricID{metricBottleneckAudio}, func(l *lesson) { l.viewer.deleteSteps(matchAudio(0, 8, 8.1)) }},
	{"concealed silence", []metricID{metricTeacherAudio}, func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return s.isAudio(0) && s.frame.Silent && s.isBetween(4, 12) })
	}},
	{"late teacher audio", []metricID{metricTeacherAudio, metricViewers, metricDelay}, func(l *lesson) {
		l.viewer.delaySteps(201*time.Millisecond, matchAudio(0, 20, 2*endTime))
	}},
	{"viewer never connects", []metricID{
		metricTeacherAudio, metricViewers, metricSpeakerAudio, metricTeacherFreeze, metricStudentFreeze,
		metricLayer, metricDelay, metricLostEvents, metricJoin, metricJoinRequest,
	}, func(l *lesson) {
		l.viewer.deleteSteps(matchAnyStep)
		l.viewer.hasTicket = false
	}},
	{"viewer stops playing", []metricID{
		metricTeacherAudio, metricViewers, metricSilence, metricPlainSilence, metricTeacherFreeze, metricLostEvents,
	}, func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return s.isBetween(26, 2*endTime) })
	}},
	{"speaker's last words lost", []metricID{metricSpeakerAudio}, func(l *lesson) { l.viewer.deleteSteps(matchAudio(1, 18.6, 19)) }},
	{"corrupt payload", []metricID{metricCorruptFrames}, func(l *lesson) { l.viewer.findStep(matchVideo(0, 8, 9)).frame.Payload[12] ^= 1 }},
	{"teacher video freezes", []metricID{metricTeacherFreeze}, func(l *lesson) { l.viewer.deleteSteps(matchVideo(0, 7.1, 7.8)) }},
	{"upper temporal layer dropped", []metricID{metricTeacherFrames}, func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return s.isVideo(0) && s.frame.Discardable })
	}},
	{"student video stops", []metricID{metricStudentFreeze, metricStudentFrames}, func(l *lesson) {
		l.viewer.deleteSteps(matchVideo(1, 17, 19))
	}},
	{"keyframe missing", []metricID{metricBrokenReferences, metricTeacherFreeze}, func(l *lesson) {
		l.viewer.deleteSteps(func(s *step) bool { return matchVideo(0, 7, 9)(s) && s.frame.IsKeyframe() })
	}},
	{"layer below the link's best", []metricID{metricLayer}, func(l *lesson) { l.serveLayer(1) }},
	{"speech in the low layer", []metricID{metricFullAudio}, func(l *lesson) { l.serveLowAudio() }},
	{"layer stays low after a cap lifts", []metricID{metricLayerRecovery}, func(l *lesson) {
		l.viewer.config.Link.CapLifts = []timeline.Instant{getInstant(10)}
		l.serveLayer(0)
	}},
	{"video returns 5 s after a cap lifts", []metricID{metricLayerRecovery}, func(l *lesson) {
		l.viewer.config.Link.CapLifts = []timeline.Instant{getInstant(10)}
		l.viewer.deleteSteps(matchVideo(0, 9, 15.5))
	}},
	{"student's listing accepted", []metricID{metricForbiddenRequests}, func(l *lesson) {
		l.viewer.steps = append(l.viewer.steps, step{time: getInstant(9), forbiddenSequence: 2},
			step{time: getInstant(9.1), answer: &class.Answer{Sequence: 2, Outcome: class.OutcomeAccepted}})
	}},
	{"delay creeps", []metricID{metricCreep, metricGrowth}, func(l *lesson) {
		for index := range l.viewer.steps {
			s := &l.viewer.steps[index]
			s.time += s.time / 250
		}
	}},
	{"slow stage path", []metricID{metricStageAudio, metricCleanStageDelay}, func(l *lesson) {
		l.teacher.delaySteps(151*time.Millisecond, matchAudio(1, 0, endTime))
		l.student.delaySteps(160*time.Millisecond, matchAudio(0, grantTime, endTime))
	}},
	{"slow stage path on a lossy link", []metricID{metricStageAudio, metricPlainStageAudio, metricStageDelay}, func(l *lesson) {
		l.student.config.Link.Class = "bad"
		l.teacher.delaySteps(151*time.Millisecond, matchAudio(1, 0, endTime))
	}},
	{"slow stage path on a narrow link", []metricID{metricNarrowStageAudio, metricNarrowStageDelay}, func(l *lesson) {
		l.student.config.Link.Uplink = narrowTrace
		l.student.deleteSteps(matchAudio(0, 0, endTime))
		l.teacher.delaySteps(351*time.Millisecond, matchAudio(1, 0, endTime))
	}},
	{"narrow speaker's last words lost", []metricID{metricNarrowSpeakerAudio}, func(l *lesson) {
		l.student.config.Link.Uplink = narrowTrace
		l.viewer.deleteSteps(matchAudio(1, 18.6, 19))
	}},
	{"teacher's speech skipped on a lossy link", []metricID{
		metricStageTeacherAudio, metricSkippedRun, metricSkips, metricGaps,
	}, func(l *lesson) {
		l.student.config.Link.Class = "bad"
		l.student.deleteSteps(matchAudio(0, 11, 13))
	}},
	{"teacher's speech skipped on a narrow link", []metricID{metricNarrowSkips, metricNarrowGaps}, func(l *lesson) {
		l.student.config.Link.Uplink = narrowTrace
		l.student.deleteSteps(matchAudio(0, 11, 13))
	}},
	{"slow handoffs on a lossy link", []metricID{metricHeard, metricSettle}, func(l *lesson) {
		l.student.config.Link.Class = "bad"
		l.teacher.deleteSteps(matchAudio(1, 0, grantTime+1.01))
		l.student.delaySteps(2*time.Second, func(s *step) bool { return s.phase == participant.PhaseAudience })
	}},
	{"doubled frame", []metricID{metricDoubledFrames}, func(l *lesson) {
		l.student.steps = append(l.student.steps, *l.student.findStep(matchAudio(0, 12, 13)))
	}},
	{"own voice", []metricID{metricOwnVoice}, func(l *lesson) {
		l.student.steps = append(l.student.steps, *l.teacher.findStep(matchAudio(1, 14, 15)))
	}},
	{"speech skipped in promotion", []metricID{metricCleanSkippedSpeech}, func(l *lesson) {
		skipped := *l.student.findStep(func(s *step) bool { return isTeacherSpeech(s) && s.isBetween(11, 15) })
		l.student.deleteSteps(func(s *step) bool { return s.frame == skipped.frame })
		l.student.delaySteps(-16*time.Millisecond, func(s *step) bool { return s.frame != nil && s.time > skipped.time })
	}},
	{"speech skipped in demotion", []metricID{metricCleanSkippedSpeech}, func(l *lesson) {
		skipped := l.student.findStep(func(s *step) bool { return isTeacherSpeech(s) && s.isBetween(19, 22) }).frame
		l.student.deleteSteps(func(s *step) bool { return s.frame == skipped })
	}},
	{"stall in promotion", []metricID{metricCleanGaps}, func(l *lesson) {
		l.student.delaySteps(41*time.Millisecond, matchAudio(0, 12, 2*endTime))
	}},
	{"stall in demotion", []metricID{metricCleanGaps}, func(l *lesson) {
		l.student.delaySteps(41*time.Millisecond, matchAudio(0, 19, 2*endTime))
	}},
	{"stall that outlasts the handoff", []metricID{metricCleanGaps}, func(l *lesson) {
		l.student.delaySteps(2*time.Second, matchAudio(0, 23, 2*endTime))
	}},
	{"declared rate too high", []metricID{metricDeclaredRate}, func(l *lesson) { l.student.findStep(matchAudio(0, 11, 12)).rate = 1.3 }},
	{"actual rate below the declared one", []metricID{metricObservedRate}, func(l *lesson) {
		for index := range l.student.steps {
			if s := &l.student.steps[index]; matchAudio(0, 18.2, 2*endTime)(s) {
				s.time += (s.time - getInstant(18.2)) / 10
			}
		}
	}},
	{"speaker heard late", []metricID{metricCleanHeard}, func(l *lesson) { l.teacher.deleteSteps(matchAudio(1, 0, grantTime+1.01)) }},
	{"speaker never publishes", []metricID{metricCleanHeard}, func(l *lesson) {
		for _, c := range l.getClients() {
			c.deleteSteps(func(s *step) bool { return s.isAudio(1) || s.isVideo(1) || c == l.student && s.published != nil })
		}
	}},
	{"student stays at the audience delay", []metricID{metricCleanSettleUp, metricStageAudio}, func(l *lesson) {
		l.student.deleteSteps(matchAudio(0, 0, 2*endTime))
		for _, s := range l.viewer.steps {
			if s.isAudio(0) {
				l.student.steps = append(l.student.steps, s)
			}
		}
	}},
	{"student returns late", []metricID{metricCleanSettleDown}, func(l *lesson) {
		l.student.delaySteps(2*time.Second, func(s *step) bool { return s.phase == participant.PhaseAudience })
	}},
	{"voices drift", []metricID{metricVoiceDrift}, func(l *lesson) {
		l.viewer.delaySteps(126*time.Millisecond, matchAudio(1, 0, endTime))
	}},
	{"picture drifts", []metricID{metricPictureDrift}, func(l *lesson) {
		l.viewer.delaySteps(126*time.Millisecond, matchVideo(0, 20, 2*endTime))
	}},
	{"hand answered late", []metricID{metricHandAnswer}, func(l *lesson) { l.viewer.delaySteps(401*time.Millisecond, matchAnswer(0)) }},
	{"only a repeated tap answered", []metricID{metricHandAnswer}, func(l *lesson) {
		l.viewer.deleteSteps(matchAnswer(0))
		l.viewer.steps = append(l.viewer.steps,
			step{time: getInstant(stormTime + 0.5), request: &class.Request{Sequence: 2, Kind: class.RequestRaiseHand}},
			step{time: getInstant(stormTime + 0.6), answer: &class.Answer{Sequence: 2, Outcome: class.OutcomeAccepted}})
	}},
	{"hand never answered", []metricID{metricHandAnswer, metricHandErrors}, func(l *lesson) { l.viewer.deleteSteps(matchAnswer(0)) }},
	{"hand answered twice", []metricID{metricHandErrors}, func(l *lesson) {
		l.viewer.steps = append(l.viewer.steps, *l.viewer.findStep(matchAnswer(0)))
	}},
	{"hand missing from the queue", []metricID{metricHandQueue}, func(l *lesson) {
		l.teacher.findStep(func(s *step) bool { return s.hands != nil }).hands = []class.Hand{}
	}},
	{"hand doubled in the queue", []metricID{metricHandQueue}, func(l *lesson) {
		l.teacher.findStep(func(s *step) bool { return s.hands != nil }).hands = []class.Hand{{User: "viewer"}, {User: "viewer"}}
	}},
	{"clients disagree on an event", []metricID{metricEventOrder}, func(l *lesson) {
		s := l.viewer.findStep(func(s *step) bool { return s.event != nil && s.event.Kind == class.EventInvite })
		s.event = &class.Event{Index: s.event.Index, Stamp: s.event.Stamp, Kind: class.EventInvite, Slot: 2, User: "student"}
	}},
	{"event skipped", []metricID{metricEventOrder, metricLostEvents}, func(l *lesson) {
		skipped := l.viewer.findStep(matchStroke(8)).event
		l.viewer.deleteSteps(func(s *step) bool { return s.event == skipped })
	}},
	{"events applied after the end", []metricID{metricOverdueEvents}, func(l *lesson) { l.delayEventsIntoDrain() }},
	{"event applied twice", []metricID{metricDoubledEvents}, func(l *lesson) {
		l.viewer.steps = append(l.viewer.steps, *l.viewer.findStep(matchStroke(8)))
	}},
	{"seventh slot", []metricID{metricStageOccupancy}, func(l *lesson) {
		event := l.viewer.findStep(matchStroke(15)).event
		*event = class.Event{Index: event.Index, Stamp: event.Stamp, Kind: class.EventInvite, Slot: 7, User: "other"}
	}},
	{"two speakers in one slot", []metricID{metricStageOccupancy}, func(l *lesson) {
		event := l.viewer.findStep(matchStroke(15)).event
		*event = class.Event{Index: event.Index, Stamp: event.Stamp, Kind: class.EventGrant, Slot: 1, User: "other"}
	}},
	{"frame after the release", []metricID{metricNonSpeakers}, func(l *lesson) {
		frame := l.student.findStep(func(s *step) bool {
			return s.published != nil && s.published.Capture >= getInstant(releaseTime)
		}).published
		l.viewer.steps = append(l.viewer.steps, step{time: frame.Capture.Add(audienceDelay), frame: frame, rate: 1})
	}},
	{"frame before the grant's final stamp", []metricID{metricNonSpeakers}, func(l *lesson) {
		l.student.findStep(matchAnswer(0)).answer.Stamp += 200_000
	}},
	{"snapshot lacks a stroke", []metricID{metricSnapshots}, func(l *lesson) {
		s := l.viewer.findStep(func(s *step) bool { return s.snapshot != nil })
		state, _ := class.DecodeStateHeader(s.snapshot)
		s.snapshot = class.AppendState(nil, &state)
	}},
	{"request causes two events", []metricID{metricEventContent}, func(l *lesson) {
		original, event := l.viewer.findStep(matchStroke(8)).event, l.viewer.findStep(matchStroke(20)).event
		event.Board = original.Board
		sequence := uint32(event.Index)
		l.teacher.deleteSteps(func(s *step) bool {
			return s.request != nil && s.request.Sequence == sequence || s.answer != nil && s.answer.Sequence == sequence
		})
	}},
	{"acknowledged index holds another event", []metricID{metricEventContent}, func(l *lesson) {
		l.teacher.findStep(matchAnswer(8)).answer.Index++
	}},
	{"provisional stamp after the final one", []metricID{metricStamps}, func(l *lesson) {
		l.teacher.findStep(matchAnswer(8)).answer.Stamp--
	}},
	{"strokes applied after their frames", []metricID{metricLateEvents}, func(l *lesson) {
		l.viewer.delaySteps(40*time.Millisecond, matchStroke(20))
	}},
	{"frames displayed without their strokes", []metricID{metricLateEvents, metricLostEvents}, func(l *lesson) {
		l.viewer.deleteSteps(matchStroke(20))
	}},
	{"strokes acknowledged slowly", []metricID{metricEventAnswer}, func(l *lesson) { l.teacher.delaySteps(time.Second, matchAnswer(20)) }},
	{"slow join", []metricID{metricJoin}, func(l *lesson) { l.viewer.deleteSteps(matchAudio(0, 0, joinTime+1.02)) }},
	{"slow start of the class", []metricID{metricClassStart, metricJoin}, func(l *lesson) {
		l.viewer.config.ClassStart = getInstant(joinTime + 0.1)
		l.viewer.deleteSteps(matchAudio(0, 0, joinTime+2.12))
	}},
	{"excess bytes", []metricID{metricOverhead}, func(l *lesson) { l.viewer.networkBytes = l.viewer.networkBytes * 3 / 2 }},
	{"excess bytes at heavy loss", []metricID{metricHeavyLossOverhead}, func(l *lesson) {
		l.viewer.config.Link.IndependentLossRate, l.viewer.networkBytes = 0.4, l.viewer.networkBytes*3
	}},
	{"outage that ends before the due time", []metricID{metricTeacherAudio}, func(l *lesson) {
		l.viewer.config.Link.Downlink = makeOutage(8, 8.9)
		l.viewer.deleteSteps(func(s *step) bool {
			return s.isAudio(0) && (interval{getInstant(7.9), getInstant(8.1)}).containsTime(s.frame.Capture)
		})
	}},
}

func TestViolationFailsItsChecks(t *testing.T) {
	for _, violation := range slices.Concat(violations, pathViolations, epochViolations, recordingViolations) {
		t.Run(violation.name, func(t *testing.T) {
			t.Parallel()
			l := newLesson()
			violation.edit(l)
			checks := l.evaluateChecks()
			for _, id := range violation.expected {
				if c := findCheck(t, checks, id); c.Passed || c.Verdict == Pass {
					t.Errorf("expected a miss: %+v", c)
				} else if c.PerRun && !metrics[id].reportOnly && HavePassed(checks) {
					t.Errorf("HavePassed = true although %s failed", c.Metric)
				}
			}
		})
	}
}

func TestEveryMetricHasAViolation(t *testing.T) {
	var covered [metricCount]bool
	for _, violation := range slices.Concat(violations, pathViolations, epochViolations, recordingViolations) {
		for _, id := range violation.expected {
			covered[id] = true
		}
	}
	for id := range metricCount {
		// See TestFaultViolationFailsItsChecks, answers_test.go and quiz_test.go.
		if !covered[id] && !metrics[id].isFaultMetric && metrics[id].target != quizTarget && id != metricHandsResumed {
			t.Errorf("no element of violations makes %s fail", metrics[id].name)
		}
	}
}

func matchCapture(slot class.Slot, start, end float64) func(*step) bool {
	captured := interval{getInstant(start), getInstant(end)}
	return func(s *step) bool {
		return s.frame != nil && s.frame.stream.Slot == slot && captured.containsTime(s.frame.Capture)
	}
}

func TestOutageExcusesFramesThatAreDueLate(t *testing.T) {
	testCases := []struct {
		name     string
		expected []metricID
		edit     func(l *lesson)
	}{
		{"viewer's downlink", []metricID{metricTeacherAudio, metricTeacherFreeze, metricDelay}, func(l *lesson) {
			l.viewer.config.Link.Downlink = makeOutage(7, 10)
			l.viewer.deleteSteps(matchCapture(0, 7, 9))
		}},
		{"speaker's uplink", []metricID{metricSpeakerAudio, metricStageAudio}, func(l *lesson) {
			l.student.config.Link.Uplink = makeOutage(15, 16.5)
			for _, c := range l.getClients() {
				c.deleteSteps(matchCapture(1, 15, 15.5))
			}
		}},
		{"student's downlink in a handoff", []metricID{metricCleanGaps, metricCleanSkippedSpeech}, func(l *lesson) {
			l.student.config.Link.Downlink = makeOutage(19, 21.5)
			l.student.deleteSteps(matchCapture(0, 19, 20.5))
		}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			l := newLesson()
			testCase.edit(l)
			checks := l.evaluateChecks()
			for _, id := range testCase.expected {
				isExcused := func(c Check) bool {
					return c.Metric == metrics[id].name && c.ExcusedShare > 0 && c.ValueWithoutExcuses != c.Value
				}
				if c := findCheck(t, checks, id); !c.Passed || !slices.ContainsFunc(checks, isExcused) {
					t.Errorf("expected a pass that depends on excuses: %+v", c)
				}
			}
		})
	}
}

func TestCapacityAndScreenDecideTheBestLayer(t *testing.T) {
	// The middle layer and two voices need 1.5 × 514 kbit/s ÷ 0.7 = 1,101 kbit/s at 30% loss.
	testCases := []struct {
		name, linkClass string
		bitsPerSecond   float64
		layerCount      int
		servedLayer     uint8
		expected        bool
	}{
		{"cap below the middle layer", "clean", 1_000_000, 3, 0, true},
		{"cap above the middle layer", "clean", 1_110_000, 3, 0, false},
		{"phone one layer below", "bad", 1_110_000, 3, 0, true},
		{"phone two layers below", "bad", 5_000_000, 3, 0, false},
		{"small screen", "clean", 5_000_000, 2, 1, true},
	}
	for _, testCase := range testCases {
		l := newLesson()
		l.viewer.config.Link = Link{Class: testCase.linkClass, Downlink: outageTrace{bitsPerSecond: testCase.bitsPerSecond, lossRate: 0.3}}
		l.viewer.config.Video.LayerCount = testCase.layerCount
		l.serveLayer(testCase.servedLayer)
		if c := findCheck(t, l.evaluateChecks(), metricLayer); c.Passed != testCase.expected {
			t.Errorf("%s: expected Passed = %v: %+v", testCase.name, testCase.expected, c)
		}
	}
}

func TestEventMayFollowFramesBeforeItsFinalStamp(t *testing.T) {
	l := newLesson()
	s := l.viewer.findStep(matchStroke(20))
	provisional := *s.event
	provisional.Stamp -= timeline.ClassTime(100_000)
	s.event = &provisional
	if checks := l.evaluateChecks(); !HavePassed(checks) {
		t.Errorf("an earlier provisional stamp failed: %+v", findCheck(t, checks, metricLateEvents))
	}
}

var narrowTrace = outageTrace{bitsPerSecond: 900_000}
