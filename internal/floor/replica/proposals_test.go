package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/sim/kernel"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// countingDisk counts writes, and the bytes of their values.
type countingDisk struct {
	*kernel.Disk
	writeCount, writtenSize *int
}

func (d countingDisk) StartWrite(now timeline.Instant, mutations []link.Mutation) {
	*d.writeCount++
	for _, mutation := range mutations {
		*d.writtenSize += len(mutation.Value)
	}
	d.Disk.StartWrite(now, mutations)
}

func TestHandsOfAStormShareRaftRounds(t *testing.T) {
	t.Parallel()
	const handCount, handInterval = 400, 5 * time.Millisecond
	for _, hasCleanLink := range []bool{false, true} {
		var writeCount int
		c := newTestCluster(t, 61, 3, 0, func(c *testCluster) {
			c.wrapDisk = func(disk *kernel.Disk) link.Disk { return countingDisk{disk, &writeCount, new(0)} }
		})
		c.kernel.RunFor(time.Second)
		writeCount = 0
		var hands []*trackedRequest
		for index := range handCount {
			student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("student", index)), c.cores[index%2])
			hands = append(hands, student.submitRequest(class.Request{Kind: class.RequestRaiseHand, HasCleanLink: hasCleanLink}))
			c.kernel.RunFor(handInterval)
		}
		for index := range 3 {
			student := c.addPerson(link.RoleStudent, class.UserID(fmt.Sprint("poor", index)), c.cores[0])
			hand := student.requireAccepted(class.Request{Kind: class.RequestRaiseHand, LinkQuality: class.LinkPoor})
			if limit := raftRound + 7*time.Millisecond; hand.latency > limit {
				t.Errorf("a hand from a poor link took %v, expected at most %v", hand.latency, limit)
			}
			c.kernel.RunFor(tickInterval - raftRound + time.Millisecond)
		}
		c.kernel.RunFor(time.Second)
		roundInterval, maxWait := 20*time.Millisecond, 25*time.Millisecond
		if hasCleanLink {
			roundInterval, maxWait = 40*time.Millisecond, 85*time.Millisecond
		}
		// The first hands of each client leave at once.
		if limit := 3 * int(handCount*handInterval/roundInterval+10); writeCount > limit {
			t.Errorf("hasCleanLink %t: three replicas made %d writes, expected at most %d", hasCleanLink, writeCount, limit)
		}
		for index, hand := range hands {
			if !hand.isCompleted || hand.latency > raftRound+maxWait {
				t.Fatalf("hasCleanLink %t: hand %d has completed = %t after %v", hasCleanLink, index, hand.isCompleted, hand.latency)
			}
		}
	}
}

// packetCountingMesh counts the messages of one instant to one node as one packet.
type packetCountingMesh struct {
	link.Mesh
	cluster *testCluster
	packets map[[2]int64]bool
}

func (m packetCountingMesh) Send(to link.Address, data []byte) {
	m.packets[[2]int64{int64(to.Node), int64(m.cluster.kernel.GetTime())}] = true
	m.Mesh.Send(to, data)
}

func TestHeartbeatResponsesShareThePacketsOfHeartbeats(t *testing.T) {
	t.Parallel()
	const tickCount, peerCount = 250, 2
	c := newTestCluster(t, 62, 3, 0)
	c.kernel.RunFor(10 * time.Second)
	mesh, termSum := packetCountingMesh{c.nodes[1].mesh, c, map[[2]int64]bool{}}, c.sumTerms(1)
	c.nodes[1].mesh = mesh
	c.kernel.RunFor(tickCount * tickInterval)
	packetCount := 0
	for packet := range mesh.packets {
		if c.nodes[link.NodeID(packet[0])] != nil {
			packetCount++
		}
	}
	if limit := tickCount * peerCount * 5 / 4; packetCount > limit || c.sumTerms(1) != termSum {
		t.Errorf("node 1 sent its peers %d packets in %d elections, expected at most %d in none", packetCount, c.sumTerms(1)-termSum, limit)
	}
}
