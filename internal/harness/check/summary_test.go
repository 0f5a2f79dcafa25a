package check

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/wire"
)

func copyThroughJSON[T any](t *testing.T, value *T) *T {
	t.Helper()
	encoding, err := json.Marshal(value)
	if err != nil {
		t.Fatal(err)
	}
	decoded := new(T)
	if err := json.Unmarshal(encoding, decoded); err != nil {
		t.Fatal(err)
	}
	return decoded
}

func TestSeparateProcessesGiveTheSameChecks(t *testing.T) {
	l := newLesson()
	l.teacher.deleteSteps(func(s *step) bool { return s.hands != nil })
	l.viewer.deleteSteps(matchCapture(0, 8, 9))
	l.viewer.delaySteps(40*time.Millisecond, matchStroke(20))

	var recorders []*Recorder
	var records []*ClassRecord
	for _, c := range l.getClients() {
		recorders = append(recorders, replayClients([]*client{c}, NewClassRecord("physics", l.media), new(Summary), false)...)
		records = append(records, copyThroughJSON(t, recorders[len(recorders)-1].config.Class))
	}
	merged := new(Summary)
	for index, r := range recorders {
		for _, other := range slices.Delete(slices.Clone(records), index, index+1) {
			r.config.Class.Merge(other)
		}
		r.Finish()
		merged.Merge(copyThroughJSON(t, r.config.Summary))
	}
	merged.AddAudit(recorders[0].config.Class)
	merged.AddRecordingAudit(recorders[0].config.Class, l.storeRecording())

	actual, expected := Evaluate(merged, getLessonPolicy()), l.evaluateChecks()
	if len(actual) != len(expected) {
		t.Fatalf("%d checks, expected %d", len(actual), len(expected))
	}
	for index := range expected {
		if expected[index].Metric == metrics[metricSnapshots].name {
			actual[index].SampleCount = expected[index].SampleCount // Only one record removes repeated snapshots.
		}
		if !reflect.DeepEqual(actual[index], expected[index]) {
			t.Errorf("merged %+v\nexpected %+v", actual[index], expected[index])
		}
	}
}

func TestMergeDetectsDifferentEvents(t *testing.T) {
	original, forked := newLesson(), newLesson()
	forked.viewer.findStep(matchStroke(8)).event.Board.Color++
	record, other, summary := NewClassRecord("physics", original.media), NewClassRecord("physics", forked.media), new(Summary)
	replayClients([]*client{original.teacher, original.student}, record, summary, false)
	replayClients([]*client{forked.viewer}, other, summary, false)
	record.Merge(other)
	summary.AddAudit(record)
	if c := findCheck(t, Evaluate(summary, getStrictPolicy()), metricEventOrder); c.Passed || !c.Enforced {
		t.Errorf("expected an enforced failure: %+v", c)
	}
}

func TestWindowsSeparateCohorts(t *testing.T) {
	l := newLesson()
	fault := interval{getInstant(24), getInstant(26)}
	l.viewer.windows, l.student.windows = map[string]interval{"affected": fault}, map[string]interval{"bystanders": fault}
	l.viewer.deleteSteps(matchCapture(0, 24, 25))
	values := map[string]float64{}
	for _, c := range l.evaluateChecks() {
		if c.Metric == metrics[metricTeacherAudio].name && c.Window != "" {
			values[c.Window] = c.Value
		}
	}
	if expected := map[string]float64{"affected": 50, "bystanders": 100, "faults of no target": 75}; !reflect.DeepEqual(values, expected) {
		t.Errorf("values = %v, expected %v", values, expected)
	}
}

