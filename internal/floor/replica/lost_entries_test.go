package replica

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/harness/netem"
)

// The kernel fails a run whose time stands still, which an unpaced exchange on a path without delay causes.
func TestLeaderPacesItsAppendsToAFollowerThatHasLostEntries(t *testing.T) {
	c := newTestCluster(t, 61, 5, 1, func(c *testCluster) {
		for region := 1; region < 5; region++ {
			c.kernel.SetRegionParams(0, region, netem.Params{})
		}
	})
	c.restartEmpty(1)
	c.waitUntil(3*time.Second, "the empty replica serves", func() bool { return c.isServing(1) })
	c.requireEqualReplicas()
}
