package sim_test

import (
	"testing"

	"zuhra.academy/classroom/internal/harness/scenario"
	"zuhra.academy/classroom/internal/harness/sim"
)

// The committed scenario, with few viewers. A p99 needs more samples than those give a lossy link class.
func TestQuizScenarioOnCleanLinks(t *testing.T) {
	t.Parallel()
	loaded := loadPlan(t, "../../../scenarios/quiz.yaml").Scenario
	loaded.Classes[0].ViewerCount, loaded.Classes[1].ViewerCount, loaded.Links = 60, 6, map[string]float64{"clean": 1}
	loaded.Classes[0].Joins[1].Share = 0.1
	for index := range loaded.Classes[0].Quizzes {
		quiz := &loaded.Classes[0].Quizzes[index]
		quiz.Answers.Share, quiz.LateShare, quiz.SecondTapShare = 0.8, 0.2, 0.3
	}
	plan := scenario.Expand(loaded)
	expectChecksPass(t, plan, runPlan(t, plan, sim.Options{}))
}
