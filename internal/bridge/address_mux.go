package bridge

import (
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/webrtc/v4"
)

// addressMux lets a peer's address pass from one session to another, as when an encoder restarts on the same port or a NAT
// reuses one. pion's mux gives every packet from an address to the session that has last written to it, even a connectivity
// check that names another. So such a check moves the address, and the previous session then writes nothing to it.
type addressMux struct {
	ice.UDPMux

	mutex sync.Mutex
	// sessions is indexed by the session's ICE username fragment.
	sessions map[string]*addressOwner
	// owners has the addresses whose checks have been answered. A packetLimiter bounds their number for each session.
	owners map[netip.AddrPort]*addressOwner
}

// addressOwner is one session's part of an addressMux.
type addressOwner struct {
	// conns is indexed by whether the address is IPv6. It and answered are guarded by addressMux.mutex.
	conns    map[bool]net.PacketConn
	answered []netip.AddrPort
	// lost holds the addresses that have passed to another session. Its slice is immutable.
	lost atomic.Pointer[[]netip.AddrPort]
}

func newAddressMux(logger logging.LeveledLogger, socket net.PacketConn) *addressMux {
	m := &addressMux{sessions: map[string]*addressOwner{}, owners: map[netip.AddrPort]*addressOwner{}}
	m.UDPMux = webrtc.NewICEUDPMux(logger, checkedSocket{socket, m})
	return m
}

func getAddrPort(address net.Addr) netip.AddrPort {
	udpAddress, _ := address.(*net.UDPAddr) // Any other type gives an invalid address.
	return unmapAddress(udpAddress.AddrPort())
}

func (m *addressMux) GetConn(ufrag string, address net.Addr) (net.PacketConn, error) {
	conn, err := m.UDPMux.GetConn(ufrag, address)
	if err != nil {
		return nil, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	owner := m.sessions[ufrag]
	if owner == nil {
		owner = &addressOwner{conns: map[bool]net.PacketConn{}}
		owner.lost.Store(new([]netip.AddrPort))
		m.sessions[ufrag] = owner
	}
	owner.conns[getAddrPort(address).Addr().Is6()] = conn
	return &ownedConn{conn, m, ufrag, owner}, nil
}

func (m *addressMux) removeSession(ufrag string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if owner := m.sessions[ufrag]; owner != nil {
		for _, address := range owner.answered {
			if m.owners[address] == owner {
				delete(m.owners, address)
			}
		}
		delete(m.sessions, ufrag)
	}
}

// assignAddress makes the session with ufrag the owner of address, and returns its connection for that address. With isMove,
// it does so only if the address has an owner, because the check that asks for it is not authenticated yet.
func (m *addressMux) assignAddress(ufrag string, address netip.AddrPort, isMove bool) net.PacketConn {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, next := m.owners[address], m.sessions[ufrag]
	if next == nil || previous == nil && isMove || !addToBoundedSet(&next.answered, address, maxAddressCount) {
		return nil
	}
	if previous != nil && previous != next {
		previous.lost.Store(new(append(slices.Clone(*previous.lost.Load()), address)))
	}
	if lost := *next.lost.Load(); slices.Contains(lost, address) {
		next.lost.Store(new(slices.DeleteFunc(slices.Clone(lost), func(other netip.AddrPort) bool { return other == address })))
	}
	m.owners[address] = next
	return next.conns[address.Addr().Is6()]
}

// checkedSocket is the media port as pion's mux sees it.
type checkedSocket struct {
	net.PacketConn
	mux *addressMux
}

func (s checkedSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	size, source, err := s.PacketConn.ReadFrom(buffer)
	if err != nil || !stun.IsMessage(buffer[:size]) {
		return size, source, err
	}
	var username stun.Username
	if check := (stun.Message{Raw: buffer[:size]}); check.Decode() == nil && username.GetFrom(&check) == nil {
		ufrag, _, _ := strings.Cut(username.String(), ":")
		if conn := s.mux.assignAddress(ufrag, getAddrPort(source), true); conn != nil {
			// Only a write registers an address with pion's mux. It fails if the session has closed.
			_, _ = conn.WriteTo(nil, source)
		}
	}
	return size, source, nil
}

func (s checkedSocket) WriteTo(packet []byte, destination net.Addr) (int, error) {
	if len(packet) == 0 {
		return 0, nil
	}
	return s.PacketConn.WriteTo(packet, destination)
}

// ownedConn is a connection of the session with ufrag.
type ownedConn struct {
	net.PacketConn
	mux   *addressMux
	ufrag string
	owner *addressOwner
}

func (c *ownedConn) WriteTo(packet []byte, destination net.Addr) (int, error) {
	address := getAddrPort(destination)
	if slices.Contains(*c.owner.lost.Load(), address) {
		return len(packet), nil
	}
	if stun.IsMessage(packet) {
		c.mux.assignAddress(c.ufrag, address, false)
	}
	return c.PacketConn.WriteTo(packet, destination)
}

// Close is called for all connections of a session together.
func (c *ownedConn) Close() error {
	c.mux.removeSession(c.ufrag)
	return c.PacketConn.Close()
}
