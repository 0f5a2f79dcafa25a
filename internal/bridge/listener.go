package bridge

import (
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"
)

const (
	// maxTCPConnectionCount allows for browsers that connect from each of their addresses.
	maxTCPConnectionCount = 8 * maxViewerCount
	// The gateway answers only authenticated checks. A connection without an answer is closed after tcpAdmissionTimeout,
	// or after maxUnansweredSize bytes, which pion would queue.
	tcpAdmissionTimeout = 10 * time.Second
	maxUnansweredSize   = 16 << 10
	acceptRetryInterval = 50 * time.Millisecond
)

// tcpListener accepts ICE-TCP connections for pion, which stops accepting at the first error.
type tcpListener struct{ net.Listener }

func (l tcpListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err == nil {
			return &tcpConn{Conn: conn, admissionTimer: time.AfterFunc(tcpAdmissionTimeout, func() { conn.Close() })}, nil
		}
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		}
		time.Sleep(acceptRetryInterval)
	}
}

type tcpConn struct {
	net.Conn
	admissionTimer *time.Timer
	isAnswered     atomic.Bool
	// receivedSize belongs to the one goroutine that reads.
	receivedSize int
}

func (c *tcpConn) Read(buffer []byte) (int, error) {
	if c.receivedSize > maxUnansweredSize && !c.isAnswered.Load() {
		return 0, io.EOF
	}
	size, err := c.Conn.Read(buffer)
	c.receivedSize += size
	return size, err
}

func (c *tcpConn) Write(data []byte) (int, error) {
	if !c.isAnswered.Swap(true) {
		c.admissionTimer.Stop()
	}
	return c.Conn.Write(data)
}
