package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// openQuizWithoutFinalStamp returns a student who sees a quiz whose stamp has not reached floor control. The teacher has crashed.
func openQuizWithoutFinalStamp(t *testing.T) (*cluster, *person) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	student.allowsEarlyStamps = true
	quiz := class.Quiz{Text: "?", Options: []string{"a", "b"}, Duration: 20 * time.Second}
	sequence := teacher.submitRequest(class.Request{Kind: class.RequestOpenQuiz, Quiz: &quiz, Choice: 1})
	c.RunFor(2 * cleanLink.Delay)
	c.setFloorCutOff(true)
	student.waitUntilQuizPhase(class.QuizOpen)
	teacher.failIf(teacher.answers[sequence].Outcome == class.OutcomeAccepted, "the stamp is final", teacher.answers[sequence])
	teacher.process.Kill()
	return c, student
}

func TestQuizKeepsItsDurationAlthoughItsFirstStampIsLost(t *testing.T) {
	for name, test := range map[string]struct {
		restartedCores     []link.NodeID
		hasQuorumAtRestart bool
	}{
		"the teacher rejoins":                {},
		"the cores restart without a quorum": {restartedCores: []link.NodeID{firstCore, secondCore}},
		"the cores restart with a quorum":    {restartedCores: []link.NodeID{firstCore, secondCore}, hasQuorumAtRestart: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, student := openQuizWithoutFinalStamp(t)
			endsAt := c.GetTime() + student.state.Prompts.Quiz.Quiz.Duration
			c.restartNodes(test.restartedCores...)
			c.setFloorCutOff(!test.hasQuorumAtRestart)
			teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
			c.RunFor(3 * time.Second)
			c.setFloorCutOff(false)
			c.RunUntil(endsAt)
			student.requireOutcome(student.tapOption(correctChoice), 0)
			teacher.requireReveal(10*time.Second, 1)
		})
	}
}
