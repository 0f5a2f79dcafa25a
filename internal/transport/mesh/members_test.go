package mesh

import (
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"

	"zuhra.academy/classroom/internal/link"
)

func TestConnectionEndsWhenItsNodeGetsAnotherCertificate(t *testing.T) {
	t.Parallel()
	for direction, revoked := range map[string]link.NodeID{"accepted": 1, "dialed": 2} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			var isRevoked atomic.Bool
			c := newTestCluster(t)
			c.verifyMember = func(node link.NodeID, _ *x509.Certificate) error {
				if node == revoked && isRevoked.Load() {
					return errors.New("the fingerprint differs")
				}
				return nil
			}
			receiver := c.startReceiver(anyPort)
			sender := c.startSender(receiver.GetAddress())
			sendUntilDelivered(t, sender, receiver, "first")
			disconnectionCount := sender.GetStats().Disconnections
			isRevoked.Store(true)
			for _, node := range []*testNode{sender, receiver} {
				node.SetPeers(node.config.Peers)
			}
			waitUntil(t, "the connection ends", func() bool { return sender.GetStats().Disconnections > disconnectionCount })
		})
	}
}
