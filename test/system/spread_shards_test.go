package system

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/link"
)

func TestInitSpreadsShardsOverFloorNodesAndRegions(t *testing.T) {
	t.Parallel()
	var machines strings.Builder
	for index := range 13 {
		fmt.Fprintf(&machines, " m%d,region-%d,127.0.0.%d", index, index%3, index+1)
	}
	for flags, expected := range map[string]string{"--floor-nodes 14": "each machine", "--floor-nodes 13 --shards 1": "without a group"} {
		if output, err := runCommand(t, t.TempDir(), "init "+flags+machines.String()); err == nil || !strings.Contains(output, expected) {
			t.Errorf("init %s: error = %v, output = %q, expected %q", flags, err, output, expected)
		}
	}
	directory := t.TempDir()
	requireValue(runCommand(t, directory, "init --floor-nodes 10 --shards 7"+machines.String()))
	cluster := requireValue(config.Load(filepath.Join(directory, config.FileName)))
	groupCounts := make(map[link.NodeID]int)
	for _, replicas := range append(cluster.Floor.Shards, cluster.Floor.Directory) {
		regionCounts := make(map[string]int)
		for _, id := range replicas {
			groupCounts[id]++
			regionCounts[cluster.Nodes[id-1].Region]++
		}
		if len(replicas) != 5 || max(regionCounts["region-0"], regionCounts["region-1"], regionCounts["region-2"]) > 2 {
			t.Errorf("group %v has the regions %v, expected five replicas and no majority", replicas, regionCounts)
		}
	}
	for _, id := range cluster.GetNodeIDs(config.RoleFloor) {
		if groupCounts[id] < 3 || groupCounts[id] > 5 {
			t.Errorf("node %d has %d of 8 groups, expected 3 to 5", id, groupCounts[id])
		}
	}
}

func TestEveryShardServesWithMoreFloorNodesThanReplicas(t *testing.T) {
	t.Parallel()
	nodes := localcluster.GetDefaultNodes()
	for range 5 {
		nodes = append(nodes, localcluster.NodeSpec{Role: config.RoleFloor, Region: "south"})
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	admin, isUsed := cluster.GetAdminClient(), make(map[uint8]bool)
	for index := 0; len(isUsed) < len(cluster.Config.Floor.Shards); index++ {
		created := requireValue(admin.CreateClass(t.Context(), api.CreateClassRequest{Name: fmt.Sprint("class-", index)}))
		requireSuccess(t, admin.BanStudent(t.Context(), created.Name, "student"))
		isUsed[created.Shard] = true
	}
}
