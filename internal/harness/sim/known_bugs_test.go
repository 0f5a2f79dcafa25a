package sim_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// findMiss returns the first miss of metric within seedCount seeds from the scenario's own. A violation of any safety
// metric fails the test.
func findMiss(t *testing.T, loaded *scenario.Scenario, seedCount int, metric string) (miss error) {
	for ; miss == nil && seedCount > 0; seedCount, loaded.Seed = seedCount-1, loaded.Seed+1 {
		plan := scenario.Expand(loaded)
		for _, c := range runPlan(t, plan, sim.Options{}).Evaluate(plan) {
			if c.Passed || !c.Enforced || c.SampleCount == 0 {
				continue
			}
			failure := fmt.Errorf("seed %d: %s (%s) = %v, expected %s %v", loaded.Seed, c.Metric, c.Scope, c.Value, c.Comparison, c.Limit)
			if c.Metric == metric {
				miss = errors.Join(miss, failure)
			} else if c.Safety {
				t.Error(failure)
			}
		}
	}
	return miss
}

func TestKnownMisses(t *testing.T) {
	t.Parallel()
	// The search ends at the first miss, so the later seeds cost nothing until a change of timing moves it.
	const directory, seedCount = "testdata/known-bugs/", 24
	for _, test := range []struct {
		bugID, path, metric string
	}{
		{bugID: "K48", path: directory + "board-behind-lossy-policer.yaml", metric: "unconverged_board"},
		{bugID: "K51", path: directory + "downloads-fill-deep-queue.yaml", metric: "path_recovery_violations"},
		{bugID: "K103", path: directory + "core-dies-without-recorders.yaml", metric: "recording_missing_audio"},
		{bugID: "K51", path: directory + "long-bursts-between-nodes.yaml", metric: "unconverged_audio"},
		{bugID: "K54", path: directory + "narrow-links-in-faults.yaml", metric: "speaker_heard_again_max"},
		{bugID: "K54", path: directory + "narrow-links-in-faults.yaml", metric: "video_resumed_max"},
		{bugID: "K55", path: directory + "speaker-audio-behind-strokes.yaml", metric: "narrow_speaker_audio_on_time"},
		{bugID: "K55", path: directory + "downlink-collapse-behind-deep-queue.yaml", metric: "teacher_audio_on_time"},
		{bugID: "K55", path: directory + "stage-at-100-kbits.yaml", metric: "stage_teacher_audio_on_time"},
		{bugID: "K55", path: directory + "strokes-at-100-kbits.yaml", metric: "teacher_audio_on_time"},
		{bugID: "K55", path: directory + "school-on-many-relays.yaml", metric: "offered_load"},
		{bugID: "K56", path: directory + "full-relays-lose-cpu-time.yaml", metric: "admitted_teacher_audio_on_time"},
		{bugID: "K57", path: directory + "handoff-skip-lossy-downlink.yaml", metric: "narrow_handoffs_without_skip"},
		{bugID: "K57", path: directory + "handoffs-on-varying-links.yaml", metric: "handoffs_without_gap"},
		{bugID: "K57", path: directory + "handoffs-on-varying-links.yaml", metric: "stage_audio_on_time"},
		{bugID: "K57", path: directory + "handoffs-on-varying-links.yaml", metric: "student_video_frozen"},
		{bugID: "K59", path: directory + "speaker-video-between-lossy-links.yaml", metric: "student_video_on_time"},
		{bugID: "K59", path: directory + "teacher-video-lossy-downlink.yaml", metric: "teacher_video_frozen"},
		{bugID: "K59", path: directory + "speaker-video-lossy-downlink.yaml", metric: "student_video_frozen"},
		{bugID: "K59", path: directory + "speaker-video-lossy-uplink.yaml", metric: "student_video_frozen"},
		{bugID: "K59", path: directory + "teacher-behind-policer.yaml", metric: "teacher_video_on_time"},
		{bugID: "K59", path: directory + "handoffs-on-varying-links.yaml", metric: "student_video_on_time"},
		{bugID: "K59", path: "../../../scenarios/narrow-stage.yaml", metric: "teacher_video_on_time"},
		{bugID: "K131", path: directory + "only-an-unlisted-relay-reaches-a-core.yaml", metric: "path_recovery_violations"},
		{bugID: "K142", path: directory + "drift-after-a-broken-blackout.yaml", metric: "voice_drift_p99"},
		{bugID: "K450", path: directory + "teacher-fails-over-in-long-stalls.yaml", metric: "repeated_teacher_failovers"},
		{bugID: "K451", path: directory + "video-freezes-in-long-stalls.yaml", metric: "teacher_video_frozen"},
		{bugID: "K452", path: directory + "inbound-partition-after-full-disks.yaml", metric: "writes_resumed_max"},
		{bugID: "K453", path: directory + "late-answer-behind-partition.yaml", metric: "quiz_answer_errors"},
	} {
		t.Run(test.bugID+"/"+filepath.Base(test.path), func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, test.path).Scenario
			knownbug.ExpectFailure(t, test.bugID, findMiss(t, loaded, seedCount, test.metric))
		})
	}
}

// These scenarios miss on about one seed in 100. After a change of timing, search 300 seeds before you call a bug fixed.
func TestKnownMissesOfRareSeeds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		bugID, path, metric string
		seed                uint64
	}{
		{bugID: "K454", path: "testdata/relays-with-lossy-input.yaml", metric: "unconverged_audio", seed: 61100154},
		{bugID: "K455", path: "testdata/regressions/video-after-heavy-loss.yaml", metric: "converged_video", seed: 30007410},
	} {
		t.Run(test.bugID, func(t *testing.T) {
			t.Parallel()
			loaded := loadPlan(t, test.path).Scenario
			loaded.Seed = test.seed
			knownbug.ExpectFailure(t, test.bugID, findMiss(t, loaded, 1, test.metric))
		})
	}
}
