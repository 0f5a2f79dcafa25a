package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// checkLastTapCounts steps the clock of the teacher's core by step during a quiz. A tap must count if
// the student's playout has shown the quiz for 50 ms less than its duration.
func checkLastTapCounts(t *testing.T, step time.Duration) {
	const duration, margin = 20 * time.Second, 50 * time.Millisecond
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	student.allowsEarlyStamps = true
	c.RunFor(4 * time.Second)
	teacher.openQuiz(duration)
	for deadline := c.GetTime() + time.Second; student.state.Prompts.Quiz.Phase != class.QuizOpen; c.RunFor(time.Millisecond) {
		if c.GetTime() > deadline {
			t.Fatal("the student does not see the quiz within 1 s")
		}
	}
	shownAt := c.GetTime()
	c.RunFor(time.Second)
	c.processes[firstCore].StepClock(step)
	c.RunUntil(shownAt + duration - margin)
	sequence := student.tapOption(correctChoice)
	student.requireOutcome(sequence, 0)
}

func TestQuizKeepsItsDurationThroughASmallClockStep(t *testing.T) {
	for _, step := range []time.Duration{0, 140 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) { checkLastTapCounts(t, step) })
	}
}
