package replica

import (
	"fmt"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

func TestFollowerCatchesUpAfterAnOutageWhileItsGroupStaysBusy(t *testing.T) {
	const follower, requestInterval = link.NodeID(3), 5 * time.Millisecond
	faults := map[string]struct{ start, end func(*testCluster) }{
		"restart": {func(c *testCluster) { c.killNode(follower) }, func(c *testCluster) { c.startNode(follower) }},
		"partition": {
			func(c *testCluster) { c.setIsolated(follower, true, true) }, func(c *testCluster) { c.setIsolated(follower, false, false) },
		},
	}
	for name, fault := range faults {
		// The longer outage fills Raft's window.
		for _, duration := range []time.Duration{time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(name, " of ", duration), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 62, 3, 0)
				teacher := c.addPerson(link.RoleTeacher, "teacher", c.cores[0])
				runUnderLoad := func(duration time.Duration) {
					for range duration / requestInterval {
						teacher.submitRequest(class.Request{Kind: class.RequestLowerAllHands})
						c.kernel.RunFor(requestInterval)
					}
				}
				getCommit := func(id link.NodeID) uint64 { return c.nodes[id].groups[0].hardState.GetCommit() }
				runUnderLoad(time.Second)
				fault.start(c)
				runUnderLoad(duration)
				fault.end(c)
				runUnderLoad(time.Second)
				expected := getCommit(c.findLeader())
				if runUnderLoad(2 * time.Second); getCommit(follower) < expected {
					t.Errorf("the follower has committed index %d, expected at least %d", getCommit(follower), expected)
				}
			})
		}
	}
}
