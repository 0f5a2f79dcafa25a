package fanout

import (
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// DeferOpen reports whether the ticket of conn holds only a digest, and if so keeps it for CompleteOpen.
func (s *Server) DeferOpen(conn link.ConnID, peer *link.Identity) bool {
	if peer.IsDigest {
		s.deferred[conn] = *peer
	}
	return peer.IsDigest
}

// CompleteOpen returns the identity with which the owner opens a deferred connection, once a datagram has matched the
// digest. Until then nothing is acknowledged, so the peer repeats its messages.
func (s *Server) CompleteOpen(conn link.ConnID, datagram []byte) *link.Identity {
	if _, isDeferred := s.deferred[conn]; !isDeferred {
		return nil
	}
	digested := s.deferred[conn]
	identity := wire.CompleteIdentity(&digested, datagram)
	if identity != nil {
		delete(s.deferred, conn)
	}
	return identity
}
