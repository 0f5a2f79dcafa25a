package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/turnserver"
)

// getHTTPSConfig returns nil for a gateway that speaks plain HTTP. The operator's commands ask for the
// node's name and get its cluster certificate, so they depend on neither DNS nor a public authority.
func (p *process) getHTTPSConfig() *tls.Config {
	if !p.self.UsesTLS() {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		NextProtos: []string{"h2", "http/1.1", turnserver.ALPNProtocol},
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			if public := p.settings.Load().publicCertificate; public != nil && hello.ServerName != auth.GetServerName(p.self.ID) {
				return public, nil
			}
			return &p.secrets.Certificate, nil
		},
		GetConfigForClient: refuseAbandonedHandshake,
	}
}

// startGatewayServer serves handler and TURN on the gateway's HTTP addresses.
func (p *process) startGatewayServer(ctx context.Context, handler http.Handler, relaying *turnserver.Server) error {
	for _, address := range []netip.AddrPort{p.self.GetHTTPListenAddress(), p.self.SecondHTTPAddress} {
		if !address.IsValid() {
			continue
		}
		listener, err := net.Listen("tcp", address.String())
		if err != nil {
			return fmt.Errorf("bind HTTP address: %w", err)
		}
		if tlsConfig := p.getHTTPSConfig(); tlsConfig != nil {
			listener = tls.NewListener(listener, tlsConfig)
		}
		p.serveHTTP(ctx, relaying.ShareListener(listener, httpReadTimeout), handler)
	}
	return nil
}
