package classtest

import (
	"hash/crc32"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/attendance"
	"zuhra.academy/classroom/internal/link"
)

func signMessage(message []byte) []uint64 { return []uint64{uint64(crc32.ChecksumIEEE(message))} }

// startQuizWithoutQuorum returns a student who has answered a closed quiz while no relay reaches floor control.
// The cores still do, so the quiz is revealed.
func startQuizWithoutQuorum(t *testing.T) (c *cluster, teacher, student *person, sequence uint32) {
	c, teacher = startClass(t, clusterOptions{})
	student = c.joinStudents(1, cleanLink)[0]
	c.RunFor(3 * time.Second)
	teacher.openQuiz(5 * time.Second)
	student.waitUntilQuizPhase(class.QuizOpen)
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	c.setPartition(true, student.process, firstCore, secondCore)
	sequence = student.tapOption(correctChoice)
	c.RunFor(attendance.MaxRevealWait)
	student.waitUntilQuizPhase(class.QuizRevealed)
	return c, teacher, student, sequence
}

func TestQuizAnswerThatWaitedAtARelayCountsAfterTheReveal(t *testing.T) {
	for name, losesRelay := range map[string]bool{"at the same relay": false, "at the next relay": true} {
		t.Run(name, func(t *testing.T) {
			c, teacher, student, sequence := startQuizWithoutQuorum(t)
			id := student.state.Prompts.Quiz.ID
			teacher.openQuiz(0)
			if losesRelay {
				c.processes[student.GetStatus(student.host.GetInstant()).Node].Kill()
			}
			c.RunFor(2 * time.Second)
			c.setPartition(false, c.processes[floorNode], firstRelay, secondRelay)
			c.RunFor(2 * time.Second)
			student.failIf(student.answers[sequence].Outcome != class.OutcomeAccepted, "the answer is not accepted",
				student.answers[sequence])
			counts := teacher.commitRequest(class.Request{Kind: class.RequestReadQuiz, QuizID: id}).Quiz.Results.Counts
			teacher.failIf(counts[correctChoice-1] != 1, "the answer is not counted", counts)
		})
	}
}

func TestBackdatedQuizAnswerIsRefusedAfterTheReveal(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	id := teacher.openQuiz(5 * time.Second)
	observer := c.joinStudents(1, cleanLink)[0]
	observer.waitUntilQuizPhase(class.QuizRevealed)
	// A client that has not started playout names position 0, which precedes the close.
	student := c.join(link.RoleStudent, "late", cleanLink)
	receipt := class.Receipt{Time: observer.state.Prompts.Quiz.ClosesAt - 1, Signature: 1}
	answer := student.sendRequest(class.Request{Kind: class.RequestAnswerQuiz, QuizID: id, Choice: correctChoice, Receipt: receipt})
	student.failIf(answer.Refusal != class.RefusalQuizClosed, "an answer with a forged receipt is not refused", answer)
}

func TestHandIsAnsweredAsPendingWithoutQuorum(t *testing.T) {
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.setPartition(true, c.processes[floorNode], firstCore, secondCore, firstRelay, secondRelay)
	sequence := student.submitRequest(class.Request{Kind: class.RequestRaiseHand})
	c.RunFor(500 * time.Millisecond)
	student.failIf(student.answers[sequence].Outcome != class.OutcomePending, "the hand is not pending after 500 ms",
		student.answers[sequence])
	c.setPartition(false, c.processes[floorNode], firstCore, secondCore, firstRelay, secondRelay)
	c.RunFor(time.Second)
	student.failIf(student.answers[sequence].Outcome != class.OutcomeAccepted, "the hand is not accepted", student.answers[sequence])
}

func TestEveryTapOfAnOutageIsAccepted(t *testing.T) {
	const tapCount = 61
	c, _ := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.setPartition(true, student.process, firstRelay, secondRelay)
	c.RunFor(7 * time.Second)
	var sequences []uint32
	for index := range tapCount {
		kind := []class.RequestKind{class.RequestRaiseHand, class.RequestLowerHand}[index%2]
		sequences = append(sequences, student.submitRequest(class.Request{Kind: kind}))
		c.RunFor(100 * time.Millisecond)
	}
	c.setPartition(false, student.process, firstRelay, secondRelay)
	c.RunFor(4 * time.Second)
	for _, sequence := range sequences {
		student.failIf(student.answers[sequence].Outcome != class.OutcomeAccepted, "a tap is not accepted", student.answers[sequence])
	}
	last := student.answers[sequences[tapCount-1]]
	student.failIf(last.HandCount != 1, "the hand is not raised", last)
}
