package transport

import (
	"crypto/sha256"
	"sync/atomic"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestConnectionToARevokedNodeCloses(t *testing.T) {
	const dialerNode = serverNode + 1
	for name, revokedNode := range map[string]link.NodeID{"dialer": dialerNode, "acceptor": serverNode} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isRevoked atomic.Bool
			var checkCount atomic.Int32
			var acceptor *testServer
			var target DialTarget
			config := ServerConfig{
				Resolve: func(link.Address, link.ClassRoute) (DialTarget, error) { return target, nil },
				IsMember: func(node link.NodeID, fingerprint [sha256.Size]byte) bool {
					checkCount.Add(1)
					expected, _ := acceptor.nodeCertificates.Load(node)
					return fingerprint == expected && (node != revokedNode || !isRevoked.Load())
				},
			}
			acceptor = startServer(t, config)
			dialer := newTestServer(t, config)
			dialer.config.Node = dialerNode
			fingerprint := getFingerprint(dialer.config.Certificate)
			target, admission := acceptor.issueTicket(fingerprint)
			admission.Identity = link.Identity{Class: testRoute, Role: link.RoleNode, Node: dialerNode}
			acceptor.tickets.Store(target.Ticket, admission)
			acceptor.nodeCertificates.Store(dialerNode, fingerprint)
			runInBackground(t, dialer.Run)
			callOnLoop(t, dialer.GetEndpoint(0), func() { dialer.GetEndpoint(0).Dial(serverAddress, testRoute) })
			opened := dialer.events.expectEvent(t, eventOpen)
			acceptor.events.expectEvent(t, eventOpen)

			waitUntil(t, "both ends have checked their peer", func() bool { return checkCount.Load() >= 2 })
			sendDatagrams(t, opened, []byte("member"))
			acceptor.events.expectDatagram(t, []byte("member"))
			isRevoked.Store(true)
			dialer.events.expectEvent(t, eventClose)
			acceptor.events.expectEvent(t, eventClose)
		})
	}
}

func TestProxiedConnectionOfARevokedGatewayCloses(t *testing.T) {
	t.Parallel()
	var isRevoked atomic.Bool
	server := startServer(t, ServerConfig{IsMember: func(link.NodeID, [sha256.Size]byte) bool { return !isRevoked.Load() }})
	gateway := startClient(t)
	target, admission := server.issueTicket(getFingerprint(gateway.certificate))
	admission.Identity.Node = serverNode + 1
	server.tickets.Store(target.Ticket, admission)
	gateway.dialTarget(target, DialConfig{})
	server.events.expectEvent(t, eventOpen)
	isRevoked.Store(true)
	server.events.expectEvent(t, eventClose)
}
