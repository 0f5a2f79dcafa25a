package mesh

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// verifyChain checks the peer's name too, unless expectedName is empty.
func (m *Mesh) verifyChain(chain []*x509.Certificate, expectedName string) error {
	if err := auth.VerifyMeshChain(m.config.Authority, chain, time.Now()); err != nil {
		return err
	}
	if name := chain[0].Subject.CommonName; expectedName != "" && name != expectedName {
		return fmt.Errorf("the certificate names %q, expected %q", name, expectedName)
	}
	if len(chain) > 1 && m.config.VerifyMember == nil {
		return errors.New("a node has signed the certificate, and VerifyMember is nil")
	}
	return m.verifyCertificate(chain[0])
}

// deliverMessage returns false if it dropped the message.
func (m *Mesh) deliverMessage(from link.Address, port uint8, message []byte) bool {
	if m.config.FilterMessage != nil {
		if message = m.config.FilterMessage(from.Node, port, message); len(message) == 0 {
			return false
		}
	}
	if handler := m.portHandlers[port]; handler != nil {
		return handler(from, port, message)
	}
	return (*m.handler.Load())(from, port, message)
}

func (m *Mesh) verifyCertificate(certificate *x509.Certificate) error {
	peer, err := auth.GetNodeID(certificate)
	if err == nil && m.config.VerifyMember != nil {
		err = m.config.VerifyMember(peer, certificate)
	}
	return err
}

// trackConnection closes connection, whose handshake is complete, once its peer's certificate is no longer a member's.
func (m *Mesh) trackConnection(connection *tls.Conn) (untrack func()) {
	certificate := connection.ConnectionState().PeerCertificates[0]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.certificates[connection] = certificate
	// SetPeers can have run since the handshake.
	m.closeIfRevoked(connection)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.certificates, connection)
	}
}

// closeIfRevoked requires the mutex.
func (m *Mesh) closeIfRevoked(connection *tls.Conn) {
	if m.verifyCertificate(m.certificates[connection]) != nil {
		connection.NetConn().Close()
	}
}
