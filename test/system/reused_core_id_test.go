//go:build faults

package system

import (
	"context"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/harness/namespace"
)

// A restore into another cluster can give a class's stored core the role of a relay.
func TestFaultTeacherJoinsAClassWhoseStoredCoreIsARelay(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, _ := startEmptyClass(t)
	core, relay := cluster.Config.GetNodes(config.RoleCore)[0], cluster.Config.GetNodes(config.RoleRelay)[0]
	nodes := []*config.Node{core, relay, cluster.Config.GetNodes(config.RoleGateway)[0]}
	for _, node := range nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
	}
	core.Role, relay.Role, relay.WorkerCount = config.RoleRelay, config.RoleCore, 0
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	// A floor node takes no stamp from a node that its cluster file calls a relay.
	reloadNodes(t, cluster)
	for _, node := range nodes {
		requireSuccess(t, cluster.StartNode(node.ID))
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	ctx, cancel := context.WithTimeout(ctx, 25*time.Second)
	defer cancel()
	if cores := teacher.GetClass().Cores; slices.Contains(cores[:], core.ID) {
		t.Errorf("the join reply has the cores %v, of which %d is a relay", cores, core.ID)
	}
	requireSuccess(t, teacher.LowerAllHands(ctx))
}
