package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/netem"
	"zuhra.academy/classroom/internal/link"
)

func TestTransferOutlastsElections(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 35, 3, 1)
	c.setIsolated(3, true, true)
	c.addLargeClasses(10)
	c.killNode(2)
	c.jobDuration = 200 * time.Millisecond
	stroke := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).submitRequest(newDraw(1))
	for roundCount := 0; !stroke.isCompleted; roundCount++ {
		if roundCount == 20 {
			t.Fatalf("after %d elections, node 3 has status %+v", roundCount, c.getShardStatus(3))
		}
		c.setIsolated(3, false, false)
		c.kernel.RunFor(2 * time.Second)
		c.setIsolated(3, true, true)
		c.kernel.RunFor(1500 * time.Millisecond)
	}
	c.setIsolated(3, false, false)
	c.requireEqualReplicas()
}

// countingBulkMesh counts the bytes of transfers on the ordered connection and on the other.
type countingBulkMesh struct {
	link.Mesh
	orderedSize, bulkSize int
}

func (m *countingBulkMesh) Send(to link.Address, data []byte) {
	if message, _ := floor.ParseMessage(data); message.Kind == floor.MessageParts {
		m.orderedSize += len(data)
	}
	m.Mesh.Send(to, data)
}

func (m *countingBulkMesh) SendBulk(to link.Address, data []byte) {
	m.bulkSize += len(data)
	m.Mesh.Send(to, data)
}

func TestTransferDoesNotShareTheConnectionOfHeartbeats(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 36, 3, 1)
	mesh := &countingBulkMesh{Mesh: c.nodes[1].mesh}
	c.nodes[1].mesh = mesh
	c.setIsolated(3, true, true)
	c.addLargeClasses(1)
	c.setIsolated(3, false, false)
	if c.requireEqualReplicas(); mesh.orderedSize > 0 || mesh.bulkSize < chunkBatchSize {
		t.Errorf("the transfer has sent %d ordered bytes and %d others", mesh.orderedSize, mesh.bulkSize)
	}
}

func TestSlowTransferRepeatsFewRequests(t *testing.T) {
	t.Parallel()
	const classCount = 10
	c := newTestCluster(t, 42, 3, 1)
	mesh := &countingBulkMesh{Mesh: c.nodes[1].mesh}
	c.nodes[1].mesh = mesh
	c.setIsolated(3, true, true)
	c.addLargeClasses(classCount)
	c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{Delay: partTimeout * 3 / 2})
	c.setIsolated(3, false, false)
	// Ticks keep a replica behind for as long as its path is slow.
	index := c.nodes[1].groups[0].appliedIndex
	c.waitUntil(20*time.Second, "the transfer ends", func() bool { return c.nodes[3].groups[0].appliedIndex >= index })
	c.kernel.GetNodePath(1, 3).SetParams(c.kernel.GetTime(), netem.Params{})
	if c.requireEqualReplicas(); mesh.bulkSize > classCount*chunkBatchSize*3/2 {
		t.Errorf("the transfer of %d MiB has sent %d bytes", classCount, mesh.bulkSize)
	}
}
