package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// appendCountingMesh counts the bytes for node 3, and loses the first lossCount large messages.
type appendCountingMesh struct {
	link.Mesh
	sentSize, lossCount int
}

func (m *appendCountingMesh) Send(to link.Address, data []byte) {
	if to.Node == 3 && len(data) > maxAppendSize/2 && m.lossCount > 0 {
		m.lossCount--
		return
	}
	if to.Node == 3 {
		m.sentSize += len(data)
	}
	m.Mesh.Send(to, data)
}

func TestCatchUpSendsTheLogOnce(t *testing.T) {
	t.Parallel()
	for _, lossCount := range []int{0, 1, 5} {
		c := newTestCluster(t, 43, 3, 0)
		c.setIsolated(3, true, true)
		c.addLargeClasses(3)
		logSize := c.nodes[1].groups[0].snapshots.appliedSize
		mesh := &appendCountingMesh{Mesh: c.nodes[1].mesh, lossCount: lossCount}
		c.nodes[1].mesh = mesh
		c.killNode(2)
		// Node 3 answers five heartbeats before each append, as it does if they have waited behind the append on a slow link.
		c.disks[3].SetSyncLatency(5 * tickInterval)
		c.setIsolated(3, false, false)
		stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).submitRequest(newDraw(1))
		c.waitUntil(10*time.Second, "an answer to the stroke", func() bool { return stroke.isCompleted })
		if mesh.sentSize > logSize*5/4+min(lossCount, 1)*logSize/2 {
			t.Errorf("lossCount %d: node 3 was sent %d bytes for a log of %d", lossCount, mesh.sentSize, logSize)
		}
		c.requireEqualReplicas()
	}
}
