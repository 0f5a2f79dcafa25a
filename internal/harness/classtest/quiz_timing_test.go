package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// requireOutcome waits for the final answer to the request sequence, and requires the refusal expected.
func (p *person) requireOutcome(sequence uint32, expected class.Refusal) {
	p.cluster.t.Helper()
	p.cluster.waitUntil("the request is answered", 10*time.Second, func() bool {
		return p.answers[sequence].Outcome != 0 && p.answers[sequence].Outcome != class.OutcomePending
	})
	p.failIf(p.answers[sequence].Refusal != expected, "unexpected answer", p.answers[sequence])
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
			for index, tapAfter := range []time.Duration{test.after + time.Second/10, duration - time.Second/2, duration + time.Second} {
				c.RunUntil(openedAt + tapAfter)
				students[index].requireOutcome(students[index].tapOption(correctChoice), []class.Refusal{2: class.RefusalQuizClosed}[index])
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
	c, teacher := stepOnlyCoreDuringQuiz(t, withWallClock, 0)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "a quiz of 20 s has closed within 15 s", teacher.state.Prompts)
	c.RunFor(7 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "a quiz of 20 s is open after 22 s", teacher.state.Prompts)
}

func TestQuizKeepsItsDurationThroughAStepOfItsOnlyCore(t *testing.T) {
	c, teacher := stepOnlyCoreDuringQuiz(t, clusterOptions{}, 1)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "a quiz of 20 s has closed within 15 s", teacher.state.Prompts)
	c.RunFor(7 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "a quiz of 20 s is open after 22 s", teacher.state.Prompts)
}

func TestPauseOfItsOnlyCoreExtendsAQuiz(t *testing.T) {
	for name, options := range map[string]clusterOptions{"no wall clock": {}, "wall clock": withWallClock} {
		t.Run(name, func(t *testing.T) { checkQuizThroughCorePause(t, options) })
	}
}

func checkQuizThroughCorePause(t *testing.T, options clusterOptions) {
	c, teacher := startClass(t, options)
	c.joinStudents(1, cleanLink)
	c.processes[secondCore].Kill()
	teacher.openQuiz(10 * time.Second)
	c.processes[firstCore].Pause()
	c.RunFor(5 * time.Second)
	c.processes[firstCore].Resume()
	c.RunFor(9 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase != class.QuizOpen, "the pause has not extended the quiz", teacher.state.Prompts)
	c.RunFor(2 * time.Second)
	teacher.failIf(teacher.state.Prompts.Quiz.Phase == class.QuizOpen, "the extension exceeds the pause", teacher.state.Prompts)
}

func TestAnswerBeforePlayoutCountsFromTheJoin(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	id := teacher.openQuiz(5 * time.Second)
	openedAt := c.GetTime()
	for index, user := range []class.UserID{"timely", "late"} {
		c.RunUntil(openedAt + time.Duration(2+5*index)*time.Second)
		student := c.join(link.RoleStudent, user, cleanLink)
		sequence := student.submitRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: correctChoice})
		student.requireOutcome(sequence, []class.Refusal{0, class.RefusalQuizClosed}[index])
	}
}

func TestHistogramGetsAnAnswerThatOutlastsTheRevealAtItsRelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.setPartition(true, c.processes[floorNode], firstRelay)
	student.tapOption(correctChoice)
	c.RunFor(attendance.MaxRevealWait)
	teacher.waitUntilQuizPhase(class.QuizRevealed)
	student.process.Kill()
	c.RunFor(15 * time.Second)
	c.setPartition(false, c.processes[floorNode], firstRelay)
	c.waitUntil("the answer is counted", 3*time.Second, func() bool {
		return teacher.state.Prompts.Quiz.Results.Counts[correctChoice-1] == 1
	})
}

func TestWaitingRequestsKeepTheirTimesAfterTheRelaysDeath(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.setFloorCutOff(true)
	sequences := []uint32{student.tapOption(correctChoice)}
	for range 2 {
		sequences = append(sequences, student.submitRequest(class.Request{Kind: class.RequestAskQuestion, Text: "Why?"}))
		c.RunFor(class.QuestionInterval + time.Second)
	}
	c.processes[student.getNode()].Kill()
	c.setFloorCutOff(false)
	for _, sequence := range sequences {
		student.requireOutcome(sequence, 0)
	}
}
