package replica

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestNodeRefusesAStoreWithAGroupThatItNoLongerServes(t *testing.T) {
	c := newTestCluster(t, 33, 1, 0)
	c.killNode(1)
	config := c.config
	config.Self, config.Shards = 1, config.Shards[:1]
	if _, err := NewNode(config, c.disks[1], nil, rand.New(rand.NewPCG(1, 1))); err == nil || !strings.Contains(err.Error(), "group 1") {
		t.Errorf("error = %v, expected one that names group 1", err)
	}
}
