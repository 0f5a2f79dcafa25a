package turnserver

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"
	"golang.org/x/time/rate"

	"zuhra.academy/classroom/internal/transport/icetcp"
)

const (
	realm = "classroom"
	// A STUN message and a ChannelData message both have their length in the third and fourth byte.
	stunHeaderSize, channelHeaderSize = 20, 4
	// firstChannelByte is the lowest first byte of a ChannelData message.
	firstChannelByte = 0x40
	// dataIndicationType is the STUN type of the message that carries a node's packet before the client has bound a channel.
	dataIndicationType = 0x0017
	// maxWriteSize is the most that the write buffer collects before a further message. That holds a frame of the best layer.
	maxWriteSize = 8 << 10
	// maxMessageRate, per second, is three times what a teacher's browser sends. The server reads no faster.
	maxMessageRate = 2000
)

var (
	errMessageSize    = errors.New("the message exceeds the limit of its size")
	errSecondRequest  = errors.New("the connection has had an allocation")
	errTCPUnsupported = errors.New("the server relays only UDP")
)

// disabledLoggers keeps pion from logging each refused request with the client's address. Stats counts the refusals.
var disabledLoggers = &logging.DefaultLoggerFactory{DefaultLogLevel: logging.LogLevelDisabled, Writer: io.Discard}

// credential is a ticket that the server has opened.
type credential struct {
	ticket string
	holder person
	key    []byte
}

// connection is one client's stream as the net.PacketConn of a turn.Server, and that server's turn.RelayAddressGenerator. Each
// connection has a turn.Server of its own, so no lock or table is shared between clients, and closing the stream frees everything.
type connection struct {
	bufferedConn
	server *Server
	// socket is the TCP connection below any TLS. Closing it never waits for the client.
	socket    net.Conn
	relayedIP netip.Addr
	// readEnded is closed once pion has stopped reading.
	readEnded chan struct{}

	// These belong to pion's reading goroutine. presented is the credential of the request in progress, whose signature pion has yet to
	// verify, and allocated the one that has made the allocation.
	messages             *rate.Limiter
	presented, allocated credential

	writeMutex sync.Mutex
	writer     *bufio.Writer
}

// serveConnection returns once the client or the node has gone. The caller closes socket.
func (s *Server) serveConnection(conn bufferedConn, socket net.Conn) {
	c := &connection{
		bufferedConn: conn, server: s, socket: socket, relayedIP: s.routes.Load().relayedIP, readEnded: make(chan struct{}),
		messages: rate.NewLimiter(maxMessageRate, maxMessageRate), writer: bufio.NewWriterSize(conn, maxWriteSize+readBufferSize),
	}
	if !c.relayedIP.IsValid() || icetcp.LimitUnsentBytes(socket) != nil {
		return
	}
	c.extendDeadline()
	_, err := turn.NewServer(turn.ServerConfig{
		PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: c, RelayAddressGenerator: c, PermissionHandler: s.permitsPeer}},
		LoggerFactory:     disabledLoggers, Realm: realm, AuthHandler: c.findKey, InboundMTU: readBufferSize,
	})
	if err == nil {
		<-c.readEnded
	}
}

// extendDeadline postpones the idle timeout. It also ends a write to a client that reads nothing.
func (c *connection) extendDeadline() {
	// This fails only for a connection that has closed, which the next read reports.
	_ = c.socket.SetDeadline(time.Now().Add(c.server.idleTimeout))
}

// findKey implements turn.AuthHandler. The allocation's ticket stays valid on this connection, because a browser cannot replace the
// credentials of an allocation, and a node also keeps a session whose ticket has expired.
func (c *connection) findKey(request *turn.RequestAttributes) (userID string, key []byte, isKnown bool) {
	c.presented = c.allocated
	if c.allocated.key == nil || request.Username != c.allocated.ticket {
		tickets := c.server.config.Tickets
		ticket, err := tickets.Open(request.Username, c.server.config.GetTime())
		if err != nil {
			return "", nil, false
		}
		c.presented = credential{
			ticket: request.Username, holder: person{ticket.Identity.Class.ID, ticket.Identity.User},
			key: turn.GenerateAuthKey(request.Username, realm, tickets.GetICEPassword(request.Username)),
		}
	}
	return request.Username, c.presented.key, true
}

