package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
)

// maxRevealDelay adds one tick, and the time in which a client gets the event, to class.RevealDelay.
const maxRevealDelay = class.RevealDelay + 1500*time.Millisecond

// requireReveal requires that the teacher gets the reveal within timeout, with expectedCount correct answers.
func (p *person) requireReveal(timeout time.Duration, expectedCount uint32) {
	p.cluster.t.Helper()
	quiz := &p.state.Prompts.Quiz
	p.failIf(quiz.Phase == class.QuizRevealed, "the quiz was revealed early", *quiz)
	p.cluster.waitUntil("the quiz is revealed", timeout, func() bool { return quiz.Phase == class.QuizRevealed })
	p.failIf(quiz.Results.Counts[correctChoice-1] != expectedCount, "unexpected counts", quiz.Results)
}

func TestRevealWaitsForNoRelayOrStudent(t *testing.T) {
	for name, test := range map[string]struct {
		losesRelay, losesStudent bool
	}{
		"no fault": {},
		"failover": {losesRelay: true},
		"missing":  {losesRelay: true, losesStudent: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			student := c.joinStudents(1, cleanLink)[0]
			c.RunFor(attendance.MaxReportDelay)
			if teacher.openQuiz(5 * time.Second); test.losesRelay {
				c.processes[student.getNode()].Kill()
			}
			if test.losesStudent {
				student.process.Kill()
			}
			teacher.requireReveal(5*time.Second+maxRevealDelay, 0)
		})
	}
}
