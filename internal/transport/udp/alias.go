package udp

import (
	"net/netip"
	"strings"

	"zuhra.academy/classroom/internal/timeline"
)

// aliasSeparator ends an alias's address in the zone of a peer. The peer's own zone follows.
const aliasSeparator = "/"

// AliasPoller is a Poller whose unconnected socket also exchanges packets at further local addresses, its aliases.
// A peer of an alias gets a zone that names the alias, so that any worker answers from the address that the peer dialed.
type AliasPoller struct {
	Poller
	listener SocketID
	// sockets and aliases are inverse maps.
	sockets map[string]SocketID
	aliases map[SocketID]string
	// Scratch space, because the caller's messages and the inner Poller's packet must not change.
	translated []Message
	received   Packet
}

// NewAliasPoller returns a decorator of poller that has no alias.
func NewAliasPoller(poller Poller) *AliasPoller {
	return &AliasPoller{Poller: poller, sockets: map[string]SocketID{}, aliases: map[SocketID]string{}}
}

// Open implements Poller.
func (p *AliasPoller) Open(config SocketConfig) (SocketID, netip.AddrPort, error) {
	socket, address, err := p.Poller.Open(config)
	if err == nil && !config.Remote.IsValid() {
		p.listener = socket
	}
	return socket, address, err
}

// OpenAlias binds config.Local.
func (p *AliasPoller) OpenAlias(config SocketConfig) error {
	socket, _, err := p.Poller.Open(config)
	if alias := config.Local.String(); err == nil {
		p.sockets[alias], p.aliases[socket] = socket, alias
	}
	return err
}

// CloseAlias releases address, if it is an alias.
func (p *AliasPoller) CloseAlias(address netip.AddrPort) {
	if socket, exists := p.sockets[address.String()]; exists {
		p.CloseSocket(socket)
		delete(p.sockets, address.String())
		delete(p.aliases, socket)
	}
}

// Send implements Poller. It drops the messages of an alias that is not open.
func (p *AliasPoller) Send(messages []Message) {
	start := 0
	for index := range messages {
		remote := messages[index].Remote
		alias, zone, isAlias := strings.Cut(remote.Addr().Zone(), aliasSeparator)
		if !isAlias {
			continue
		}
		p.translated = append(p.translated, messages[start:index]...)
		start = index + 1
		if socket, isOpen := p.sockets[alias]; isOpen {
			message := messages[index]
			message.Socket, message.Remote = socket, netip.AddrPortFrom(remote.Addr().WithZone(zone).Unmap(), remote.Port())
			p.translated = append(p.translated, message)
		}
	}
	if start > 0 {
		messages = append(p.translated, messages[start:]...)
		p.translated = messages[:0]
	}
	p.Poller.Send(messages)
}

// Poll implements Poller.
func (p *AliasPoller) Poll(deadline timeline.Instant, receive func(*Packet)) error {
	if len(p.aliases) == 0 {
		return p.Poller.Poll(deadline, receive)
	}
	return p.Poller.Poll(deadline, func(packet *Packet) {
		if alias, isAlias := p.aliases[packet.Socket]; isAlias {
			// Only an IPv6 address can have a zone.
			remote := netip.AddrFrom16(packet.Remote.Addr().As16()).WithZone(alias + aliasSeparator + packet.Remote.Addr().Zone())
			p.received = Packet{
				Socket: p.listener, Remote: netip.AddrPortFrom(remote, packet.Remote.Port()), Local: packet.Local, Payload: packet.Payload,
			}
			packet = &p.received
		}
		receive(packet)
	})
}
