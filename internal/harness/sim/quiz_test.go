package sim_test

import "testing"

// The committed scenario, with few viewers.
func TestQuizScenario(t *testing.T) {
	t.Parallel()
	loaded := loadPlan(t, "../../../scenarios/quiz.yaml").Scenario
	loaded.Classes[0].ViewerCount, loaded.Classes[1].ViewerCount = 60, 6
	loaded.Classes[0].Joins[1].Share = 0.1
	for index := range loaded.Classes[0].Quizzes {
		quiz := &loaded.Classes[0].Quizzes[index]
		quiz.Answers.Share, quiz.LateShare, quiz.SecondTapShare = 0.8, 0.2, 0.3
	}
	runOnOwnAndCleanLinks(t, loaded)
}
