package check

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const millisecond = time.Millisecond

func TestDueTimeAddsBothLinksAndTheBackbone(t *testing.T) {
	// Without a blackout: 20 ms of capture, 40 + 20 ms on each link, and 15 + 25 ms of backbone.
	for name, test := range map[string]struct {
		uplink, downlink Trace
		expected         dueTime
	}{
		"no blackout":           {outageTrace{}, outageTrace{}, dueTime{getInstant(1.18), false}},
		"uplink":                {makeOutage(1, 1.1), outageTrace{}, dueTime{getInstant(1.26), true}},
		"second slot":           {makeOutage(1.04, 1.05), outageTrace{}, dueTime{getInstant(1.2), true}},
		"after the third slot":  {makeOutage(1.061, 2), outageTrace{}, dueTime{getInstant(1.18), false}},
		"downlink before then":  {outageTrace{}, makeOutage(1, 1.12), dueTime{getInstant(1.18), false}},
		"one link, then others": {makeOutage(1, 1.1), makeOutage(1.2, 1.3), dueTime{getInstant(1.36), true}},
	} {
		speaker := NewRecorder(RecorderConfig{
			Class: NewClassRecord("physics", synth.GetReferenceMedia()), Summary: new(Summary),
			Link: Link{Uplink: test.uplink, BackboneDelay: 15 * millisecond},
		})
		frame := speaker.describeFrame(&synth.Frame{Header: synth.Header{Capture: getInstant(1)}})
		listener := Link{Downlink: test.downlink, BackboneDelay: 25 * millisecond}
		if due := listener.computeDueTime(frame); due != test.expected {
			t.Errorf("%s: due time = %+v, expected %+v", name, due, test.expected)
		}
		dueDelay := test.expected.time.Sub(frame.Capture)
		if listener.isFrameExcused(frame, dueDelay) || listener.isFrameExcused(frame, dueDelay-1000) != test.expected.hasMetBlackout {
			t.Errorf("%s: expected an excuse only after a blackout, and only from a deadline before %v", name, dueDelay)
		}
	}
}

func TestBlackoutsOfBothDirectionsAddUpForARequest(t *testing.T) {
	up, down := makeOutage(1, 1.2), makeOutage(1.26, 1.46)
	for expected, links := range map[bool][]Link{
		true:  {{Uplink: up, Downlink: down}},
		false: {{Uplink: up, Downlink: outageTrace{}}, {Uplink: outageTrace{}, Downlink: down}},
	} {
		for _, l := range links {
			if l.isRequestExcused(getInstant(1), answerDeadline) != expected {
				t.Errorf("%+v: expected excused = %v", l, expected)
			}
		}
	}
}

// voiceFrameCount is the length of the script of evaluateVoice. Frame n is captured at 1 s + n × 20 ms.
const voiceFrameCount = 500

// voiceScript is one speaker whom the teacher hears.
type voiceScript struct {
	link Link
	// pause holds the indexes of the silent frames, from its first element to before its second.
	pause [2]int
	// getDelay returns 0 for a frame that is never played.
	getDelay func(index int) time.Duration
	windows  []Window
}

// makeStall returns the delays of a voice that stalls at frame 100, then advances by step for each frame.
func makeStall(stall, step time.Duration) func(int) time.Duration {
	return func(index int) time.Duration {
		if index < 100 {
			return 200 * millisecond
		}
		return 200*millisecond + max(stall-time.Duration(index-100)*(wire.AudioFrameDuration-step), 0)
	}
}

// evaluateVoices plays the voices at a listener, who is on stage if it is the teacher. It returns the pooled measures.
func evaluateVoices(listenerConfig RecorderConfig, scripts ...voiceScript) *[metricCount]Measure {
	media := synth.GetReferenceMedia()
	media.Audio.MinPause, media.Audio.MaxPause = 0, 0
	record, summary := NewClassRecord("physics", media), new(Summary)
	listenerConfig.Class, listenerConfig.Summary, listenerConfig.Author = record, summary, 100
	listener := NewRecorder(listenerConfig)
	for position, script := range scripts {
		for _, w := range script.windows {
			listener.AddWindow(w)
		}
		speaker := NewRecorder(RecorderConfig{Class: record, Summary: new(Summary), Link: script.link})
		source := synth.NewAudioSource(media.Audio, synth.Origin{Author: uint32(position + 1)}, 1, getInstant(1))
		for index := range voiceFrameCount {
			frame := source.GenerateFrame()
			frame.Silent = index >= script.pause[0] && index < script.pause[1]
			stream := wire.StreamID{Slot: 1}
			speaker.RecordPublished(frame, stream, true)
			if delay := script.getDelay(index); delay > 0 {
				listener.PlayAudio(frame.Capture.Add(delay), &wire.Frame{Stream: stream, Payload: frame.Payload}, 1)
			}
		}
	}
	listener.Leave(getInstant(13))
	listener.Finish()
	var pooled Group
	for _, group := range summary.Groups {
		if group.Scope.Window == "" {
			pooled.mergeGroup(group)
		}
	}
	return &pooled.Measures
}

