package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/report"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// requireStored waits for the outcome of the answer to a quiz with sequence, and requires that it is stored with the mark isLate.
func (p *person) requireStored(sequence uint32, isLate bool) {
	p.cluster.t.Helper()
	answer := p.waitForAnswer(sequence)
	p.failIf(answer.Outcome != class.OutcomeAccepted || answer.Quiz.IsLate != isLate, "unexpected answer", []any{answer, answer.Quiz})
}

// requireLateAnswerCounts requires that the student's correct answer with sequence is late, and counts once the teacher has accepted it.
func (p *person) requireLateAnswerCounts(sequence uint32) {
	p.cluster.t.Helper()
	p.requireStored(sequence, true)
	p.cluster.acceptOnlyLateAnswer(p.identity.User)
}

// acceptOnlyLateAnswer requires that the report has one late answer, which is a correct one of user to the first quiz, and accepts it.
func (c *cluster) acceptOnlyLateAnswer(user class.UserID) {
	c.t.Helper()
	page := c.readAttendancePage()
	quiz := page.Quizzes[0]
	if expected := []report.LateAnswer{{User: user, QuizID: quiz.ID, Choice: correctChoice}}; !slices.Equal(page.LateAnswers, expected) {
		c.t.Fatalf("the late answers are %+v, expected %+v", page.LateAnswers, expected)
	}
	c.gateway.Call(func(now timeline.Instant) {
		c.directory.SubmitRequest(now, c.route, class.Request{Kind: class.RequestAcceptLateAnswers, QuizID: quiz.ID}, func(error) {})
	})
	c.RunFor(time.Second)
	page = c.readAttendancePage()
	if count := page.Quizzes[0].Counts[correctChoice-1]; len(page.LateAnswers) > 0 || count != quiz.Counts[correctChoice-1]+1 {
		c.t.Fatalf("after the acceptance, the late answers are %+v and the quiz is %+v", page.LateAnswers, page.Quizzes[0])
	}
}

// answerBehindAPartition returns after the reveal of a quiz, whose only answer waits at relays that do not reach floor control.
func answerBehindAPartition(t *testing.T) (c *cluster, teacher, student *person, sequence uint32) {
	c, teacher = startClass(t, clusterOptions{})
	student = c.joinStudents(1, cleanLink)[0]
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	c.setPartition(true, student.process, firstCore, secondCore)
	sequence = student.tapOption(correctChoice)
	teacher.requireReveal(5*time.Second+maxRevealDelay, 0)
	return c, teacher, student, sequence
}

func TestAnswerThatWaitedAtACutOffRelayIsLateUntilItIsAccepted(t *testing.T) {
	for name, injectFault := range map[string]func(c *cluster, teacher, student *person){
		"at the same relay":    func(*cluster, *person, *person) {},
		"at the next relay":    func(c *cluster, _, student *person) { c.processes[student.getNode()].Kill() },
		"at restarted relays":  func(c *cluster, _, _ *person) { c.restartNodes(firstRelay, secondRelay) },
		"during the next quiz": func(_ *cluster, teacher, _ *person) { teacher.openQuiz(0) },
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher, student, sequence := answerBehindAPartition(t)
			injectFault(c, teacher, student)
			c.RunFor(2 * time.Second)
			c.setFloorCutOff(false)
			student.requireLateAnswerCounts(sequence)
		})
	}
}

func TestRelayDeliversTheLateAnswerOfAStudentWhoHasLeft(t *testing.T) {
	c, teacher, student, _ := answerBehindAPartition(t)
	student.process.Kill()
	c.RunFor(time.Minute)
	c.setFloorCutOff(false)
	c.RunFor(3 * time.Second)
	c.acceptOnlyLateAnswer(student.identity.User)
	results := teacher.state.Prompts.Quiz.Results
	teacher.failIf(results.Counts[correctChoice-1] != 1, "the histogram lacks the accepted answer", results)
}

func TestAnswerCountsThroughTheDeathOfItsRelay(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(4 * time.Second)
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.RunFor(5*time.Second - durationTolerance)
	c.processes[student.getNode()].Kill()
	student.requireOutcome(student.tapOption(correctChoice), 0)
}
