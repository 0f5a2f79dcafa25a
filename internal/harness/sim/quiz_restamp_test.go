package sim_test

import "testing"

func TestTeachersRejoinAdmitsNoLateQuizAnswer(t *testing.T) {
	t.Parallel()
	const seedCount = 8
	loaded := loadPlan(t, "testdata/answer-after-clock-step.yaml").Scenario
	if err := findMiss(t, loaded, seedCount, "quiz_answer_errors"); err != nil {
		t.Error(err)
	}
}