var (
	teacherListener = RecorderConfig{Teacher: true, Link: Link{Class: "clean"}}
	badLink         = Link{Class: "bad"}
	// stalledLink has a blackout from the capture of frame 100.
	stalledLink = Link{Class: "bad", Uplink: makeOutage(3.02, 3.42)}
)

func TestStageFramesAreLateRecoveringOrExcused(t *testing.T) {
	// A stall of 400 ms from a delay of 200 ms passes the deadlines of 15 frames. At 16 ms a frame, 60 more are late.
	catchUp := makeStall(400*millisecond, 16*millisecond)
	skip := func(index int) time.Duration {
		if index >= 100 && index < 115 {
			return 0
		}
		return 200 * millisecond
	}
	for name, test := range map[string]struct {
		script                      voiceScript
		id                          metricID
		failed, recovering, excused uint64
	}{
		"a stall costs what a skip does": {voiceScript{link: badLink, getDelay: catchUp}, metricStageAudio, 16, 59, 0},
		"a skip":                         {voiceScript{link: badLink, getDelay: skip}, metricStageAudio, 15, 0, 0},
		"plain share":                    {voiceScript{link: stalledLink, getDelay: catchUp}, metricPlainStageAudio, 75, 0, 0},
		"a blackout":                     {voiceScript{link: stalledLink, getDelay: catchUp}, metricStageAudio, 7, 59, 9},
		"between clean links":            {voiceScript{link: Link{Class: "clean"}, getDelay: catchUp}, metricStageAudio, 75, 0, 0},
		"a standing delay": {
			voiceScript{link: badLink, getDelay: makeStall(101*millisecond, 20*millisecond)}, metricStageAudio, 400, 0, 0,
		},
		"18 ms a frame recovers only within the tolerance": {
			voiceScript{link: badLink, getDelay: makeStall(400*millisecond, 18*millisecond)}, metricStageAudio, 133, 17, 0,
		},
		"delay added in a pause": {voiceScript{link: badLink, pause: [2]int{90, 120}, getDelay: catchUp}, metricStageAudio, 55, 0, 0},
		"a blackout in a pause":  {voiceScript{link: stalledLink, pause: [2]int{90, 120}, getDelay: catchUp}, metricStageAudio, 0, 55, 0},
		"a narrow link": {
			voiceScript{link: Link{Class: "bad", Downlink: narrowTrace}, getDelay: catchUp}, metricNarrowStageAudio, 6, 19, 0,
		},
	} {
		m := evaluateVoices(teacherListener, test.script)[test.id]
		speechCount := uint64(voiceFrameCount + test.script.pause[0] - test.script.pause[1])
		if m.Total != speechCount || m.TallyCount != 1 || m.Failed != test.failed || m.Recovering != test.recovering ||
			m.Excused != test.excused {
			t.Errorf("%s: of %d frames in %d pairs, %d failed, %d recovered and %d were excused; expected %d in 1, %d, %d and %d", name,
				m.Total, m.TallyCount, m.Failed, m.Recovering, m.Excused, speechCount, test.failed, test.recovering, test.excused)
		}
	}
}

func TestFailedCoreSuspendsTheStageUntilItHasCaughtUp(t *testing.T) {
	stallTwice := func(index int) time.Duration { return makeStall(400*millisecond, 16*millisecond)(index % 200) }
	for name, test := range map[string]struct {
		hasLostCore bool
		getDelay    func(int) time.Duration
		expected    uint64
	}{
		"another node failed":     {false, makeStall(400*millisecond, 16*millisecond), 75},
		"caught up":               {true, makeStall(400*millisecond, 16*millisecond), 0},
		"stall after catching up": {true, stallTwice, 75},
		"late for over 6 s":       {true, makeStall(400*millisecond, 20*millisecond), 100},
	} {
		w := Window{Name: "kill", Targets: []string{"T15"}, Start: getInstant(3), End: getInstant(13), HasLostCore: test.hasLostCore}
		script := voiceScript{link: Link{Class: "clean"}, getDelay: test.getDelay, windows: []Window{w}}
		if failed := evaluateVoices(teacherListener, script)[metricStageAudio].Failed; failed != test.expected {
			t.Errorf("%s: %d frames failed, expected %d", name, failed, test.expected)
		}
	}
}

