package classtest

import (
	"hash/crc32"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
)

func signMessage(message []byte) []uint64 { return []uint64{uint64(crc32.ChecksumIEEE(message))} }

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
