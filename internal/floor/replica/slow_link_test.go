package replica

import (
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

// slowMesh has two connections to node 3, as the real mesh has. Each carries its messages in order, at bitsPerSecond.
type slowMesh struct {
	link.Mesh
	cluster            *testCluster
	bitsPerSecond      time.Duration
	idleAt, bulkIdleAt time.Duration
}

func (m *slowMesh) Send(to link.Address, data []byte)     { m.sendAfter(&m.idleAt, to, data) }
func (m *slowMesh) SendBulk(to link.Address, data []byte) { m.sendAfter(&m.bulkIdleAt, to, data) }

func (m *slowMesh) sendAfter(idleAt *time.Duration, to link.Address, data []byte) {
	if to.Node != 3 {
		m.Mesh.Send(to, data)
		return
	}
	data = slices.Clone(data)
	*idleAt = max(*idleAt, m.cluster.kernel.GetTime()) + time.Duration(len(data))*8*time.Second/m.bitsPerSecond
	m.cluster.kernel.Schedule(*idleAt, func() { m.Mesh.Send(to, data) })
}

func TestSlowCatchUpCausesNoElection(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 50, 3, 0)
	c.setIsolated(3, true, true)
	c.addLargeClasses(3)
	// Each connection gets half of a link of 10 Mbit/s.
	c.nodes[1].mesh = &slowMesh{Mesh: c.nodes[1].mesh, cluster: c, bitsPerSecond: 5e6}
	c.setIsolated(3, false, false)
	c.kernel.RunFor(200 * time.Millisecond)
	c.killNode(2)
	// Shard 1 needs one election, because node 2 was its leader.
	expectedSum := c.sumTerms(1) + 1
	stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).submitRequest(newDraw(1))
	c.waitUntil(10*time.Second, "an answer to the stroke", func() bool { return stroke.isCompleted })
	if electionCount := c.sumTerms(1) - expectedSum; electionCount > 0 {
		t.Errorf("the catch-up caused %d elections, expected none", electionCount)
	}
}

func TestTransferFillsMostOfALongLink(t *testing.T) {
	t.Parallel()
	for bitsPerSecond, classCount := range map[time.Duration]int{20e6: 12, 100e6: 48} {
		c := newTestCluster(t, 52, 3, 1)
		c.setIsolated(3, true, true)
		c.addLargeClasses(classCount)
		c.nodes[1].mesh = &slowMesh{Mesh: c.nodes[1].mesh, cluster: c, bitsPerSecond: bitsPerSecond}
		c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: 70*time.Millisecond - oneWayDelay})
		c.setIsolated(3, false, false)
		pending, term := &c.nodes[3].groups[0].transfer, c.getShardStatus(1).Term
		c.waitUntil(10*time.Second, "an offer", func() bool { return pending.offer != nil })
		elapsed := c.waitUntil(time.Minute, "the end of the transfer", func() bool { return pending.offer == nil })
		utilization := float64(classCount*chunkBatchSize*8) / float64(bitsPerSecond) / elapsed.Seconds()
		t.Logf("%d bit/s: utilization %.2f", bitsPerSecond, utilization)
		if c.requireEqualFiles(); utilization < 0.7 || c.getShardStatus(1).Term != term {
			t.Errorf("the utilization is below 0.7, or the term went from %d to %d", term, c.getShardStatus(1).Term)
		}
	}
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

func TestLogBacklogFillsMostOfALongLink(t *testing.T) {
	t.Parallel()
	for bitsPerSecond, classCount := range map[time.Duration]int{20e6: 12, 100e6: 32, 500e6: 96} {
		c := newTestCluster(t, 53, 3, 1<<30)
		c.setIsolated(3, true, true)
		c.addLargeClasses(classCount)
		c.nodes[1].mesh = &slowMesh{Mesh: c.nodes[1].mesh, cluster: c, bitsPerSecond: bitsPerSecond}
		c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: 70*time.Millisecond - oneWayDelay})
		c.setIsolated(3, false, false)
		leader, follower, term := c.nodes[1].groups[0], c.nodes[3].groups[0], c.getShardStatus(1).Term
		c.waitUntil(10*time.Second, "the first large append", func() bool { return leader.election.followers[3].backlogIndex != 0 })
		elapsed := c.waitUntil(time.Minute, "the end of the backlog", func() bool { return follower.lastPosition == leader.lastPosition })
		utilization := float64(classCount*chunkBatchSize*8) / float64(bitsPerSecond) / elapsed.Seconds()
		t.Logf("%d bit/s: utilization %.2f", bitsPerSecond, utilization)
		if c.requireEqualReplicas(); utilization < 0.7 || c.getShardStatus(1).Term != term {
			t.Errorf("the utilization is below 0.7, or the term went from %d to %d", term, c.getShardStatus(1).Term)
		}
	}
}
