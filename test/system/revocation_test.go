package system

import (
	"bytes"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/transport/mesh"
)

// startTwoGatewayCluster returns a cluster with two gateways, two relays and one node of each other role.
func startTwoGatewayCluster(t *testing.T) (cluster *localcluster.Cluster, secondGateway *config.Node) {
	var nodes []localcluster.NodeSpec
	for _, role := range []config.Role{
		config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleRelay, config.RoleRelay, config.RoleRecorder, config.RoleGateway,
	} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	cluster = requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	requireSuccess(t, cluster.Start(t.Context()))
	return cluster, cluster.Config.GetNodes(config.RoleGateway)[1]
}

func killMember(t *testing.T, member *localcluster.Member) {
	member.SendSignal(syscall.SIGKILL)
	waitUntil(t, "the member has exited", func() bool { return !member.IsRunning() })
}

// readMemberKeys returns the ticket keys in the state directory of the only enrolled node, or nil.
func readMemberKeys(t *testing.T, cluster *localcluster.Cluster) [][]byte {
	var cache struct {
		TicketKeys auth.TicketKeys `cbor:"4,keyasint"`
	}
	for _, path := range requireValue(filepath.Glob(filepath.Join(filepath.Dir(cluster.ConfigPath), "members", "*", "membership"))) {
		requireSuccess(t, floor.DecodeBody(requireValue(os.ReadFile(path)), &cache))
	}
	return cache.TicketKeys.Keys
}

func TestDeletedNodeIsRevokedEverywhereAndAnOutdatedGatewayCannotReadmitIt(t *testing.T) {
	t.Parallel()
	cluster, outdatedGateway := startTwoGatewayCluster(t)
	relay := cluster.Config.GetNodes(config.RoleRelay)[0]
	waitForOutput(t, cluster, "member list", relay.Name+` .* active`)
	original, edited := requireValue(os.ReadFile(cluster.ConfigPath)), *cluster.Config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(node config.Node) bool { return node.ID == relay.ID })
	requireSuccess(t, edited.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.ReloadNode(cluster.Config.Nodes[0].ID))
	for index := range edited.Nodes {
		waitUntil(t, edited.Nodes[index].Name+" has dropped the relay", func() bool {
			return readMetric(t, &edited.Nodes[index], "classroom_config_node_count") == float64(len(edited.Nodes))
		})
	}

	requireSuccess(t, os.WriteFile(cluster.ConfigPath, original, 0o644))
	requireSuccess(t, cluster.KillNode(outdatedGateway.ID))
	requireSuccess(t, os.Remove(cluster.Config.GetDataDirectory(outdatedGateway)+".membership"))
	requireSuccess(t, cluster.StartNode(outdatedGateway.ID))
	waitForOutput(t, cluster, "status", "on gateway-2, the cluster file lists "+relay.Name+", whose certificate is revoked")
	time.Sleep(2 * membership.SyncInterval)
	requireOutput(t, cluster, "member list", relay.Name+` .* revoked`)
}

func TestAddedNodesRegisterAndOnlyTheDeletionOfTheirEntryRevokesThem(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoGatewayCluster(t)
	gateway, previous := &cluster.Config.Nodes[0], requireValue(os.ReadFile(cluster.ConfigPath))
	reloadGateway := func(content []byte) {
		requireSuccess(t, os.WriteFile(cluster.ConfigPath, content, 0o644))
		count := readMetric(t, gateway, "classroom_config_reloads_total")
		requireSuccess(t, cluster.ReloadNode(gateway.ID))
		waitUntil(t, "the gateway has reloaded", func() bool { return readMetric(t, gateway, "classroom_config_reloads_total") > count })
	}
	requireOutput(t, cluster, "add added,north,127.0.0.1 --roles gateway", "gateway-3")
	added, current := requireValue(cluster.AdoptAddedNodes())[0], requireValue(os.ReadFile(cluster.ConfigPath))
	reloadGateway(current)
	requireSuccess(t, cluster.StartNode(added))
	waitForOutput(t, cluster, "member list", `gateway-3 .* active`)
	requireSuccess(t, cluster.WaitUntilReady(t.Context(), added))

	reloadGateway(previous)
	time.Sleep(2 * membership.SyncInterval)
	reloadGateway(current)
	waitForOutput(t, cluster, "member list", `gateway-3 .* active`)

	reloadGateway(current[:bytes.LastIndex(current, []byte("- id:"))])
	waitForOutput(t, cluster, "member list", `gateway-3 .* revoked`)
}

