package classtest

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func (p *person) setOffline(isOffline bool) {
	p.cluster.setPartition(isOffline, p.process, firstRelay, secondRelay, firstCore, secondCore)
}

func TestHandThatIsLoweredAndRaisedOfflineQueuesAgain(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	students := c.joinStudents(2, cleanLink)
	for _, student := range students {
		student.commitRequest(class.Request{Kind: class.RequestRaiseHand})
	}
	// The first lowering is transmitted, and the second finds no connection.
	for _, delay := range []time.Duration{0, 12 * time.Second} {
		first := students[0]
		first.setOffline(true)
		c.RunFor(delay)
		first.submitRequest(class.Request{Kind: class.RequestLowerHand})
		c.RunFor(4 * time.Second)
		sequence := first.submitRequest(class.Request{Kind: class.RequestRaiseHand})
		first.setOffline(false)
		first.requireOutcome(sequence, 0)
		hands := teacher.commitRequest(class.Request{Kind: class.RequestListHands}).Hands
		if len(hands) != 2 || hands[1].User != first.identity.User {
			t.Fatalf("delay %v: hands are %v, expected %s last", delay, hands, first.identity.User)
		}
		slices.Reverse(students)
	}
}

func TestQuestionsThatAreSpacedOfflineAreAccepted(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	askQuestion := func(text string) uint32 {
		return student.submitRequest(class.Request{Kind: class.RequestAskQuestion, Text: text})
	}
	student.setOffline(true)
	expected, sequences := []string{"first", "second", "third"}, []uint32{}
	for _, text := range expected {
		c.RunFor(class.QuestionInterval)
		sequences = append(sequences, askQuestion(text))
	}
	early := askQuestion("too early")
	student.setOffline(false)
	c.RunFor(3 * class.QuestionInterval)
	student.requireOutcome(early, class.RefusalTooManyQuestions)
	for _, sequence := range sequences {
		student.requireOutcome(sequence, 0)
	}
	listed := teacher.commitRequest(class.Request{Kind: class.RequestListQuestions}).Questions.Questions
	if !slices.EqualFunc(listed, expected, func(question class.Question, text string) bool { return question.Text == text }) {
		t.Errorf("questions are %v, expected %v", listed, expected)
	}
}

func TestQuestionsKeepTheirOrderAfterALateOne(t *testing.T) {
	c, teacher := startClass(t, clusterOptions{})
	student := c.joinStudents(1, cleanLink)[0]
	c.setFloorCutOff(true)
	student.setOffline(true)
	expected := []string{"first", "second", "third"}
	for _, text := range expected {
		student.submitRequest(class.Request{Kind: class.RequestAskQuestion, Text: text})
		c.RunFor(4 * time.Second)
		student.setOffline(false)
		c.RunFor(7 * time.Second)
	}
	c.setFloorCutOff(false)
	c.RunFor(2 * class.QuestionInterval)
	listed := teacher.commitRequest(class.Request{Kind: class.RequestListQuestions}).Questions.Questions
	if !slices.EqualFunc(listed, expected, func(question class.Question, text string) bool { return question.Text == text }) {
		t.Errorf("questions are %v, expected %v", listed, expected)
	}
}