// permitsPeer implements turn.PermissionHandler. allocation.WriteTo checks the port.
func (s *Server) permitsPeer(_ net.Addr, peerIP net.IP) bool {
	address, _ := netip.AddrFromSlice(peerIP)
	isPermitted := s.routes.Load().peerIPs[address.Unmap()]
	if !isPermitted {
		s.refusedDestinations.Add(1)
	}
	return isPermitted
}

// readMessage reads one STUN or ChannelData message from a stream into buffer (RFC 8656, section 12.5). It refuses one that does not
// fit by its header, whereas turn.STUNConn would first collect up to 64 KiB from a client without credentials.
func readMessage(stream io.Reader, buffer []byte) (size int, err error) {
	if _, err := io.ReadFull(stream, buffer[:channelHeaderSize]); err != nil {
		return 0, err
	}
	length := int(binary.BigEndian.Uint16(buffer[2:]))
	size = stunHeaderSize + length
	if buffer[0] >= firstChannelByte {
		// In a stream, the data is padded to a multiple of four bytes.
		size = channelHeaderSize + (length+3)&^3
	}
	// pion takes a message that fills its buffer for a truncated one.
	if size >= len(buffer) {
		return 0, fmt.Errorf("%w: %d bytes, expected fewer than %d", errMessageSize, size, len(buffer))
	}
	_, err = io.ReadFull(stream, buffer[channelHeaderSize:size])
	return size, err
}

// ReadFrom implements net.PacketConn. pion stops at its first error, and closes the allocation.
func (c *connection) ReadFrom(buffer []byte) (int, net.Addr, error) {
	time.Sleep(c.messages.Reserve().Delay())
	size, err := readMessage(c.reader, buffer)
	if err != nil {
		close(c.readEnded)
	}
	return size, c.RemoteAddr(), err
}

// WriteTo implements net.PacketConn. It sends a response at once, and leaves a node's packet in the buffer until flushWrites.
func (c *connection) WriteTo(message []byte, _ net.Addr) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	size, err := c.writer.Write(message)
	if err == nil && message[0] < firstChannelByte && binary.BigEndian.Uint16(message) != dataIndicationType {
		err = c.writer.Flush()
	}
	return size, err
}

// flushWrites sends what WriteTo has buffered, if that is at least minSize bytes. It returns how long that took.
func (c *connection) flushWrites(minSize int) (time.Duration, error) {
	start := time.Now()
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writer.Buffered() < minSize {
		return 0, nil
	}
	err := c.writer.Flush()
	return time.Since(start), err
}

// LocalAddr implements net.PacketConn. pion gives an allocation the family of this address, and permits only peers of that family. That
// must be the family of the nodes, and not the one over which the client has connected.
func (c *connection) LocalAddr() net.Addr {
	return net.UDPAddrFromAddrPort(netip.AddrPortFrom(c.relayedIP, relayedPort))
}

// Validate implements turn.RelayAddressGenerator.
func (*connection) Validate() error { return nil }

// AllocatePacketConn implements turn.RelayAddressGenerator. pion calls it only for a request with a valid signature.
func (c *connection) AllocatePacketConn(turn.AllocateListenerConfig) (net.PacketConn, net.Addr, error) {
	if c.allocated.key != nil {
		return nil, nil, errSecondRequest
	}
	if err := c.server.reserveAllocation(c.presented.holder); err != nil {
		return nil, nil, err
	}
	c.allocated = c.presented
	return newAllocation(c, c.allocated.holder), c.LocalAddr(), nil
}

// AllocateListener implements turn.RelayAddressGenerator.
func (*connection) AllocateListener(turn.AllocateListenerConfig) (net.Listener, net.Addr, error) {
	return nil, nil, errTCPUnsupported
}

// AllocateConn implements turn.RelayAddressGenerator.
func (*connection) AllocateConn(turn.AllocateConnConfig) (net.Conn, error) {
	return nil, errTCPUnsupported
}
