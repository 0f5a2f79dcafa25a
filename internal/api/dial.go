package api

import (
	"crypto/tls"
	"fmt"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport"
)

// GetDialConfig returns the transport's configuration for a client that joined with the fingerprint
// of certificate.
func (r *Reply) GetDialConfig(certificate tls.Certificate) transport.DialConfig {
	return transport.DialConfig{
		Certificate: certificate,
		Resolve: func(target link.Address, _ link.ClassRoute) (transport.DialTarget, error) {
			endpoint, found := r.FindEndpoint(target.Node)
			if !found {
				return transport.DialTarget{}, fmt.Errorf("the join reply does not list node %d", target.Node)
			}
			return transport.DialTarget{
				Address: endpoint.Address, Ticket: r.Ticket, Password: r.ICEPassword, Fingerprint: endpoint.Fingerprint,
			}, nil
		},
	}
}
