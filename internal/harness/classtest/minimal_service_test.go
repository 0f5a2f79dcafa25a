package classtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
)

// startMinimalService returns students whose first relay has lost so much CPU time since their joins that it sends no video.
func startMinimalService(t *testing.T) (c *cluster, teacher *person, students []*person) {
	c, teacher = startClass(t, clusterOptions{})
	students = c.joinCrowd(24, 100*time.Millisecond, firstRelay, secondRelay)
	c.RunFor(6 * time.Second)
	c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowRelayCost.Multiply(1.8))
	c.RunFor(5 * time.Second)
	return c, teacher, slices.DeleteFunc(students, func(p *person) bool { return p.getNode() != firstRelay })
}

func TestMinimalServiceTakesFewPacketsAndSurvivesTheRelaysDeath(t *testing.T) {
	const seconds = 4
	c, teacher, students := startMinimalService(t)
	student := students[0]
	packetCount, shownCount := student.link.Up.GetStats().SentPackets, len(student.shown)
	c.RunFor(seconds * time.Second)
	// A student acknowledges 2.8 batches a second, and sends 1.3 consent checks and pings of its standby.
	if count := student.link.Up.GetStats().SentPackets - packetCount; count > 5*seconds || len(student.shown) != shownCount {
		t.Errorf("the student sent %d packets and got %d video frames, expected at most %d and 0", count, len(student.shown)-shownCount,
			5*seconds)
	}
	c.processes[firstRelay].Kill()
	c.RunFor(3 * time.Second)
	for _, student := range students {
		student.checkNoTeacherAudioLost()
	}
	student.checkHears(teacher)
}

func TestRefusedStudentIsToldAndAsksRarelyUntilThereIsRoom(t *testing.T) {
	for name, fillRelay := range map[string]func(*cluster) []*person{
		"late worker": func(c *cluster) []*person {
			c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowerRelayCost)
			crowd := c.joinCrowd(70, 250*time.Millisecond, firstRelay)
			c.RunFor(5 * time.Second)
			// The relay can no longer get back under its refusal's lag.
			c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowerRelayCost.Multiply(1.3))
			return crowd
		},
		"full waiting list": func(c *cluster) []*person {
			// The relay serves about 100 students, and lets as many wait.
			c.processes[firstRelay].GetHosts()[0].SetCPUCost(slowRelayCost.Multiply(0.5))
			return c.joinCrowd(240, 125*time.Millisecond, firstRelay)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, teacher := startClass(t, clusterOptions{})
			checkRefusal(t, c, teacher, fillRelay(c))
		})
	}
}

// checkRefusal joins a student to the first relay, which refuses students until crowd has left.
func checkRefusal(t *testing.T, c *cluster, teacher *person, crowd []*person) {
	c.RunFor(5 * time.Second)
	student := c.joinWithConfig(link.RoleStudent, "refused", cleanLink, participant.Config{Relays: []link.NodeID{firstRelay}})
	c.waitUntil("the student is told", 7*time.Second, func() bool { return student.getClassState() == participant.ClassFull })
	packetCount := student.link.Up.GetStats().SentPackets
	// These 20 s outlast the timeout of a dial.
	for range 200 {
		c.RunFor(100 * time.Millisecond)
		if student.state.Index != 0 || student.getClassState() != participant.ClassFull {
			t.Fatalf("the student has event %d and the class state %d, expected 0 and ClassFull",
				student.state.Index, student.getClassState())
		}
	}
	if count := student.link.Up.GetStats().SentPackets - packetCount; count > 60 {
		t.Errorf("the student sent %d packets in 20 s, expected at most 60", count)
	}
	for _, other := range crowd {
		other.host.Call(other.Close)
	}
	c.waitUntil("the student plays", 5*time.Second, func() bool { return len(student.played) > 0 })
	student.checkHears(teacher)
}

func TestMinimalServiceGivesNewStudentsOnBadLinksTheirAudio(t *testing.T) {
	// These are the first seconds on the worst link of the reference mix. T1 applies to the mean of all bad links.
	const maxMissedShare = 0.004
	c, _, _ := startMinimalService(t)
	badLink := netem.Params{Delay: 50 * time.Millisecond, LossRate: 0.4}
	frameCount, missedCount := 0, 0
	// Each student leaves before the relay can have measured the loss.
	for index := range 20 {
		config := participant.Config{Relays: []link.NodeID{firstRelay}}
		student := c.joinWithConfig(link.RoleStudent, class.UserID(fmt.Sprint("bad-", index)), badLink, config)
		// T16 allows a lossy link 3 s for its join.
		c.RunFor(3 * time.Second)
		student.played = nil
		c.RunFor(5 * time.Second)
		count := int(student.played[len(student.played)-1].Sequence-student.played[0].Sequence) + 1
		frameCount, missedCount = frameCount+count, missedCount+count-len(student.played)
		student.host.Call(student.Close)
	}
	if float64(missedCount) > maxMissedShare*float64(frameCount) {
		t.Errorf("the students missed %d of %d frames, expected a share of at most %v", missedCount, frameCount, maxMissedShare)
	}
}

func TestWaitingStudentKeepsTheConnectionOverALossyUplink(t *testing.T) {
	c, teacher, _, _ := startFullRelay(t)
	lossyLink := netem.Params{Delay: 30 * time.Millisecond, LossRate: 0.2}
	student := c.joinWaitingStudents("lossy-", 1, 0, lossyLink)[0]
	lossyLink.LossRate = 0.7
	student.link.Up.SetParams(c.GetTime(), lossyLink)
	for strokeID := range uint64(480) {
		teacher.submitRequest(makeDraw(1+strokeID, 0, 5))
		c.RunFor(250 * time.Millisecond)
		student.failIf(student.getNode() == 0, "has lost the connection at stroke", strokeID)
	}
}
