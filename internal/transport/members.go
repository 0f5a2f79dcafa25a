package transport

import (
	"crypto/sha256"

	"zuhra.academy/classroom/internal/link"
)

// nodeCredential is what the peer of a connection between two nodes has presented. The handshake's goroutine writes
// it, and the loop reads it once the connection is open.
type nodeCredential struct {
	node        link.NodeID
	fingerprint [sha256.Size]byte
}

// recordCredential returns verifyPeer extended to store the certificate of node in c.
func (c *connection) recordCredential(node link.NodeID, verifyPeer func(chain [][]byte) error) func(chain [][]byte) error {
	credential := &nodeCredential{node: node}
	c.credential = credential
	return func(chain [][]byte) error {
		err := verifyPeer(chain)
		if err == nil {
			credential.fingerprint = sha256.Sum256(chain[0])
		}
		return err
	}
}

// isRevoked reports whether the peer of the open connection c is a node that has left the cluster since its handshake, or a person
// whose ticket's key has been replaced.
func (l *Loop) isRevoked(c *connection) bool {
	if l.server == nil {
		return false
	}
	config := &l.server.config
	return c.isPerson && config.GetKeyGeneration != nil && config.GetKeyGeneration() > c.keyGeneration ||
		c.credential != nil && config.IsMember != nil && !config.IsMember(c.credential.node, c.credential.fingerprint)
}
