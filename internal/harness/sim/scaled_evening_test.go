package sim_test

import "testing"

func TestScaledEveningKeepsTheTeacherAudibleAndEverySafetyRow(t *testing.T) {
	t.Parallel()
	if err := findMiss(t, loadPlan(t, "testdata/scaled-peak-evening.yaml").Scenario, 1, "teacher_audio_on_time"); err != nil {
		t.Error(err)
	}
}
