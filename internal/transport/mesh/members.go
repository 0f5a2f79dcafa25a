package mesh

import (
	"crypto/tls"
	"crypto/x509"

	"zuhra.academy/classroom/internal/auth"
)

func (m *Mesh) verifyCertificate(certificate *x509.Certificate) error {
	peer, err := auth.GetNodeID(certificate)
	if err == nil && m.config.VerifyMember != nil {
		err = m.config.VerifyMember(peer, certificate.Raw)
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
