package sim_test

import "testing"

func TestTeacherIsHeardThroughTheCollapseOfADownlink(t *testing.T) {
	t.Parallel()
	const seedCount = 4
	if err := findMiss(t, loadPlan(t, "testdata/downlink-collapse.yaml").Scenario, seedCount, "teacher_audio_on_time"); err != nil {
		t.Error(err)
	}
}
