package node

import (
	"crypto/tls"

	"zuhra.academy/classroom/internal/auth"
)

// getHTTPSConfig returns nil for a gateway that speaks plain HTTP. The operator's commands ask for the
// node's name and get its cluster certificate, so they depend on neither DNS nor a public authority.
func (p *process) getHTTPSConfig() *tls.Config {
	if !p.self.UsesTLS() {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"h2", "http/1.1"},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if public := p.settings.Load().publicCertificate; public != nil && hello.ServerName != auth.GetServerName(p.self.ID) {
				return public, nil
			}
			return &p.secrets.Certificate, nil
		},
	}
}
