package turnserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"net"
	"time"
)

// ALPNProtocol is TURN's name in a TLS handshake (RFC 7443). A server that lists protocols must list it, or it refuses a client that
// offers only this one.
const ALPNProtocol = "stun.turn"

// readBufferSize holds the largest message that the server accepts.
const readBufferSize = 2048

// bufferedConn is a connection whose first bytes have been read into reader.
type bufferedConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// NetConn returns the connection below, as that of tls.Conn does.
func (c bufferedConn) NetConn() net.Conn { return c.Conn }

type acceptResult struct {
	conn net.Conn
	err  error
}

// sharedListener yields the connections that do not speak TURN.
type sharedListener struct {
	net.Listener
	server  *Server
	timeout time.Duration
	results chan acceptResult
	// ctx ends when the listener closes, and closes the connections that the HTTP server has not received.
	ctx    context.Context
	cancel context.CancelFunc
}

// ShareListener serves the TURN connections that listener accepts, and returns a listener with all others, for an HTTP server. listener
// may be a TLS listener. A client has timeout for its handshake and its first byte. Closing the result closes the TURN connections too.
func (s *Server) ShareListener(listener net.Listener, timeout time.Duration) net.Listener {
	shared := &sharedListener{Listener: listener, server: s, timeout: timeout, results: make(chan acceptResult)}
	shared.ctx, shared.cancel = context.WithCancel(context.Background())
	go shared.acceptConnections()
	return shared
}

func (l *sharedListener) acceptConnections() {
	for l.ctx.Err() == nil {
		if conn, err := l.Listener.Accept(); err != nil {
			// The HTTP server waits before its next call if the error is temporary, and that paces this loop.
			l.passResult(acceptResult{err: err})
		} else {
			go l.dispatchConnection(conn)
		}
	}
}

// passResult reports whether a call of Accept has taken result before the listener closed.
func (l *sharedListener) passResult(result acceptResult) bool {
	select {
	case l.results <- result:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *sharedListener) dispatchConnection(conn net.Conn) {
	socket := conn
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		socket = encrypted.NetConn()
	}
	keepOpen := context.AfterFunc(l.ctx, func() { _ = socket.Close() })
	defer keepOpen()
	// Setting a deadline fails only for a connection that has closed, which the read reports.
	_ = conn.SetDeadline(time.Now().Add(l.timeout))
	conn, isTURN, err := detectProtocol(conn)
	switch {
	case isTURN:
		l.server.serveConnection(conn.(bufferedConn), socket)
	case err == nil && conn.SetDeadline(time.Time{}) == nil && l.passResult(acceptResult{conn: conn}):
		return
	}
	_ = socket.Close()
}

// detectProtocol returns the connection to read in place of conn. Browsers name HTTP in the TLS handshake, but not TURN. Without a name,
// the first byte decides: that of a TURN request is 0, and that of an HTTP request is a letter.
func detectProtocol(conn net.Conn) (_ net.Conn, isTURN bool, _ error) {
	if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
		// The HTTP server gets the error of a failed handshake again, and logs or answers it.
		_ = encrypted.Handshake()
		state := encrypted.ConnectionState()
		if !state.HandshakeComplete || state.NegotiatedProtocol != "" && state.NegotiatedProtocol != ALPNProtocol {
			return conn, false, nil
		}
	}
	buffered := bufferedConn{conn, bufio.NewReaderSize(conn, readBufferSize)}
	first, err := buffered.reader.Peek(1)
	return buffered, err == nil && first[0] == 0, err
}

// Accept implements net.Listener.
func (l *sharedListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.results:
		return result.conn, result.err
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener.
func (l *sharedListener) Close() error {
	l.cancel()
	return l.Listener.Close()
}
