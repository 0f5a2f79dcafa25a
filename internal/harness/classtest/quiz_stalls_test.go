package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// checkRevealBesideStalls pauses the core without the teacher for stall in every 2 s. It returns an error if the reveal does not follow
// the teacher's close within 6 s.
func checkRevealBesideStalls(t *testing.T, stall time.Duration) error {
	const period, maxDelay = 2 * time.Second, 6 * time.Second
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.RunFor(4 * time.Second)
	id := teacher.openQuiz(0)
	student.waitUntilQuizPhase(class.QuizOpen)
	student.requireOutcome(student.tapOption(correctChoice), 0)
	teacher.commitRequest(class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	for range maxDelay / period {
		c.processes[secondCore].Pause()
		c.RunFor(stall)
		c.processes[secondCore].Resume()
		c.RunFor(period - stall)
	}
	phase := teacher.state.Prompts.Quiz.Phase
	if student.checkHears(teacher); phase != class.QuizRevealed {
		return fmt.Errorf("with stalls of %v in every %v, the quiz is unrevealed %v after its close", stall, period, maxDelay)
	}
	return nil
}

func TestRevealDoesNotWaitForAnUnusedCoreThatStalls(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			if err := checkRevealBesideStalls(t, stall); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestQuizKeepsItsDurationThroughAStepOfAnUnusedCoreAsTheOtherDies(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	student.allowsEarlyStamps = true
	c.RunFor(4 * time.Second)
	teacher.openQuiz(20 * time.Second)
	c.RunFor(2 * time.Second)
	c.processes[firstCore].Kill()
	c.processes[secondCore].StepClock(time.Minute)
	c.RunFor(10 * time.Second)
	student.requireOutcome(student.tapOption(correctChoice), 0)
}
