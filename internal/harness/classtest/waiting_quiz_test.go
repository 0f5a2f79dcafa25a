package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

// quizAttempt holds the times at which a student's page opened and closed a quiz, and the sequence number of the answer.
type quizAttempt struct {
	openedAt, closedAt time.Duration
	sequence           uint32
}

// updateAttempt taps the correct option answerDelay after the opening.
func (p *person) updateAttempt(attempt *quizAttempt, answerDelay time.Duration) {
	now, phase := p.cluster.GetTime(), p.state.Prompts.Quiz.Phase
	if phase == 0 {
		return
	}
	if attempt.openedAt == 0 {
		attempt.openedAt = now
	}
	if attempt.closedAt == 0 && phase != class.QuizOpen {
		attempt.closedAt = now
	}
	if attempt.sequence == 0 && now-attempt.openedAt >= answerDelay {
		attempt.sequence = p.tapOption(correctChoice)
	}
}

func TestWaitingStudentsGetTheWholeDurationOfAQuiz(t *testing.T) {
	const duration, tolerance = 8 * time.Second, 100 * time.Millisecond
	for _, isServedMeanwhile := range []bool{false, true} {
		t.Run(fmt.Sprint("served before the close ", isServedMeanwhile), func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			crowd := c.fillRelay(firstRelay)
			students := c.joinWaitingStudents("waiting-", 12, 90*time.Millisecond, cleanLink)
			teacher.openQuiz(duration)
			attempts := make([]quizAttempt, len(students))
			// Every third student answers after the reveal.
			isLate := func(index int) bool { return index%3 == 2 }
			runUntil := func(description string, isPending func(quizAttempt) bool) {
				c.waitUntil(description, 2*duration, func() bool {
					for index, student := range students {
						answerDelay := duration - tolerance
						if isLate(index) {
							answerDelay = duration + maxRevealDelay
						}
						student.updateAttempt(&attempts[index], answerDelay)
					}
					return !slices.ContainsFunc(attempts, isPending)
				})
			}
			runUntil("everyone has the quiz", func(a quizAttempt) bool { return a.openedAt == 0 })
			if isServedMeanwhile {
				for _, student := range crowd {
					student.host.Call(student.Close)
				}
			}
			runUntil("everyone has answered", func(a quizAttempt) bool { return a.sequence == 0 || a.closedAt == 0 })
			for index, student := range students {
				student.failIf(student.IsWaitingForRelay() == isServedMeanwhile, "unexpected class state", student.getClassState())
				student.waitUntilQuizPhase(class.QuizRevealed)
				student.requireStored(attempts[index].sequence, isLate(index))
				if shown := attempts[index].closedAt - attempts[index].openedAt; shown < duration {
					t.Errorf("student %d had the quiz for %v, expected %v", index, shown, duration)
				}
			}
		})
	}
}
