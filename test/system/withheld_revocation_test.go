package system

import (
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/floor"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
	"zuhra.academy/classroom/internal/transport/mesh"
)

func TestStolenGatewayCannotWithholdItsRevocationFromARelay(t *testing.T) {
	t.Parallel()
	// These are membershipPort and syncReply of package node.
	const membershipPort = 252
	type syncMessage struct {
		IsCurrent bool               `cbor:"1,keyasint"`
		Update    *membership.Update `cbor:"2,keyasint"`
	}
	// No later roster has a higher revision.
	forged := membership.Roster{Version: membership.Version{Revision: 1 << 63}}

	cluster, stolen := startTwoGatewayCluster(t)
	honest, relay := cluster.Config.GetNodes(config.RoleGateway)[0], cluster.Config.GetNodes(config.RoleRelay)[0]
	recorder := cluster.Config.GetNodes(config.RoleRecorder)[0]
	waitForOutput(t, cluster, "member list", stolen.Name+` .* active`)
	requireSuccess(t, cluster.KillNode(stolen.ID))
	secrets := requireValue(cluster.Config.LoadSecrets(stolen))
	endpoint := requireValue(mesh.Listen(mesh.Config{
		ListenAddress: stolen.ControlAddress,
		Peers:         map[link.NodeID]netip.AddrPort{relay.ID: relay.ControlAddress, recorder.ID: recorder.ControlAddress},
		Authority:     secrets.Authority, Certificate: secrets.Certificate, Logger: slog.New(slog.DiscardHandler),
	}))
	t.Cleanup(endpoint.Close)
	var relayRequestCount, recorderRequestCount atomic.Int32
	endpoint.HandlePort(membershipPort, func(from link.Address, _ uint8, _ []byte) bool {
		roster := forged
		if from.Node == relay.ID {
			relayRequestCount.Add(1)
		} else {
			// The recorder's roster also revokes the honest gateway.
			roster.RevokedCertificates = [][32]byte{honest.Fingerprint}
			recorderRequestCount.Add(1)
		}
		endpoint.GetPort(membershipPort).Send(from, floor.EncodeBody(&syncMessage{true, &membership.Update{Roster: roster}}))
		return true
	})
	endpoint.Start(func(link.Address, uint8, []byte) bool { return true })
	requireSuccess(t, cluster.KillNode(honest.ID))
	waitUntil(t, "both nodes follow the stolen gateway", func() bool {
		return min(relayRequestCount.Load(), recorderRequestCount.Load()) > 8
	})
	requireSuccess(t, cluster.StartNode(honest.ID))
	waitForOutput(t, cluster, "member list", stolen.Name+` .* active`)

	edited := *cluster.Config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(node config.Node) bool { return node.ID == stolen.ID })
	requireSuccess(t, edited.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.ReloadNode(honest.ID))
	hasDroppedGateway := func(node *config.Node) bool {
		return readMetric(t, node, "classroom_config_node_count") == float64(len(edited.Nodes))
	}
	waitUntil(t, "the other relay has dropped the gateway", func() bool {
		return hasDroppedGateway(cluster.Config.GetNodes(config.RoleRelay)[1])
	})
	const maxRevocationLag = 5 * membership.SyncInterval
	otherDroppedAt := time.Now()
	waitUntil(t, "the relay has dropped the gateway that it follows", func() bool { return hasDroppedGateway(relay) })
	if lag := time.Since(otherDroppedAt); lag > maxRevocationLag {
		t.Errorf("%s has dropped %s %v after the other relay, expected at most %v", relay.Name, stolen.Name, lag, maxRevocationLag)
	}

	// The relay learns of a later revocation only if it has discarded the forged revision.
	otherRelay := cluster.Config.GetNodes(config.RoleRelay)[1].ID
	edited.Nodes = slices.DeleteFunc(edited.Nodes, func(node config.Node) bool { return node.ID == otherRelay })
	requireSuccess(t, edited.Save(cluster.ConfigPath))
	requireSuccess(t, cluster.ReloadNode(honest.ID))
	waitUntil(t, "the relay has dropped the other relay", func() bool { return hasDroppedGateway(relay) })

	// A node sends no request to a gateway that it has dropped.
	const requestTimeout = 30 * membership.SyncInterval
	time.Sleep(time.Until(otherDroppedAt.Add(maxRevocationLag)))
	var err error
	for count, deadline := recorderRequestCount.Load(), time.Now().Add(requestTimeout); err == nil && time.Now().Before(deadline); {
		if time.Sleep(50 * time.Millisecond); recorderRequestCount.Load() > count {
			err = fmt.Errorf("%s follows %s over %v after its revocation", recorder.Name, stolen.Name, maxRevocationLag)
		}
	}
	knownbug.ExpectFailure(t, "K111", err)
}
