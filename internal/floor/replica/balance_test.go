package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func TestSlowReplicaLeadsAgainOnlyAfterATimelyWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, 3, 0)
	teacher, slow := c.addPerson(link.RoleTeacher, "teacher", c.cores[0]), c.findLeader()
	c.disks[slow].SetSyncLatency(stallTimeout * 9 / 10)
	teacher.requireAccepted(newDraw(1))
	c.kernel.RunFor(3 * time.Second)
	for range 200 {
		if c.kernel.RunFor(100 * time.Millisecond); c.getShardStatus(slow).IsLeader {
			t.Fatalf("node %d leads again with its slow disk", slow)
		}
	}
	c.disks[slow].SetSyncLatency(syncLatency)
	teacher.requireAccepted(newDraw(2))
	c.waitUntil(20*time.Second, "return of the leadership", func() bool { return c.findLeader() == slow })
}
