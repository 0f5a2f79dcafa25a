package sim_test

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/check"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
	"zuhra.academy/classroom/internal/timeline"
)

// fullLineTemplate takes the workers of each relay, and the line's buffer.
const fullLineTemplate = `
duration: 30s
cluster: {regions: [west], floors: 1, cores: 1, relays_per_region: 2, workers_per_relay: %d}
link_classes: {school: {base: clean}, school-wifi: {base: fair, both: {cap: 20000000}}}
links: {school: 8, school-wifi: 2, clean: 1}
bottlenecks: [{name: school, links: [school, school-wifi], at: 7s, cap_per_student: 250000, %s}]
classes:
  - viewers: 55
    joins: [{at: 1s, over: 2s, share: 0.9}, {at: 16s, over: 4s, share: 0.1}]
    stage: {start: 4s, interval: 5s, stay: 6s..9s}
checks: {enforce: [{target: safety}, {target: T27}, {target: T3, links: [clean]}]}
`

func parseFullLine(t *testing.T, workerCount int, buffer string) *scenario.Scenario {
	loaded, err := scenario.Parse(fmt.Appendf(nil, fullLineTemplate, workerCount, buffer))
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func TestStudentsBehindAFullLineKeepTheTeachersAudio(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		buffer      string
		workerCount int
	}{{"queue: 100ms", 1}, {"queue: 1s", 1}, {"queue: 50ms, policer: true", 1}, {"queue: 100ms", 8}} {
		t.Run(fmt.Sprintf("%s, workers: %d", test.buffer, test.workerCount), func(t *testing.T) {
			t.Parallel()
			plan := scenario.Expand(parseFullLine(t, test.workerCount, test.buffer))
			expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
		})
	}
}

// The frozen time of one seed ranges from 6 to 22%, so the test pools the seeds.
func TestStudentsBehindAFullLineMostlyHaveAPicture(t *testing.T) {
	t.Parallel()
	loaded := parseFullLine(t, 1, "queue: 100ms")
	loaded.Checks.Enforce = []check.Rule{{Target: "T2", Metrics: []string{"teacher_video_frozen"}, Links: []string{"school"}}}
	loaded.Checks.Limits = map[string]float64{"teacher_video_frozen": 20}
	for _, miss := range listSuiteMisses(t, *loaded, missesLimit) {
		t.Error(miss)
	}
}

// Video once stayed off for up to 96 s after such downloads (K132).
func TestVideoReturnsSoonAfterOtherTrafficHasLeftTheLink(t *testing.T) {
	t.Parallel()
	const maxFreeze = 6 * time.Second
	plan := loadPlan(t, "testdata/short-downloads.yaml")
	shownAt, frameCount := map[class.UserID]timeline.Instant{}, 0
	runPlan(t, plan, sim.Options{ObserveFrame: func(frame check.FrameOutcome) {
		if !frame.IsTeacher || !frame.IsVideo {
			return
		}
		frameCount++
		previous, isKnown := shownAt[frame.Listener]
		isTooLong := isKnown && frame.Capture.Sub(previous) > maxFreeze
		if isTooLong {
			t.Errorf("the picture of %s was frozen for over %v", frame.Listener, maxFreeze)
		}
		if frame.IsOnTime || !isKnown || isTooLong {
			shownAt[frame.Listener] = max(previous, frame.Capture)
		}
	}})
	if frameCount < 4000 {
		t.Errorf("%d frames were due, expected at least 4,000", frameCount)
	}
}
