package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
)

// slowMesh carries the messages for node 3 in order, at 10 Mbit/s.
type slowMesh struct {
	link.Mesh
	cluster *testCluster
	idleAt  time.Duration
}

func (m *slowMesh) Send(to link.Address, data []byte) {
	if to.Node != 3 {
		m.Mesh.Send(to, data)
		return
	}
	data = slices.Clone(data)
	m.idleAt = max(m.idleAt, m.cluster.kernel.GetTime()) + time.Duration(len(data))*8*time.Second/10e6
	m.cluster.kernel.Schedule(m.idleAt, func() { m.Mesh.Send(to, data) })
}

func TestSlowCatchUpCausesNoElection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 50, 3, 0)
	c.setIsolated(3, true, true)
	c.addLargeClasses(3)
	c.nodes[1].mesh = &slowMesh{Mesh: c.nodes[1].mesh, cluster: c}
	c.setIsolated(3, false, false)
	c.kernel.RunFor(200 * time.Millisecond)
	c.killNode(2)
	sumTerms := func() (sum uint64) {
		for _, status := range c.nodes[1].GetStatus() {
			sum += status.Term
		}
		return sum
	}
	initialSum := sumTerms()
	stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).submitRequest(newDraw(1))
	c.waitUntil(10*time.Second, "an answer to the stroke", func() bool { return stroke.isCompleted })
	var failure error
	if electionCount := sumTerms() - initialSum; electionCount > 0 {
		failure = fmt.Errorf("the catch-up caused %d elections, expected none", electionCount)
	}
	knownbug.ExpectFailure(t, "K50", failure)
}

func TestTransferResumesAtOnceAfterItsLeadersReelection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 51, 3, 1)
	c.setIsolated(3, true, true)
	c.addLargeClasses(3)
	c.killNode(2)
	c.setIsolated(3, false, false)
	pending := &c.nodes[3].groups[0].transfer
	c.waitUntil(10*time.Second, "an offer", func() bool { return pending.offer != nil })
	// Requests back off while the leader's jobs are suspended.
	c.nodes[1].groups[0].jobs.isRunning = true
	c.waitUntil(time.Minute, "the longest timeout", func() bool { return pending.timeout == maxPartTimeout })
	c.setIsolated(3, true, true)
	c.nodes[1].groups[0].jobs = jobQueue{}
	c.kernel.RunFor(1500 * time.Millisecond)
	c.setIsolated(3, false, false)
	c.waitUntil(3*time.Second, "the end of the transfer", func() bool { return pending.offer == nil })
}
