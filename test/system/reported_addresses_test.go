//go:build faults

package system

import (
	"context"
	"testing"
	"time"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	localcluster "zuhra.academy/classroom/internal/dev/cluster"
	"zuhra.academy/classroom/internal/harness/namespace"
)

func TestFaultStudentFollowsCoresAndRelaysThatSwapPorts(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	// renewalDuration exceeds the 3 s over which a node spreads its renewals.
	const renewalDuration = 6 * time.Second
	var nodes []localcluster.NodeSpec
	for _, role := range []config.Role{
		config.RoleGateway, config.RoleFloor, config.RoleCore, config.RoleCore, config.RoleRelay, config.RoleRelay,
	} {
		nodes = append(nodes, localcluster.NodeSpec{Role: role, Region: "north"})
	}
	cluster := requireValue(localcluster.Create(localcluster.Options{Directory: t.TempDir(), Binary: binaryPath, Nodes: nodes}))
	t.Cleanup(func() { requireSuccess(t, cluster.Stop()) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	requireSuccess(t, cluster.Start(ctx))
	requireValue(cluster.GetAdminClient().CreateClass(ctx, api.CreateClassRequest{Name: className}))
	token := requireValue(cluster.IssueToken(className, auth.RoleStudent, "student", ""))
	// A client from Connect asks no gateway for addresses, so it depends on the renewals.
	student, err := client.Connect(client.Options{}, func(fingerprint client.Fingerprint) (*client.JoinReply, error) {
		gateways := []*api.Client{{GatewayURL: cluster.GetGatewayURL("")}}
		reply, _, err := api.JoinAny(ctx, gateways, api.Request{Token: token, Fingerprint: fingerprint})
		return reply, err
	})
	requireSuccess(t, err)
	defer student.Close()
	requireSuccess(t, student.WaitForPhase(ctx, client.PhaseAudience))
	cores, relays := cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)
	for index, relay := range relays {
		cores[index].MediaAddress, relay.MediaAddress = relay.MediaAddress, cores[index].MediaAddress
	}
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	for _, node := range cluster.Config.Nodes {
		requireSuccess(t, cluster.ReloadNode(node.ID))
	}
	for index, relay := range relays {
		requireSuccess(t, cluster.KillNode(relay.ID))
		requireSuccess(t, cluster.KillNode(cores[index].ID))
		for _, node := range []*config.Node{cores[index], relay} {
			requireSuccess(t, cluster.StartNode(node.ID))
			requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
		}
		time.Sleep(renewalDuration)
	}
	requireSuccess(t, student.RaiseHand(ctx))
}

func TestFaultRestartedRelayReachesACoreThatMissedItsNewAddress(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	requireSuccess(t, checkRestartedRelayReachesCore(t, true))
}

func TestFaultRestartedRelayFindsACoresOldAddressWithoutAGateway(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	requireSuccess(t, checkRestartedRelayReachesCore(t, false))
}

func checkRestartedRelayReachesCore(t *testing.T, resumesGateway bool) error {
	ctx, cluster, _ := startEmptyClass(t)
	gateway, relay := cluster.Config.GetNodes(config.RoleGateway)[0], cluster.Config.GetNodes(config.RoleRelay)[0]
	changeMediaAddresses(t, cluster, cluster.Config.GetNodes(config.RoleCore))
	requireSuccess(t, cluster.KillNode(relay.ID))
	student := joinClass(t, cluster, "north", auth.RoleStudent, "student")
	// Without a gateway, the relay first dials the unbound address. That dial lasts 10 s unless it is restarted.
	requireSuccess(t, cluster.PauseNode(gateway.ID))
	requireSuccess(t, cluster.StartNode(relay.ID))
	requireSuccess(t, cluster.WaitUntilReady(ctx, relay.ID))
	waitUntil(t, "the relay has the class", func() bool { return readMetric(t, relay, "classroom_relay_class_count") > 0 })
	if resumesGateway {
		requireSuccess(t, cluster.ResumeNode(gateway.ID))
	}
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	return student.WaitForPhase(ctx, client.PhaseAudience)
}
