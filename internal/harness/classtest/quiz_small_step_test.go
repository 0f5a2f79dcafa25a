package classtest

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

// checkLastTapCounts steps the clock of the teacher's core by step during a quiz. It returns an error if a tap is refused although
// the student's playout has shown the quiz for 50 ms less than its duration.
func checkLastTapCounts(t *testing.T, step time.Duration) error {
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
	c.RunFor(3 * time.Second)
	answer := student.answers[sequence]
	if answer.Refusal == class.RefusalQuizClosed {
		return fmt.Errorf("after a step of %v, a tap %v before the end of the quiz's duration is refused as late", step, margin)
	}
	student.failIf(answer.Outcome != class.OutcomeAccepted, "unexpected answer", answer)
	return nil
}

func TestQuizKeepsItsDurationThroughASmallClockStep(t *testing.T) {
	for _, step := range []time.Duration{0, 200 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) {
			if err := checkLastTapCounts(t, step); err != nil {
				t.Error(err)
			}
		})
	}
	t.Run("140ms", func(t *testing.T) { knownbug.ExpectFailure(t, "K146", checkLastTapCounts(t, 140*time.Millisecond)) })
}