func TestCutOffGatewayGivesARevokedCoreNoKey(t *testing.T) {
	t.Parallel()
	cluster, cutOffGateway := startTwoGatewayCluster(t)
	token, _ := createJoinToken(t, cluster, config.RoleCore, time.Hour)
	core := startMember(t, cluster, config.RoleCore, token)
	name := waitForMember(t, cluster, core).Name
	waitUntil(t, "the gateway has cached the member", func() bool {
		return bytes.Contains(requireValue(os.ReadFile(cluster.Config.GetDataDirectory(cutOffGateway)+".membership")), []byte("member-1"))
	})
	leakedKeys := readMemberKeys(t, cluster)
	killMember(t, core)
	requireSuccess(t, cluster.KillNode(cutOffGateway.ID))
	requireOutput(t, cluster, "member revoke "+name, "Revoked")
	for _, step := range []string{"add", "use", "retire"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
	}

	requireSuccess(t, cluster.KillNode(cluster.Config.Nodes[0].ID))
	killNodes(t, cluster, config.RoleFloor)
	requireSuccess(t, cluster.StartNode(cutOffGateway.ID))
	requireSuccess(t, core.StartProcess())
	// The core asks each gateway twice.
	time.Sleep(5 * membership.SyncInterval)
	if keys := readMemberKeys(t, cluster); len(keys) == 0 || !slices.EqualFunc(keys, leakedKeys, bytes.Equal) {
		t.Error("the revoked core has the replacement key")
	}
}

func TestEnrolledNodeFollowsOnlyTheNewestTicketKeys(t *testing.T) {
	t.Parallel()
	cluster, _ := startTwoGatewayCluster(t)
	token, _ := createJoinToken(t, cluster, config.RoleCore, time.Hour)
	waitForMember(t, cluster, startMember(t, cluster, config.RoleCore, token))
	gateways := cluster.Config.GetNodes(config.RoleGateway)
	keyPath := filepath.Join(cluster.Config.SecretsDirectory, "ticket.key")
	original := requireValue(os.ReadFile(keyPath))
	var expectedKeys [][]byte
	hasExpectedKeys := func() bool { return slices.EqualFunc(readMemberKeys(t, cluster), expectedKeys, bytes.Equal) }
	// In one of the steps, the gateway that the node follows is the outdated one.
	for index, step := range []string{"add", "use"} {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
		requireSuccess(t, cluster.ReloadNode(gateways[index].ID))
		expectedKeys = requireValue(cluster.Config.LoadSharedKeys()).Tickets.EncodeKeys(true).Keys
		waitUntil(t, "the node has the keys of the step "+step, hasExpectedKeys)
	}

	requireSuccess(t, os.WriteFile(keyPath, original, 0o600))
	requireSuccess(t, cluster.ReloadNode(gateways[0].ID))
	waitForOutput(t, cluster, "status", "gateway-1 could not reload")
	requireSuccess(t, cluster.KillNode(gateways[1].ID))
	time.Sleep(4 * membership.SyncInterval)
	if !hasExpectedKeys() {
		t.Error("the node has returned to the keys of an outdated gateway")
	}
}

func TestOnlyAGatewaysCertificateCreatesAJoinToken(t *testing.T) {
	t.Parallel()
	cluster, secondGateway := startTwoGatewayCluster(t)
	floorNode := cluster.Config.GetNodes(config.RoleFloor)[0]
	proposeToken := func(node *config.Node) {
		requireSuccess(t, cluster.KillNode(node.ID))
		secrets := requireValue(cluster.Config.LoadSecrets(node))
		endpoint := requireValue(mesh.Listen(mesh.Config{
			ListenAddress: node.ControlAddress, Peers: map[link.NodeID]netip.AddrPort{floorNode.ID: floorNode.ControlAddress},
			Authority: secrets.Authority, Certificate: secrets.Certificate, Logger: slog.New(slog.DiscardHandler),
		}))
		t.Cleanup(endpoint.Close)
		token := membership.Token{ID: uint64(node.ID), Role: "core", ExpiryUnixSeconds: uint32(time.Now().Add(time.Hour).Unix())}
		command := directory.Command{Token: token.ID, Operation: directory.OperationMembership, Membership: &membership.Command{
			Changes: []membership.Change{{Kind: membership.ChangeCreateToken, Token: token}},
		}}
		proposal := floor.EncodeMessage(floor.MessageProposal, floor.DirectoryGroup, &command)
		endpoint.GetPort(0).Send(link.Address{Node: floorNode.ID}, proposal)
	}
	for _, role := range []config.Role{config.RoleRecorder, config.RoleCore, config.RoleRelay} {
		proposeToken(cluster.Config.GetNodes(role)[0])
	}
	time.Sleep(membership.SyncInterval)
	proposeToken(secondGateway)
	waitForOutput(t, cluster, "join-token list", enrolment.FormatTokenID(uint64(secondGateway.ID)))
	if tokens := requireValue(cluster.GetAdminClient().GetMembership(t.Context())).Tokens; len(tokens) != 1 {
		t.Errorf("tokens = %+v, expected only that of node %d", tokens, secondGateway.ID)
	}
}
