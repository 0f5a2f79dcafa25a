package transport

import (
	"slices"
	"testing"
)

func TestOversizedCertificateChainIsRefused(t *testing.T) {
	server, client := startServer(t, ServerConfig{}), startClient(t)
	leaf := client.certificate.Certificate
	// Each certificate and the list have a length of three bytes.
	maxCount := (maxCertificateChainSize - 3) / (len(leaf[0]) + 3)
	client.certificate.Certificate = slices.Repeat(leaf, maxCount)
	client.connectTo(t, server)
	client.certificate.Certificate = slices.Repeat(leaf, maxCount+1)
	client.dialStudents(server, 1)
	client.events.expectEvent(t, eventClose)
}
