package classtest

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestBacklogOfHandChangesIsAcceptedAfterAFailover(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	student := c.join(link.RoleStudent, "student", cleanLink)
	c.RunFor(3 * time.Second)
	c.setPartition(true, c.processes[floorNode], firstRelay, secondRelay)
	var sequences []uint32
	for index := range 100 {
		if index == 70 {
			c.restartNodes(firstRelay, secondRelay)
			c.setPartition(false, c.processes[floorNode], firstRelay, secondRelay)
		}
		sequences = append(sequences, student.submitRequest(class.Request{Kind: class.RequestRaiseHand}))
		c.RunFor(200 * time.Millisecond)
	}
	c.RunFor(2 * time.Second)
	for _, sequence := range sequences {
		answer := student.answers[sequence]
		student.failIf(answer.Outcome != class.OutcomeAccepted, "a hand change within the rate limit is not accepted", answer)
	}
}