func TestPolicySelectsEnforcedChecks(t *testing.T) {
	l := newLesson()
	l.viewer.config.Link.Class = "bad"
	l.viewer.deleteSteps(matchAudio(0, 8, 8.1))
	summary, run := new(Summary), l.computeSummary()
	for range 1000 {
		summary.Merge(run)
	}
	t1 := func(links ...string) []Rule {
		return []Rule{{Target: "T1", Links: links, Metrics: []string{"teacher_audio_on_time", "viewers_on_time"}}}
	}
	testCases := []struct {
		name     string
		policy   Policy
		expected bool
	}{
		{"other link class", Policy{Enforce: t1("clean")}, true},
		{"failing link class", Policy{Enforce: t1("bad")}, false},
		{"all link classes", Policy{Enforce: t1()}, false},
		{"replaced limit", Policy{Enforce: t1(), Limits: map[string]float64{"teacher_audio_on_time/bad": 99}}, true},
		{"limit of another link class", Policy{Enforce: t1(), Limits: map[string]float64{"teacher_audio_on_time/poor": 99}}, false},
		{"link class without samples", Policy{Enforce: t1("fair")}, false},
		{"required metric without samples", Policy{Enforce: []Rule{{Target: "T8"}}}, false},
		{
			"optional metric without samples",
			Policy{Enforce: []Rule{{Target: "T8"}}, Optional: []string{"hand_answer_p99", "hand_answer_errors"}},
			true,
		},
		{"failing metric", Policy{Enforce: []Rule{{Target: "T1", Metrics: []string{"teacher_audio_on_time"}}}}, false},
		{"other metric", Policy{Enforce: []Rule{{Target: "T1", Metrics: []string{"corrupt_frames"}}}}, true},
		{"metric of another target", Policy{Enforce: []Rule{{Target: "T4", Metrics: []string{"corrupt_frames"}}}}, false},
		{"unknown target", Policy{Enforce: []Rule{{Target: "T99"}}}, false},
		{"unknown metric", Policy{Limits: map[string]float64{"teacher_audio": 1}}, false},
	}
	for _, testCase := range testCases {
		if passed := HavePassed(EvaluateSuite(summary, testCase.policy)); passed != testCase.expected {
			t.Errorf("%s: HavePassed = %v, expected %v", testCase.name, passed, testCase.expected)
		}
	}
	if c := findCheck(t, Evaluate(summary, Policy{}), metricTeacherAudio); !strings.HasPrefix(c.Note, "viewer, at 7.200s") {
		t.Errorf("Note = %q, expected the viewer and the first lost frame's capture time", c.Note)
	}
}

func TestEmptySummaryFailsEveryEnforcedMetric(t *testing.T) {
	policy := getStrictPolicy()
	policy.Enforce = append(policy.Enforce, faultRules...)
	checks := Evaluate(new(Summary), policy)
	for _, m := range allMetrics {
		if !m.reportOnly && !m.mayLackSamples &&
			!slices.ContainsFunc(checks, func(c Check) bool { return c.Metric == m.name && c.Enforced && !c.Passed }) {
			t.Errorf("%s did not fail without samples", m.name)
		}
	}
}

func TestHistogramQuantileIsExact(t *testing.T) {
	var h Histogram
	for index := range 99 {
		h.addDuration(time.Duration(index)*time.Millisecond + 1)
	}
	h.addDuration(neverDuration)
	for quantile, expected := range map[float64]float64{0.5: 50, 0.99: 99, 1: MaxMilliseconds + 1} {
		if actual := h.getQuantile(quantile); actual != expected {
			t.Errorf("getQuantile(%v) = %v, expected %v", quantile, actual, expected)
		}
	}
}

// audioLoop holds the published audio of a teacher, and one viewer that plays it.
type audioLoop struct {
	publisher, viewer *Recorder
	frames            []wire.Frame
}

func newAudioLoop(frameCount int) *audioLoop {
	media := synth.GetReferenceMedia()
	record, summary := NewClassRecord("physics", media), new(Summary)
	loop := &audioLoop{
		publisher: NewRecorder(RecorderConfig{Class: record, Summary: summary, Author: 1, Teacher: true}),
		viewer: NewRecorder(
			RecorderConfig{Class: record, Summary: summary, Author: 2, Link: Link{Class: "clean", Downlink: outageTrace{}}},
		),
	}
	source := synth.NewAudioSource(media.Audio, synth.Origin{Author: 1}, 1, 1)
	for range frameCount {
		frame := source.GenerateFrame()
		loop.publisher.RecordPublished(frame, wire.StreamID{}, true)
		loop.frames = append(loop.frames, wire.Frame{Capture: getClassTime(frame.Capture), Payload: slices.Clone(frame.Payload)})
	}
	return loop
}

// playFrames calls Flush every 250 frames, which is 5 s.
func (l *audioLoop) playFrames() {
	now := getInstant(0.5)
	for index := range l.frames {
		l.viewer.PlayAudio(now, &l.frames[index], 1)
		if now = now.Add(wire.AudioFrameDuration); index%250 == 0 {
			l.viewer.Flush(now)
		}
	}
}

func TestFlushBoundsMemory(t *testing.T) {
	const hourFrameCount = 180_000
	loop := newAudioLoop(hourFrameCount)
	loop.playFrames()
	if tracks := loop.viewer.tracks; len(tracks) != 1 || cap(tracks[0].marks) > 1024 {
		t.Errorf("%d tracks and %d marks after an hour, expected 1 and at most 1024", len(tracks), cap(tracks[0].marks))
	}
}

// BenchmarkPlayAudio includes the payload's verification and the frame's share of Flush.
func BenchmarkPlayAudio(b *testing.B) {
	loop := newAudioLoop(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	loop.playFrames()
}
