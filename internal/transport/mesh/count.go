package mesh

import (
	"net"
	"sync"
)

// countingConn adds a TCP connection and its bytes to the mesh's counters.
type countingConn struct {
	net.Conn
	mesh      *Mesh
	closeOnce sync.Once
}

func (m *Mesh) wrapConnection(connection net.Conn) net.Conn {
	m.connectionCount.Add(1)
	return &countingConn{Conn: useRawIO(connection), mesh: m}
}

func (c *countingConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	c.mesh.receivedBytes.Add(uint64(size))
	return size, err
}

func (c *countingConn) Write(buffer []byte) (int, error) {
	size, err := c.Conn.Write(buffer)
	c.mesh.sentBytes.Add(uint64(size))
	return size, err
}

func (c *countingConn) Close() error {
	c.closeOnce.Do(func() { c.mesh.connectionCount.Add(-1) })
	return c.Conn.Close()
}
