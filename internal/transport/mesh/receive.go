package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

func (m *Mesh) acceptConnections() {
	for {
		tcp, err := m.listener.Accept()
		if m.ctx.Err() != nil && err != nil {
			return
		}
		if err != nil {
			m.config.Logger.Warn("accepting a control connection failed", "error", err)
			time.Sleep(dialInterval)
			continue
		}
		connection := m.newHandshakeConn(tcp)
		m.group.Go(func() {
			defer connection.Close()
			defer context.AfterFunc(m.ctx, func() { connection.Close() })()
			err := m.serveConnection(connection)
			m.config.Logger.Debug("accepted control connection ended", "address", connection.RemoteAddr(), "error", err)
		})
	}
}

func (m *Mesh) serveConnection(plain *handshakeConn) error {
	ctx, cancel := context.WithTimeout(m.ctx, maxHandshakeTimeout)
	connection, hasPriority, err := plain.runServerHandshake(ctx, m.newTLSConfig(""))
	cancel()
	var peer link.NodeID
	if err == nil {
		peer, err = m.identifyPeer(connection)
	}
	if err != nil {
		m.rejectedConnections.Add(1)
		return err
	}
	defer m.trackConnection(connection)()
	m.redialNow(peer)
	if err := connection.SetDeadline(time.Now().Add(receiveTimeout)); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(&progressReader{connection: connection}, bufferSize)
	for {
		received, err := readMessage(reader)
		if err != nil {
			return err
		}
		if !m.isPeer(peer) {
			return fmt.Errorf("node %d has left the cluster", peer)
		}
		if len(received.payload) == 0 {
			if received.destinationPort == holdPort {
				if l := m.getSender(senderKey{node: peer}); l != nil && hasPriority {
					l.hasPriority.Store(true)
				}
			}
			continue
		}
		m.receivedMessages.Add(1)
		if !m.deliverMessage(link.Address{Node: peer, Port: received.sourcePort}, received.destinationPort, received.payload) {
			m.handlerDrops.Add(1)
		}
	}
}

func (m *Mesh) identifyPeer(connection *tls.Conn) (link.NodeID, error) {
	peer, err := auth.GetNodeID(connection.ConnectionState().PeerCertificates[0])
	if err == nil && !m.isPeer(peer) {
		err = fmt.Errorf("node %d is no member", peer)
	}
	return peer, err
}

func readMessage(reader io.Reader) (message, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return message{}, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > MaxMessageSize {
		return message{}, fmt.Errorf("message has %d bytes, expected at most %d", size, MaxMessageSize)
	}
	received := message{sourcePort: header[4], destinationPort: header[5], payload: make([]byte, size)}
	_, err := io.ReadFull(reader, received.payload)
	return received, err
}

// progressReader reports progress to the sender as bytes arrive, also in the middle of a large message.
type progressReader struct {
	connection net.Conn
	reportedAt time.Time
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.connection.Read(buffer)
	if now := time.Now(); err == nil && now.Sub(r.reportedAt) >= reportInterval {
		r.reportedAt = now
		if err = r.connection.SetDeadline(now.Add(receiveTimeout)); err == nil {
			_, err = r.connection.Write([]byte{0})
		}
	}
	return size, err
}
