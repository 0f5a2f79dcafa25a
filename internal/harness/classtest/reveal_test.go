package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

// requireReveal requires that the teacher gets the reveal within timeout, with expectedCount correct answers.
func (p *person) requireReveal(timeout time.Duration, expectedCount uint32) {
	p.cluster.t.Helper()
	quiz := &p.state.Prompts.Quiz
	p.failIf(quiz.Phase == class.QuizRevealed, "the quiz was revealed early", *quiz)
	p.cluster.waitUntil("the quiz is revealed", timeout, func() bool { return quiz.Phase == class.QuizRevealed })
	p.failIf(quiz.Results.Counts[correctChoice-1] != expectedCount, "unexpected counts", quiz.Results)
}

func TestRevealWaitsForAnAnswerAtACutOffRelay(t *testing.T) {
	for name, test := range map[string]struct{ isVisitReported, losesRelay, areCoresCutOff bool }{
		"known student":                      {isVisitReported: true},
		"unknown student":                    {},
		"dead relay":                         {isVisitReported: true, losesRelay: true},
		"unknown student, dead in an outage": {losesRelay: true, areCoresCutOff: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			c.join(link.RoleModerator, "moderator", cleanLink)
			c.RunFor(4 * time.Second)
			c.setPartition(!test.isVisitReported, c.processes[floorNode], firstRelay, secondRelay)
			student := c.joinStudents(1, cleanLink)[0]
			teacher.openQuiz(5 * time.Second)
			c.RunFor(2 * time.Second)
			c.setFloorCutOff(test.areCoresCutOff)
			c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
			c.setPartition(true, student.process, firstCore, secondCore)
			sequence := student.tapOption(correctChoice)
			if c.RunFor(time.Second); test.losesRelay {
				c.setPartition(true, student.process, firstRelay, secondRelay)
				c.restartNodes(firstRelay, secondRelay)
			}
			c.RunFor(7 * time.Second)
			if c.setFloorCutOff(false); test.losesRelay {
				c.RunFor(4 * time.Second)
				c.setPartition(false, student.process, firstRelay, secondRelay)
			}
			teacher.requireReveal(attendance.MaxRevealWait, 1)
			student.requireOutcome(sequence, 0)
		})
	}
}

func TestRevealWaitsOnlyForAStudentWhoIsMissing(t *testing.T) {
	const usualTime = 5*time.Second + class.RevealDelay + time.Second/2
	for name, test := range map[string]struct {
		losesRelay, losesStudent bool
		timeout                  time.Duration
	}{
		"no fault": {timeout: usualTime},
		"failover": {losesRelay: true, timeout: usualTime},
		"missing":  {losesRelay: true, losesStudent: true, timeout: usualTime + attendance.MaxRevealWait},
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
			teacher.requireReveal(test.timeout, 0)
		})
	}
}

func TestRevealCountsTheAnswersReceivedSoFar(t *testing.T) {
	c, teacher, student, sequence := startQuizWithoutQuorum(t)
	results := &teacher.state.Prompts.Quiz.Results
	teacher.failIf(results.Counts != [class.MaxOptionCount]uint32{}, "the reveal counts an answer that is not committed", *results)
	c.setPartition(false, c.processes[floorNode], firstRelay, secondRelay)
	student.requireOutcome(sequence, 0)
	c.waitUntil("the answer is counted", 3*time.Second, func() bool { return results.Counts[correctChoice-1] == 1 })
}
