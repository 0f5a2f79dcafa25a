package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestOnlyAPauseOfACoreExtendsAQuiz(t *testing.T) {
	for name, test := range map[string]struct {
		paused   []link.NodeID
		expected class.QuizPhase
	}{
		"floor control and every core": {[]link.NodeID{floorNode, firstCore, secondCore}, class.QuizOpen},
		"floor control and one core":   {[]link.NodeID{floorNode, firstCore}, class.QuizOpen},
		"floor control":                {[]link.NodeID{floorNode}, class.QuizRevealed},
		"every core":                   {[]link.NodeID{firstCore, secondCore}, class.QuizOpen},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, withWallClock)
			teacher.openQuiz(20 * time.Second)
			c.RunFor(time.Second)
			for _, node := range test.paused {
				c.processes[node].Pause()
			}
			c.RunFor(20 * time.Second)
			for _, node := range test.paused {
				c.processes[node].Resume()
			}
			c.RunFor(17 * time.Second)
			teacher.failIf(teacher.state.Prompts.Quiz.Phase != test.expected, "unexpected phase after the pause", teacher.state.Prompts)
			c.RunFor(4 * time.Second)
			teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "the quiz has outlasted its duration", teacher.state.Prompts)
		})
	}
}

func TestQuizKeepsItsDurationThroughTwoStepsThatNoNodeConfirms(t *testing.T) {
	c, teacher := startClass(t, withWallClock)
	c.processes[secondCore].Kill()
	teacher.openQuiz(20 * time.Second)
	c.setFloorCutOff(true)
	for range 2 {
		c.RunFor(2 * time.Second)
		c.processes[firstCore].StepClock(time.Minute)
	}
	c.RunFor(time.Second)
	c.setFloorCutOff(false)
	c.RunFor(14 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "a quiz of 20 s has closed within 19 s", teacher.state.Prompts)
	c.RunFor(4 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "a quiz of 20 s is open after 23 s", teacher.state.Prompts)
}

func TestPauseOfAllNodesThatEndsBeforeTheCloseExtendsAQuiz(t *testing.T) {
	c, teacher := startClass(t, withWallClock)
	teacher.openQuiz(10 * time.Second)
	nodes := []link.NodeID{floorNode, firstCore, secondCore}
	for _, node := range nodes {
		c.processes[node].Pause()
	}
	c.RunFor(5 * time.Second)
	for _, node := range nodes {
		c.processes[node].Resume()
	}
	c.RunFor(9 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "the pause has not extended the quiz", teacher.state.Prompts)
	c.RunFor(2 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "the extension exceeds the pause", teacher.state.Prompts)
}
