//go:build faults

package system

import (
	"context"
	"net/netip"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/namespace"
)

// changeMediaAddresses reloads only the other gateways and relays, as if each of nodes had missed or refused the reload.
func changeMediaAddresses(t *testing.T, cluster *localcluster.Cluster, nodes []*config.Node) {
	for _, node := range nodes {
		node.MediaAddress = netip.AddrPortFrom(node.MediaAddress.Addr(), 2000+uint16(node.ID))
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	for _, other := range append(cluster.Config.GetNodes(config.RoleGateway), cluster.Config.GetNodes(config.RoleRelay)...) {
		if !slices.Contains(nodes, other) {
			requireSuccess(t, cluster.ReloadNode(other.ID))
			waitUntil(t, other.Name+" has reloaded", func() bool { return readMetric(t, other, "classroom_config_reloads_total") > 0 })
		}
	}
}

func TestFaultTeacherJoinsBeforeTheCoresRestartAtNewAddresses(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, _ := startEmptyClass(t)
	changeMediaAddresses(t, cluster, cluster.Config.GetNodes(config.RoleCore))
	teacher := joinClass(t, cluster, "north", auth.RoleTeacher, "teacher")
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	requireSuccess(t, teacher.LowerAllHands(ctx))
}

func TestFaultStudentFollowsAllCoresAndRelaysToNewAddresses(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, _ := startEmptyClass(t)
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseAudience))
	nodes := append(cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)...)
	changeMediaAddresses(t, cluster, nodes)
	for _, node := range nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
		requireSuccess(t, cluster.StartNode(node.ID))
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	requireSuccess(t, student.RaiseHand(ctx))
}
