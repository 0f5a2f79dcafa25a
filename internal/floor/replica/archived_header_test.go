package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/link"
)

// An interrupted transfer can leave one file with chunks of two replicas.
func TestRestartedReplicaArchivesTheSameBytes(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 52, 3, 1)
	c.addPerson(link.RoleTeacher, "teacher", c.cores[0]).requireAccepted(newDraw(1))
	c.kernel.RunFor(time.Second)
	c.nodes[3].groups[0].snapshots.isRequired = true
	c.kernel.RunFor(time.Second)
	c.killNode(3)
	c.startNode(3)
	c.addGateway(100).commitRequest(testRoute, class.Request{Kind: class.RequestEnd})
	c.requireEqualReplicas()
	c.waitUntil(2*EndedClassLifetime, "the board's file", func() bool {
		return c.disks[3].Pairs[string(newChunkKey(0, testRoute.ID, floor.BoardFile, 0))] != nil
	})
	c.requireEqualFiles()
}
