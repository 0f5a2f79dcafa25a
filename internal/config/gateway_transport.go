package config

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/auth"
)

// gatewayDialTimeout lets a caller move on from a gateway whose machine is down.
const gatewayDialTimeout = 2 * time.Second

// NewGatewayTransport returns a transport for the gateways' URLs. Over HTTPS it verifies each gateway's
// cluster certificate.
func (c *Cluster) NewGatewayTransport() (*http.Transport, error) {
	authority, err := c.LoadAuthorityPool()
	if err != nil {
		return nil, err
	}
	dialer, tlsDialers := &net.Dialer{Timeout: gatewayDialTimeout}, make(map[string]*tls.Dialer)
	for _, gateway := range c.GetNodes(RoleGateway) {
		tlsDialers[gateway.HTTPAddress.String()] = &tls.Dialer{
			NetDialer: dialer, Config: &tls.Config{
				MinVersion: tls.VersionTLS13, RootCAs: authority, ServerName: auth.GetServerName(gateway.ID),
			},
		}
	}
	dialTLS := func(ctx context.Context, network, address string) (net.Conn, error) {
		if tlsDialers[address] == nil {
			return nil, fmt.Errorf("no gateway has the http_address %s", address)
		}
		return tlsDialers[address].DialContext(ctx, network, address)
	}
	return &http.Transport{DialContext: dialer.DialContext, DialTLSContext: dialTLS}, nil
}
