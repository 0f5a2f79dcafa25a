package node

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
)

func TestHandshakeIsRefusedOnlyAfterItsClientHasClosed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	hello := &tls.ClientHelloInfo{Conn: accepted}
	if _, err := refuseAbandonedHandshake(hello); err != nil {
		t.Errorf("error = %v for an open connection, expected none", err)
	}
	_ = client.Close()
	// This returns once the close has arrived.
	_, _ = io.ReadAll(accepted)
	if _, err := refuseAbandonedHandshake(hello); !errors.Is(err, errAbandonedHandshake) {
		t.Errorf("error = %v for a closed connection, expected %v", err, errAbandonedHandshake)
	}
}
