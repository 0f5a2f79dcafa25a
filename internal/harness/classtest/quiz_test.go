package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/timeline"
)

const correctChoice = 2

func (p *person) openQuiz(duration time.Duration) class.EventIndex {
	p.cluster.t.Helper()
	quiz := &class.Quiz{Text: "2 + 2?", Options: []string{"3", "4", "5"}, Duration: duration}
	return p.commitRequest(class.Request{Kind: class.RequestOpenQuiz, Quiz: quiz, Choice: correctChoice}).Index
}

func (p *person) waitUntilQuizPhase(phase class.QuizPhase) {
	p.cluster.t.Helper()
	p.cluster.waitUntil(string(p.identity.User)+" sees the quiz's phase", 15*time.Second, func() bool {
		return p.state.Prompts.Quiz.Phase >= phase
	})
}

// tapOption submits an answer and does not wait for its outcome.
func (p *person) tapOption(choice class.Choice) (sequence uint32) {
	p.host.Call(func(now timeline.Instant) {
		var err error
		sequence, err = p.Submit(now, class.Request{Kind: class.RequestAnswerQuiz, QuizID: p.state.Prompts.Quiz.ID, Choice: choice})
		p.failIf(err != nil, "Submit failed", err)
	})
	return sequence
}

func TestEveryDelayGetsTheSameTimeToAnswer(t *testing.T) {
	const duration = 5 * time.Second
	c, teacher := startClass(t, clusterOptions{})
	students := slices.Concat(c.joinStudents(2, cleanLink), c.joinStudents(2, badLink))
	teacher.promoteStudent(students[0])
	c.RunFor(5 * time.Second)
	if near, far := students[0].GetStatus(students[0].host.GetInstant()).Delay,
		students[2].GetStatus(students[2].host.GetInstant()).Delay; far-near < 600*time.Millisecond {
		t.Fatalf("the delays are %v and %v, expected a difference of 600 ms", near, far)
	}
	teacher.openQuiz(duration)
	// The last student taps at the reveal, and the others at the end of their own countdowns.
	openedAt, sequences := make([]time.Duration, len(students)), make([]uint32, len(students))
	c.waitUntil("everyone has tapped", 3*duration, func() bool {
		for index, student := range students {
			phase := student.state.Prompts.Quiz.Phase
			if openedAt[index] == 0 && phase != 0 {
				openedAt[index] = c.GetTime()
			}
			isDue := phase == class.QuizRevealed || index < 3 && phase != 0 && c.GetTime()-openedAt[index] >= duration
			if isDue && sequences[index] == 0 {
				sequences[index] = student.tapOption(correctChoice)
			}
		}
		return !slices.Contains(sequences, 0)
	})
	for index, student := range students {
		student.requireStored(sequences[index], index == 3)
	}
	results := students[3].state.Prompts.Quiz.Results
	students[3].failIf(results != class.QuizResults{Correct: correctChoice, Counts: [class.MaxOptionCount]uint32{0, 3}},
		"unexpected results", results)
}

func TestLateJoinerAndSecondDeviceSeeTheQuizWithoutItsResults(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	id := teacher.openQuiz(0)
	c.RunFor(4 * time.Second)
	phone := c.join(link.RoleStudent, "student", badLink)
	phone.waitUntilQuizPhase(class.QuizOpen)
	phone.commitRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: 3})
	teacher.commitRequest(class.Request{Kind: class.RequestCloseQuiz, QuizID: id})
	laptop := c.joinWithConfig(link.RoleStudent, "student", cleanLink, participant.Config{Relays: []link.NodeID{secondRelay}})
	laptop.waitUntilQuizPhase(class.QuizClosed)
	quiz := laptop.state.Prompts.Quiz
	laptop.failIf(quiz.Quiz.Text != "2 + 2?" || quiz.Results != class.QuizResults{}, "unexpected quiz before the reveal", quiz)
	answer := laptop.sendRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: correctChoice})
	laptop.failIf(answer.Refusal != class.RefusalAlreadyAnswered ||
		*answer.Quiz != class.QuizStatus{Choice: 3}, "unexpected answer", answer)

	// The reveal does not depend on the cores that have seen the close.
	c.restartNodes(firstCore, secondCore)
	laptop.waitUntilQuizPhase(class.QuizRevealed)
	results := laptop.state.Prompts.Quiz.Results
	laptop.failIf(results != class.QuizResults{Correct: correctChoice, Counts: [class.MaxOptionCount]uint32{0, 0, 1}},
		"unexpected results", results)
}

func TestQuestionReachesStudentsOnlyWhenPublished(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(2, cleanLink)
	author, other := students[0], students[1]
	author.commitRequest(class.Request{Kind: class.RequestAskQuestion, Text: "Почему?"})
	// The node's clock counts, whatever time the client names and whichever relay it uses.
	author = c.joinWithConfig(link.RoleStudent, author.identity.User, cleanLink, participant.Config{Relays: []link.NodeID{secondRelay}})
	answer := author.sendRequest(class.Request{Kind: class.RequestAskQuestion, Text: "Again?", Time: class.MaxStamp})
	author.failIf(answer.Refusal != class.RefusalTooManyQuestions, "unexpected answer to a second question", answer)
	c.RunFor(2 * time.Second)
	other.failIf(other.state.Index > other.state.Epoch.Index, "a question caused events", other.events)

	questions := teacher.commitRequest(class.Request{Kind: class.RequestListQuestions}).Questions.Questions
	teacher.failIf(len(questions) != 1 || questions[0].Text != "Почему?", "unexpected questions", questions)
	teacher.commitRequest(class.Request{Kind: class.RequestPublishQuestion, Question: questions[0].ID})
	c.RunFor(4 * time.Second)
	joiner := c.joinStudents(1, badLink)[0]
	c.waitUntil("the question is shown", 5*time.Second, func() bool {
		return other.state.Prompts.Question == questions[0] && joiner.state.Prompts.Question == questions[0]
	})
}

func TestRevealWaitsForAnswersInTransitAfterAClockStep(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	student.allowsEarlyStamps = true
	c.RunFor(4 * time.Second)
	teacher.openQuiz(10 * time.Second)
	c.RunFor(2 * time.Second)
	c.processes[secondCore].StepClock(time.Minute)
	c.RunFor(300 * time.Millisecond)
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	student.tapOption(correctChoice)
	c.RunFor(time.Second)
	c.setPartition(false, c.processes[floorNode], firstRelay, secondRelay)
	student.waitUntilQuizPhase(class.QuizRevealed)
	results := student.state.Prompts.Quiz.Results
	student.failIf(results.Counts[correctChoice-1] != 1, "the histogram lacks an answer from before the close", results)
}
