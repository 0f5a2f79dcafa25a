package system

import (
	"net"
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
)

func TestReloadedNodesServeAtTheirOldAndNewMediaAddresses(t *testing.T) {
	t.Parallel()
	ctx, cluster, _ := startClass(t)
	nodes := append(cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)...)
	for _, node := range nodes {
		node.MediaAddress = netip.AddrPortFrom(node.MediaAddress.Addr().Next(), node.MediaAddress.Port())
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))

	blocked := nodes[len(nodes)-1]
	socket := requireValue(net.ListenUDP("udp", net.UDPAddrFromAddrPort(blocked.MediaAddress)))
	requireSuccess(t, cluster.ReloadNode(blocked.ID))
	waitUntil(t, "the relay has refused an address that is in use", func() bool {
		return readMetric(t, blocked, "classroom_config_reloads_total") == 1 &&
			readMetric(t, blocked, "classroom_config_last_reload_failed") == 1
	})
	requireSuccess(t, socket.Close())

	// The second reload finds the addresses bound.
	for range 2 {
		reloadNodes(t, cluster)
	}
	for _, node := range nodes {
		if readMetric(t, node, "classroom_config_last_reload_failed") != 0 {
			t.Fatalf("%s has refused its new media_address %v", node.Name, node.MediaAddress)
		}
		requireSuccess(t, probeTCP(node.MediaAddress))
	}
	joinClass(t, cluster, "north", auth.RoleStudent, "student").waitForAudio(t, teacherAuthor)
	requireSuccess(t, joinClass(t, cluster, "north", auth.RoleModerator, "moderator").LowerAllHands(ctx))
}

func TestRelayStartsWithASecondMediaAddress(t *testing.T) {
	t.Parallel()
	_, cluster, _ := startClass(t)
	relay := cluster.Config.GetNodes(config.RoleRelay)[0]
	relay.SecondMediaAddress = netip.AddrPortFrom(relay.MediaAddress.Addr().Next(), relay.MediaAddress.Port())
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.RestartNode(relay.ID))
	waitUntil(t, "the relay listens at both addresses", func() bool {
		return probeTCP(relay.MediaAddress) == nil && probeTCP(relay.SecondMediaAddress) == nil
	})
}
