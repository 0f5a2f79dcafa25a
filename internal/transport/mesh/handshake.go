package mesh

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
)

// priorityProtocol is the ALPN name that a dialer offers for a connection of Connect. Its handshake waits for no other on either
// side. The offer is not authenticated, and grants nothing else.
const priorityProtocol = "classroom-priority"

var errAbandoned = errors.New("the peer closed the connection during the handshake")

// handshakeConn bounds the CPU that handshakes take from a process. A handshake holds the mesh's only slot while it computes, and
// releases it while it waits for the peer. So a thousand handshakes are one runnable goroutine, and a slow peer delays no other.
type handshakeConn struct {
	net.Conn
	// tcp is the connection that Conn wraps.
	tcp  net.Conn
	mesh *Mesh
	// ctx is the handshake's context from enterQueue until leaveQueue, and otherwise nil.
	ctx       context.Context
	holdsSlot bool
}

func (m *Mesh) newHandshakeConn(tcp net.Conn) *handshakeConn {
	return &handshakeConn{Conn: m.wrapConnection(tcp), tcp: tcp, mesh: m}
}

func (c *handshakeConn) Read(buffer []byte) (int, error) {
	if c.ctx == nil {
		return c.Conn.Read(buffer)
	}
	c.releaseSlot()
	size, err := c.Conn.Read(buffer)
	if err != nil {
		return size, err
	}
	if err := c.acquireSlot(); err != nil {
		return 0, err
	}
	return size, nil
}

// enterQueue waits for the slot. It fails if the peer has closed the connection by then, so an abandoned dial costs no cryptography.
func (c *handshakeConn) enterQueue(ctx context.Context) error {
	c.ctx = ctx
	if err := c.acquireSlot(); err != nil {
		return err
	}
	if hasPeerClosed(c.tcp) {
		return errAbandoned
	}
	return nil
}

func (c *handshakeConn) leaveQueue() {
	c.releaseSlot()
	c.ctx = nil
}

func (c *handshakeConn) acquireSlot() error {
	select {
	case c.mesh.handshakeSlot <- struct{}{}:
		c.holdsSlot = true
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *handshakeConn) releaseSlot() {
	if c.holdsSlot {
		c.holdsSlot = false
		<-c.mesh.handshakeSlot
	}
}

// runClientHandshake modifies config.
func (c *handshakeConn) runClientHandshake(ctx context.Context, config *tls.Config, hasPriority bool) (*tls.Conn, error) {
	defer c.leaveQueue()
	if hasPriority {
		config.NextProtos = []string{priorityProtocol}
	} else if err := c.enterQueue(ctx); err != nil {
		return nil, err
	}
	c.mesh.handshakes.Add(1)
	connection := tls.Client(c, config)
	return connection, connection.HandshakeContext(ctx)
}

// runServerHandshake modifies config. hasPriority reports whether the dialer has offered priorityProtocol.
func (c *handshakeConn) runServerHandshake(ctx context.Context, config *tls.Config) (connection *tls.Conn, hasPriority bool, err error) {
	defer c.leaveQueue()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hasPriority = slices.Contains(hello.SupportedProtos, priorityProtocol); !hasPriority {
			if err := c.enterQueue(ctx); err != nil {
				return nil, err
			}
		}
		c.mesh.handshakes.Add(1)
		return config, nil
	}
	connection = tls.Server(c, config)
	err = connection.HandshakeContext(ctx)
	return connection, hasPriority, err
}