func TestDriftComparesTheVoicesThatMustBeInStep(t *testing.T) {
	coreFailure := Window{Name: "kill", Start: getInstant(3), End: getInstant(13), HasLostCore: true}
	clean, viewer := Link{Class: "clean"}, RecorderConfig{Link: Link{Class: "clean"}}
	catchUp, standing := makeStall(400*millisecond, 16*millisecond), makeStall(400*millisecond, 20*millisecond)
	for name, test := range map[string]struct {
		listener RecorderConfig
		script   voiceScript
		expected bool
	}{
		"clean speakers on stage":   {teacherListener, voiceScript{link: clean, getDelay: standing}, true},
		"a lossy speaker on stage":  {teacherListener, voiceScript{link: badLink, getDelay: standing}, false},
		"a lossy listener on stage": {RecorderConfig{Teacher: true, Link: badLink}, voiceScript{link: clean, getDelay: standing}, false},
		"a stall in the audience":   {viewer, voiceScript{link: badLink, getDelay: catchUp}, true},
		"an excused stall":          {viewer, voiceScript{link: stalledLink, getDelay: catchUp}, false},
		"the failure of a core":     {teacherListener, voiceScript{link: clean, getDelay: catchUp, windows: []Window{coreFailure}}, false},
		"no recovery after it":      {viewer, voiceScript{link: stalledLink, getDelay: standing}, true},
	} {
		m := evaluateVoices(test.listener, voiceScript{link: clean, getDelay: makeStall(0, 20*millisecond)}, test.script)[metricVoiceDrift]
		if hasDrift := m.Durations.countAbove(125) > 0; hasDrift != test.expected {
			t.Errorf("%s: drift = %v, expected %v", name, hasDrift, test.expected)
		}
	}
}

func TestPictureFollowsItsVoiceOnStage(t *testing.T) {
	l := newLesson()
	l.student.config.Link.Class = "bad"
	l.teacher.delaySteps(126*millisecond, matchVideo(1, 0, endTime))
	expectVerdict(t, "late picture of a lossy speaker", l, metricPictureDrift, false)
}

// findSpeech returns the capture time of the first of frameCount speech frames in a row, from the second start.
func (l *lesson) findSpeech(start float64, frameCount int) timeline.Instant {
	frames := slices.DeleteFunc(slices.Clone(l.frames), func(f *lessonFrame) bool {
		return f.Video || f.Author != 1 || f.Capture < getInstant(start)
	})
	for slices.ContainsFunc(frames[:frameCount], func(f *lessonFrame) bool { return f.Silent }) {
		frames = frames[1:]
	}
	return frames[0].Capture
}

func TestHandoffMaySkip200MsInARow(t *testing.T) {
	for frameCount, expected := range map[int]bool{10: true, 11: false} {
		l := newLesson()
		start := l.findSpeech(11, 30)
		for _, first := range []timeline.Instant{start, start.Add(300 * millisecond)} {
			skipped := interval{first, first.Add(time.Duration(frameCount) * wire.AudioFrameDuration)}
			l.student.deleteSteps(func(s *step) bool { return s.isAudio(0) && skipped.containsTime(s.frame.Capture) })
		}
		expectVerdict(t, "two skips", l, metricSkippedRun, expected)
	}
}

func TestSpeechThatIsDueWithin900MsMustNotBeSkipped(t *testing.T) {
	// The frame enters the downlink after 20 ms, and is due 60 ms after the outage.
	for outage, expected := range map[time.Duration]bool{840 * millisecond: false, 841 * millisecond: true} {
		l := newLesson()
		capture := l.findSpeech(11, 1)
		l.student.config.Link = Link{Class: "bad", Downlink: outageTrace{outage: interval{capture, capture.Add(outage)}}}
		l.student.deleteSteps(func(s *step) bool { return s.isAudio(0) && s.frame.Capture == capture })
		expectVerdict(t, outage.String(), l, metricSkips, expected)
	}
}

func TestHandoffCountsOnceInOverlappingWindowsOfOneKind(t *testing.T) {
	countSamples := func(targets ...string) (count uint64) {
		l := newLesson()
		l.student.config.Link = Link{Class: "bad"}
		for index, target := range targets {
			l.student.faults = append(l.student.faults,
				Window{Name: strconv.Itoa(index), Targets: []string{target}, End: getInstant(endTime)})
		}
		for _, group := range l.computeSummary().Groups {
			if group.Scope.Window != "" {
				count += group.Measures[metricSkips].Total
			}
		}
		return count
	}
	if one, same, other := countSamples("T15"), countSamples("T15", "T15"), countSamples("T15", "T13"); one == 0 || same != one ||
		other != 2*one {
		t.Errorf("%d samples in one window, %d in two of one kind, and %d in two kinds", one, same, other)
	}
}

