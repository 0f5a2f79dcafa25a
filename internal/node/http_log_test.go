package node

import (
	"log/slog"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestHTTPErrorLogHasNoAddress(t *testing.T) {
	var logged strings.Builder
	server := httptest.NewUnstartedServer(nil)
	server.Config.ErrorLog = newHTTPErrorLog(slog.New(slog.NewTextHandler(&logged, nil)))
	server.StartTLS()
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = connection.Write([]byte("no TLS record"))
	// The read ends when the server has logged the failure and closed the connection.
	_, _ = connection.Read(make([]byte, 1))
	server.Close()
	server.Config.ErrorLog.Printf("http2: error reading preface from client %s", "[2001:db8::7%eth0]:443")
	if text := logged.String(); !strings.Contains(text, "TLS handshake error") || strings.Contains(text, "127.0.0.1") ||
		strings.Contains(text, "2001:db8") {
		t.Errorf("the log is %q, expected the errors without addresses", text)
	}
}
