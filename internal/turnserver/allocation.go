package turnserver

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"zuhra.academy/classroom/internal/transport"
	"zuhra.academy/classroom/internal/transport/icetcp"
)

const (
	// relayedPort is the port of every relayed address. It is the discard port, because nothing is sent to that address.
	relayedPort = 9
	// receiveBufferSize holds a keyframe of the best layer.
	receiveBufferSize = 512 << 10
)

var errDestination = errors.New("the destination is not the media address of a node, or not that of the allocation's node")

// allocation is the net.PacketConn between one client and one node. A browser makes an allocation for each of its connections, so the
// first packet to a node connects the socket, and the kernel then refuses every other source and destination.
type allocation struct {
	// PacketConn is nil. It stands for the methods that pion does not call.
	net.PacketConn
	client *connection
	holder person

	// isSettled is closed once the allocation has its socket, or has closed without one. The fields below it then no longer change.
	mutex     sync.Mutex
	isClosed  bool
	isSettled chan struct{}
	socket    *net.UDPConn
	rawSocket syscall.RawConn
	peer      *net.UDPAddr
	route     route

	// These belong to the goroutine in which pion calls ReadFrom. blockedDuration is the time for which writes to the client have
	// blocked since the socket was last empty.
	blockedDuration time.Duration
	// writeSize is the number of buffered bytes from which the client gets a write, although the socket has more.
	writeSize int
	// periodSize counts the node's bytes since periodStart.
	periodStart time.Time
	periodSize  int
}

func newAllocation(client *connection, holder person) *allocation {
	return &allocation{client: client, holder: holder, isSettled: make(chan struct{})}
}

// connectSocket connects the allocation to the node that clients know as peer, unless it is connected to it already.
func (a *allocation) connectSocket(peer netip.AddrPort) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return net.ErrClosed
	}
	if a.socket != nil && a.peer.AddrPort() == peer {
		return nil
	}
	found, isNode := a.client.server.routes.Load().byPeer[peer]
	if !isNode {
		a.client.server.refusedDestinations.Add(1)
	}
	if !isNode || a.socket != nil {
		return errDestination
	}
	socket, err := (&net.Dialer{Control: configureSocket}).Dial("udp", found.address.String())
	if err != nil {
		return err
	}
	a.socket, a.peer, a.route = socket.(*net.UDPConn), net.UDPAddrFromAddrPort(peer), found
	// This fails only for a nil socket.
	a.rawSocket, _ = a.socket.SyscallConn()
	close(a.isSettled)
	return nil
}

func configureSocket(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize),
		)
	})
	return errors.Join(err, optionErr)
}

// WriteTo sends a client's packet to the node that it knows as peer.
func (a *allocation) WriteTo(packet []byte, peer net.Addr) (int, error) {
	address, _ := peer.(*net.UDPAddr)
	if err := a.connectSocket(unmapAddress(address.AddrPort())); err != nil {
		return 0, err
	}
	size := len(packet)
	if client, isTCP := a.client.RemoteAddr().(*net.TCPAddr); isTCP && a.route.takesClientPrefix {
		packet = transport.AppendClientPrefix(packet, client.AddrPort().Addr())
	}
	_, err := a.socket.Write(packet)
	return size, err
}

// ReadFrom returns the node's next packet, which pion then writes to the client's buffer. That buffer is flushed once the socket is
// empty, so the packets that a relay sends together take one TLS record and one system call.
func (a *allocation) ReadFrom(buffer []byte) (size int, _ net.Addr, err error) {
	<-a.isSettled
	if a.socket == nil {
		return 0, nil, net.ErrClosed
	}
	if err := a.flushClient(a.writeSize); err != nil {
		return 0, nil, err
	}
	pollErr := a.rawSocket.Read(func(descriptor uintptr) (isDone bool) {
		size, err = a.receivePacket(int(descriptor), buffer)
		if !errors.Is(err, unix.EAGAIN) {
			return true
		}
		a.blockedDuration = 0
		err = a.flushClient(0)
		return err != nil
	})
	if err := errors.Join(pollErr, err); err != nil {
		return 0, nil, err
	}
	a.countPacket(size)
	return size, a.peer, nil
}

// countPacket postpones the idle timeout and sets writeSize, once in each tenth of that timeout. A write then holds what the node sends
// in icetcp.MaxQueueDelay. A larger one would block a narrow link for so long that the packets behind it are dropped.
func (a *allocation) countPacket(size int) {
	a.client.server.sentBytes.Add(uint64(size))
	a.periodSize += size
	if elapsed := time.Since(a.periodStart); elapsed > a.client.server.idleTimeout/10 {
		a.writeSize = min(int(time.Duration(a.periodSize)*icetcp.MaxQueueDelay/elapsed), maxWriteSize)
		a.periodStart, a.periodSize = time.Now(), 0
		a.client.extendDeadline()
	}
}

func (a *allocation) flushClient(minSize int) error {
	duration, err := a.client.flushWrites(minSize)
	a.blockedDuration += duration
	return err
}

// receivePacket does not block. While the client's TCP is behind, it drops the packets that have waited too long, as ICE-TCP does. The
// node then repeats what is still useful, audio first, and lowers its rate.
func (a *allocation) receivePacket(descriptor int, buffer []byte) (int, error) {
	if a.blockedDuration <= icetcp.MaxQueueDelay {
		return unix.Read(descriptor, buffer)
	}
	var arrival unix.Timeval
	control := make([]byte, unix.CmsgSpace(binary.Size(arrival)))
	for {
		size, _, _, _, err := unix.Recvmsg(descriptor, buffer, control, 0)
		if err != nil {
			return 0, err
		}
		// The timestamp is the socket's only control message, and control has room for it.
		_, _ = binary.Decode(control[unix.CmsgLen(0):], binary.NativeEndian, &arrival)
		if time.Since(time.Unix(arrival.Unix())) <= icetcp.MaxQueueDelay {
			return size, nil
		}
		a.client.server.droppedPackets.Add(1)
	}
}

// Close also closes the client's connection, which has no other use. So a browser learns at once that its node's port has closed.
func (a *allocation) Close() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isClosed {
		return nil
	}
	a.isClosed = true
	a.client.server.releaseAllocation(a.holder)
	// This ends a write in ReadFrom, for which closing the socket would wait.
	_ = a.client.socket.Close()
	if a.socket == nil {
		close(a.isSettled)
		return nil
	}
	return a.socket.Close()
}

// LocalAddr returns the relayed address.
func (a *allocation) LocalAddr() net.Addr { return a.client.LocalAddr() }
