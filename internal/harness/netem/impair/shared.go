package impair

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// The socket with ID n has the address sharedAddressBase + n, from 127.1.0.1 to 127.254.255.255.
	sharedAddressBase    = 127<<24 | 1<<16
	maxSharedSocketCount = 254<<16 - 1
	// sharedBufferSize holds 100 ms of a keyframe for the viewers of one loop.
	sharedBufferSize = 32 << 20
)

// sharedPoller implements connected sockets as addresses of 127.0.0.0/8 on one wildcard socket.
type sharedPoller struct {
	udp.Poller
	socket udp.SocketID
	port   uint16
	// remotes is indexed by SocketID. The element of a closed socket is zero.
	remotes []netip.AddrPort

	receive     func(*udp.Packet)
	handleInner func(*udp.Packet)
	messages    []udp.Message
}

// NewSharedPoller returns a Poller whose sockets, which must be connected to IPv4 loopback addresses, are all
// one socket of inner. Peers still see an address for each. One system call then serves many clients.
func NewSharedPoller(inner udp.Poller) (udp.Poller, error) {
	socket, address, err := inner.Open(udp.SocketConfig{
		Local: netip.AddrPortFrom(netip.IPv4Unspecified(), 0), BufferSize: sharedBufferSize,
	})
	if err != nil {
		return nil, err
	}
	p := &sharedPoller{Poller: inner, socket: socket, port: address.Port(), remotes: make([]netip.AddrPort, 1)}
	p.handleInner = p.handlePacket
	return p, nil
}

func getSharedAddress(id udp.SocketID) netip.Addr {
	var address [4]byte
	binary.BigEndian.PutUint32(address[:], sharedAddressBase+uint32(id))
	return netip.AddrFrom4(address)
}

// Open implements udp.Poller. It ignores config.Local.
func (p *sharedPoller) Open(config udp.SocketConfig) (udp.SocketID, netip.AddrPort, error) {
	if remote := config.Remote.Addr(); !remote.Is4() || !remote.IsLoopback() {
		return 0, netip.AddrPort{}, fmt.Errorf("impair: a shared socket needs a remote address in 127.0.0.0/8, not %v", config.Remote)
	}
	if len(p.remotes) > maxSharedSocketCount {
		return 0, netip.AddrPort{}, fmt.Errorf("impair: all %d addresses of the shared socket have been used", maxSharedSocketCount)
	}
	id := udp.SocketID(len(p.remotes)) //nolint:gosec // The length is at most maxSharedSocketCount.
	p.remotes = append(p.remotes, config.Remote)
	return id, netip.AddrPortFrom(getSharedAddress(id), p.port), nil
}

// CloseSocket implements udp.Poller.
func (p *sharedPoller) CloseSocket(id udp.SocketID) { p.remotes[id] = netip.AddrPort{} }

// Send implements udp.Poller.
func (p *sharedPoller) Send(messages []udp.Message) {
	p.messages = p.messages[:0]
	for _, message := range messages {
		if remote := p.remotes[message.Socket]; remote.IsValid() {
			message.Socket, message.Local, message.Remote = p.socket, getSharedAddress(message.Socket), remote
			p.messages = append(p.messages, message)
		}
	}
	p.Poller.Send(p.messages)
}

// Poll implements udp.Poller.
func (p *sharedPoller) Poll(deadline timeline.Instant, receive func(*udp.Packet)) error {
	p.receive = receive
	return p.Poller.Poll(deadline, p.handleInner)
}

func (p *sharedPoller) handlePacket(packet *udp.Packet) {
	if !packet.Local.Is4() {
		return
	}
	address := packet.Local.As4()
	id := udp.SocketID(binary.BigEndian.Uint32(address[:]) - sharedAddressBase)
	if uint(id) < uint(len(p.remotes)) && p.remotes[id] == packet.Remote {
		packet.Socket, packet.Local = id, netip.Addr{}
		p.receive(packet)
	}
}
