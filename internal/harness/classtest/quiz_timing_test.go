package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// requireOutcome waits for the final answer to the request sequence, and requires the refusal expected. An answer to a quiz
// must not be late.
func (p *person) requireOutcome(sequence uint32, expected class.Refusal) {
	p.cluster.t.Helper()
	answer := p.waitForAnswer(sequence)
	p.failIf(answer.Refusal != expected || answer.Quiz != nil && answer.Quiz.IsLate, "unexpected answer", []any{answer, answer.Quiz})
}

func (p *person) waitForAnswer(sequence uint32) class.Answer {
	p.cluster.t.Helper()
	p.cluster.waitUntil("the request is answered", 10*time.Second, func() bool {
		return p.answers[sequence].Outcome != 0 && p.answers[sequence].Outcome != class.OutcomePending
	})
	return p.answers[sequence]
}

func (c *cluster) setFloorCutOff(isCutOff bool) {
	c.setPartition(isCutOff, c.processes[floorNode], firstCore, secondCore, firstRelay, secondRelay)
}

func TestQuizKeepsItsDurationThroughAClockStep(t *testing.T) {
	const duration = 10 * time.Second
	for name, test := range map[string]struct {
		node        link.NodeID
		after, step time.Duration
	}{
		"teacher's core": {firstCore, 2 * time.Second, time.Minute},
		"other core":     {secondCore, 2 * time.Second, 4 * time.Second},
		"relay":          {firstRelay, 8 * time.Second, time.Hour},
		"at the opening": {firstRelay, 0, 7 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			students := c.joinStudents(3, cleanLink)
			for _, student := range students {
				student.allowsEarlyStamps = true
			}
			c.RunFor(4 * time.Second)
			teacher.openQuiz(duration)
			openedAt := c.GetTime() + students[0].GetStatus(students[0].host.GetInstant()).Delay
			c.RunFor(test.after)
			c.processes[test.node].StepClock(test.step)
			for index, tapAfter := range []time.Duration{test.after + time.Second/10, duration - time.Second/2, duration + maxRevealDelay} {
				c.RunUntil(openedAt + tapAfter)
				students[index].requireStored(students[index].tapOption(correctChoice), tapAfter > duration)
			}
			teacher.waitUntilQuizPhase(class.QuizRevealed)
			teacher.failIf(teacher.state.Prompts.Quiz.Results.Counts[correctChoice-1] != 2, "unexpected results", teacher.state.Prompts)
		})
	}
}

// stepOnlyCoreDuringQuiz returns 15 s into a quiz of 20 s.
func stepOnlyCoreDuringQuiz(t *testing.T, options clusterOptions, studentCount int) (*cluster, *person) {
	c, teacher := startClass(t, options)
	c.joinStudents(studentCount, cleanLink)
	c.processes[secondCore].Kill()
	teacher.openQuiz(20 * time.Second)
	c.RunFor(5 * time.Second)
	c.processes[firstCore].StepClock(time.Minute)
	c.RunFor(10 * time.Second)
	return c, teacher
}

func TestQuizWithoutStudentsKeepsItsDurationThroughAStepOfItsOnlyCore(t *testing.T) {
	_, teacher := stepOnlyCoreDuringQuiz(t, withWallClock, 0)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "a quiz of 20 s has closed within 15 s", teacher.state.Prompts)
	teacher.requireReveal(5*time.Second+maxRevealDelay, 0)
}

func TestQuizKeepsItsDurationThroughAStepOfItsOnlyCore(t *testing.T) {
	_, teacher := stepOnlyCoreDuringQuiz(t, clusterOptions{}, 1)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "a quiz of 20 s has closed within 15 s", teacher.state.Prompts)
	teacher.requireReveal(5*time.Second+maxRevealDelay, 0)
}

func TestWaitingRequestsOutlastTheRelaysDeath(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.setFloorCutOff(true)
	tap, sequences := student.tapOption(correctChoice), []uint32{}
	for range 2 {
		sequences = append(sequences, student.submitRequest(class.Request{Kind: class.RequestAskQuestion, Text: "Why?"}))
		c.RunFor(class.QuestionInterval + time.Second)
	}
	c.processes[student.getNode()].Kill()
	c.setFloorCutOff(false)
	for _, sequence := range sequences {
		student.requireOutcome(sequence, 0)
	}
	student.requireLateAnswerCounts(tap)
}

func TestAnswerBeforePlayoutCountsUntilTheReveal(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	id := teacher.openQuiz(5 * time.Second)
	openedAt := c.GetTime()
	for index, user := range []class.UserID{"timely", "late"} {
		c.RunUntil(openedAt + time.Duration(2+8*index)*time.Second)
		student := c.join(link.RoleStudent, user, cleanLink)
		sequence := student.submitRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: correctChoice})
		student.requireStored(sequence, user == "late")
	}
}