// stallStudent stops the student's downlink for outage from the capture at 14.5 s, and delays the teacher's voice by stall.
func (l *lesson) stallStudent(outage, stall time.Duration) {
	capture := l.findSpeech(14.5, 1)
	l.student.config.Link = Link{Class: "bad", Downlink: outageTrace{outage: interval{capture, capture.Add(outage)}}}
	l.student.delaySteps(stall, func(s *step) bool { return s.isAudio(0) && s.frame.Capture >= capture })
}

func TestGapIsUnavoidableOnlyNearTheDueTime(t *testing.T) {
	// The frame is due after 360 ms, and its delay was just under 150 ms.
	for stall, expected := range map[time.Duration]bool{245 * millisecond: true, 260 * millisecond: false} {
		l := newLesson()
		l.stallStudent(300*millisecond, stall)
		expectVerdict(t, stall.String(), l, metricGaps, expected)
	}
}

func TestSettlingMayTakeSixTimesTheExcusedStalls(t *testing.T) {
	for name, test := range map[string]struct {
		due      dueTime
		expected float64
	}{
		"excused":        {dueTime{getInstant(2.2), true}, 4800},
		"partly excused": {dueTime{getInstant(2.1), true}, 5400},
		"no blackout":    {dueTime{getInstant(2.2), false}, 6000},
	} {
		summary := new(Summary)
		r := NewRecorder(RecorderConfig{Class: NewClassRecord("physics", synth.Media{}), Summary: summary})
		h := &handoff{kind: kindLossy, settleDuration: 6 * time.Second}
		r.evaluateHole(h, hole{interval: interval{getInstant(2), getInstant(2.2)}}, test.due)
		r.evaluateSettling(h)
		if actual := summary.Groups[0].Measures[metricSettle].Durations.getQuantile(1); actual != test.expected {
			t.Errorf("%s: settled after %v ms, expected %v", name, actual, test.expected)
		}
	}
}

func TestFailedCoreReplacesTheGapsAndTimesOfAHandoff(t *testing.T) {
	for _, hasLostCore := range []bool{false, true} {
		l := newLesson()
		w := Window{
			Name:        "kill",
			Targets:     []string{"T15"},
			Start:       getInstant(grantTime + 0.1),
			End:         getInstant(20),
			HasLostCore: hasLostCore,
		}
		l.student.faults, l.teacher.faults = []Window{w}, []Window{w}
		l.teacher.deleteSteps(matchAudio(1, 0, grantTime+1.1))
		l.student.delaySteps(400*millisecond, matchAudio(0, grantTime+0.2, 2*endTime))
		record, summary := NewClassRecord("physics", l.media), new(Summary)
		recorders := replayClients(l.getClients(), record, summary, false)
		recorders[1].AddWindow(w) // The replay adds its windows before any frame has revealed the class's clock.
		for _, r := range recorders {
			r.Finish()
		}
		summary.AddAudit(record)
		checks := Evaluate(summary, getLessonPolicy())
		for _, id := range []metricID{metricCleanGaps, metricCleanHeard} {
			if c := findCheck(t, checks, id); c.Passed != hasLostCore {
				t.Errorf("core lost: %v: %+v", hasLostCore, c)
			}
		}
	}
}

func TestBlackoutExcusesALateFirstWord(t *testing.T) {
	for outageEnd, expected := range map[float64]bool{grantTime + 0.9: false, grantTime + 1: true} {
		l := newLesson()
		l.student.config.Link.Uplink = makeOutage(grantTime, outageEnd)
		l.teacher.deleteSteps(matchAudio(1, 0, grantTime+1.2))
		if c := findCheck(t, l.evaluateChecks(), metricCleanHeard); (c.ExcusedShare == 1) != expected {
			t.Errorf("outage until %v s: expected excused = %v: %+v", outageEnd, expected, c)
		}
	}
}

func TestVideoAndAcknowledgementsNeedAQuorumToResume(t *testing.T) {
	l := newFaultLesson(CohortAffected)
	l.teacher.delaySteps(3*time.Second, matchAnswer(nodeFaultTime))
	l.teacher.faults = append(l.teacher.faults,
		Window{Name: "kill", Cohort: CohortNoQuorum, Targets: []string{"T12"}, Start: getInstant(nodeFaultTime), End: getInstant(17)})
	if failed := l.listFailedFaultMetrics(); slices.Contains(failed, metrics[metricAnswersResumed].name) {
		t.Errorf("%v failed without a quorum", failed)
	}
}
