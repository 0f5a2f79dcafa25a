package transport

import (
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/transport/admission"
	"zuhra.academy/classroom/internal/transport/udp"
)

// forwardingPoller appends the prefix of each of clients to what it sends, as a client and then a gateway can.
type forwardingPoller struct {
	udp.Poller
	clients []netip.Addr
}

func (p forwardingPoller) Send(messages []udp.Message) {
	for _, message := range messages {
		for index := range message.CountSegments() {
			packet := message.GetSegment(index)
			for _, client := range p.clients {
				packet = AppendClientPrefix(packet, client)
			}
			p.Poller.Send([]udp.Message{{Socket: message.Socket, Remote: message.Remote, Local: message.Local, Payload: packet}})
		}
	}
}

func TestOnlyAGatewayNamesThePrefixOfAClient(t *testing.T) {
	source, school, claimed := netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("192.0.2.1")
	for name, test := range map[string]struct {
		isGateway bool
		clients   []netip.Addr
		expected  netip.Addr
	}{
		"a gateway":                   {true, []netip.Addr{school}, school},
		"a gateway after its client":  {true, []netip.Addr{claimed, school}, school},
		"a gateway's own connection":  {true, nil, source},
		"a client that claims a site": {false, []netip.Addr{claimed}, source},
	} {
		server := startServer(t, ServerConfig{IsGateway: func(address netip.Addr) bool { return test.isGateway && address == source }})
		client := newTestClient(t, forwardingPoller{newPoller(t, udp.Options{}), test.clients})
		runInBackground(t, client.Run)
		if _, accepted := client.connectTo(t, server); accepted.peer.Prefix != admission.GetPrefix(test.expected) {
			t.Errorf("%s: the prefix is %x, expected that of %v", name, accepted.peer.Prefix, test.expected)
		}
	}
}
