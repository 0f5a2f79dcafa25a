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

// connectStudents returns two clients of client.Connect. One knows the gateway from its options, and one from the join reply.
func connectStudents(t *testing.T) (context.Context, *localcluster.Cluster, []*client.Client) {
	ctx, cluster, issueToken := startEmptyClass(t)
	gateway := cluster.Config.GetNodes(config.RoleGateway)[0]
	connectStudent := func(token string, options client.Options) *client.Client {
		student := requireValue(client.Connect(options, func(fingerprint client.Fingerprint) (*client.JoinReply, error) {
			return (&api.Client{GatewayURL: gateway.GetURL()}).Join(ctx, api.Request{Token: token, Fingerprint: fingerprint})
		}))
		t.Cleanup(student.Close)
		requireSuccess(t, student.WaitForPhase(ctx, client.PhaseAudience))
		return student
	}
	configured := connectStudent(issueToken(auth.RoleStudent, "options"), client.Options{FallbackGatewayURLs: []string{gateway.GetURL()}})
	gateway.PublicURL = gateway.GetURL()
	requireSuccess(t, cluster.Config.Save(cluster.ConfigPath))
	reloadNodes(t, cluster)
	return ctx, cluster, []*client.Client{configured, connectStudent(issueToken(auth.RoleStudent, "default"), client.Options{})}
}

func killAndRestartNodes(ctx context.Context, t *testing.T, cluster *localcluster.Cluster, nodes []*config.Node) {
	for _, node := range nodes {
		requireSuccess(t, cluster.KillNode(node.ID))
		requireSuccess(t, cluster.StartNode(node.ID))
		requireSuccess(t, cluster.WaitUntilReady(ctx, node.ID))
	}
}

func TestFaultClientOfConnectFollowsAllNodesToNewAddresses(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, students := connectStudents(t)
	nodes := append(cluster.Config.GetNodes(config.RoleCore), cluster.Config.GetNodes(config.RoleRelay)...)
	changeMediaAddresses(t, cluster, nodes)
	killAndRestartNodes(ctx, t, cluster, nodes)
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for _, student := range students {
		requireSuccess(t, student.RaiseHand(ctx))
	}
}

func TestFaultRestartedGatewayEndsARenewedSessionOfARetiredKey(t *testing.T) {
	if !namespace.Enter(t) {
		return
	}
	ctx, cluster, students := connectStudents(t)
	steps := []string{"add", "use", "retire"}
	for _, step := range steps {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
		reloadNodes(t, cluster)
		if step == "use" {
			time.Sleep(4 * time.Second) // Nodes renew the tickets within 3 s.
		}
	}
	for _, step := range steps {
		requireOutput(t, cluster, "key "+step+" ticket", "reload")
	}
	killAndRestartNodes(ctx, t, cluster, append(cluster.Config.GetNodes(config.RoleGateway), cluster.Config.GetNodes(config.RoleRelay)...))
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	for _, student := range students {
		requireSuccess(t, student.WaitForPhase(ctx, client.PhaseEnded))
	}
}
