package system

import (
	"net/netip"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestConnectedTeacherLearnsTheNewAddressOfACore(t *testing.T) {
	t.Parallel()
	ctx, cluster, teacher := startClass(t)
	cores := cluster.Config.GetNodes(config.RoleCore)
	moved := cores[0]
	requireSuccess(t, cluster.KillNode(moved.ID))
	moved.MediaAddress = netip.AddrPortFrom(moved.MediaAddress.Addr().Next(), moved.MediaAddress.Port())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.StartNode(moved.ID))
	requireSuccess(t, cluster.WaitUntilReady(ctx, moved.ID))
	reloadNodes(t, cluster)
	// A reload renews every person within three seconds.
	time.Sleep(3 * time.Second)
	requireSuccess(t, cluster.KillNode(cores[1].ID))
	waitUntil(t, "the teacher uses the moved core", func() bool { return requireValue(teacher.GetStatus()).Node == moved.ID })
	joinClass(t, cluster, "north", auth.RoleStudent, "student").waitForAudio(t, teacherAuthor)
}

func TestRestartedRelaysGiveATeacherTheNewAddressesOfAllCores(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	nodes := append(cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)...)
	for _, node := range nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
		if node.Role == config.RoleCore {
			node.MediaAddress = netip.AddrPortFrom(node.MediaAddress.Addr().Next(), node.MediaAddress.Port())
		}
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	for _, node := range nodes {
		requireSuccess(t, cluster.StartNode(node.ID))
	}
	joinClass(t, cluster, "north", auth.RoleStudent, "student").waitForAudio(t, teacherAuthor)
}

func TestRelayReachesCoresThatHaveYetToRestartAtTheirNewAddresses(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	for _, core := range cluster.Config.GetNodes(config.RoleCore) {
		core.MediaAddress = netip.AddrPortFrom(core.MediaAddress.Addr().Next(), core.MediaAddress.Port())
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	for _, relay := range cluster.Config.GetNodes(config.RoleRelay) {
		requireSuccess(t, cluster.ReloadNode(relay.ID))
		waitUntil(t, "the relay has reloaded", func() bool { return readMetric(t, relay, "classroom_config_reloads_total") > 0 })
	}
	joinClass(t, cluster, "north", auth.RoleStudent, "student").waitForAudio(t, teacherAuthor)
}
