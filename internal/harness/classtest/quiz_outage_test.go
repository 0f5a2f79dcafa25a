package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/hands"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

func TestRevealAfterAnOutageWaitsForNoRelayThatMissedTheQuiz(t *testing.T) {
	for name, isKilled := range map[string]bool{"idle relay": false, "dead relay": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.joinWithConfig(link.RoleStudent, "stays", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
			leaver := c.joinWithConfig(link.RoleStudent, "leaves", cleanLink, participant.Config{Relays: []link.NodeID{secondRelay}})
			c.RunFor(3 * time.Second)
			leaver.host.Call(leaver.Close)
			if c.RunFor(3 * time.Second); isKilled {
				c.processes[secondRelay].Kill()
			}
			c.RunFor(hands.ExpiryDuration)
			teacher.openQuiz(5 * time.Second)
			c.setFloorCutOff(true)
			c.RunFor(12 * time.Second)
			c.setFloorCutOff(false)
			teacher.requireReveal(class.RevealDelay, 0)
		})
	}
}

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

func checkCloseAfterRejoin(t *testing.T, hasQuorumAtRestart bool, restartedCores ...link.NodeID) error {
	c, student := openQuizWithoutFinalStamp(t)
	expected := student.state.Prompts.Quiz.ClosesAt
	c.restartNodes(restartedCores...)
	c.setFloorCutOff(!hasQuorumAtRestart)
	c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	c.setFloorCutOff(false)
	c.waitUntil("the quiz closes", 25*time.Second, func() bool { return student.state.Prompts.Quiz.Phase != class.QuizOpen })
	if extension := student.state.Prompts.Quiz.ClosesAt.Sub(expected); extension != 0 {
		return fmt.Errorf("the close has moved by %v", extension)
	}
	return nil
}

func TestTeachersRejoinKeepsTheCloseThatStudentsSaw(t *testing.T) {
	if err := checkCloseAfterRejoin(t, false); err != nil {
		t.Error(err)
	}
}

func TestQuizKeepsItsCloseAlthoughTheCoresLoseItsStamp(t *testing.T) {
	if err := checkCloseAfterRejoin(t, false, firstCore, secondCore); err != nil {
		t.Error(err)
	}
}

// The log does not show whether anybody saw the quiz before the cores failed, so the quiz gets its whole duration again.
func TestQuizThatNoCoreRecoversHasItsDurationAndOneFinalClose(t *testing.T) {
	c, student := openQuizWithoutFinalStamp(t)
	firstClose := student.state.Prompts.Quiz.ClosesAt
	c.restartNodes(firstCore, secondCore)
	c.setFloorCutOff(false)
	teacher := c.join(link.RoleTeacher, "teacher", cleanLink)
	c.RunFor(3 * time.Second)
	c.waitUntil("the quiz closes", 25*time.Second, func() bool { return student.state.Prompts.Quiz.Phase != class.QuizOpen })
	finalClose := student.state.Prompts.Quiz.ClosesAt
	student.failIf(finalClose < firstClose, "the quiz has closed early", student.state.Prompts)
	c.RunFor(15 * time.Second)
	for _, viewer := range []*person{teacher, student} {
		quiz := viewer.state.Prompts.Quiz
		viewer.failIf(quiz.Phase != class.QuizRevealed || quiz.ClosesAt != finalClose, "expected a reveal with the final close", quiz)
	}
}
