package dial

import (
	"crypto/tls"
	"net/netip"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

func TestDialsAlternateWithAGatewaysAddressUntilARenewal(t *testing.T) {
	known, reported := netip.MustParseAddrPort("192.0.2.1:7000"), netip.MustParseAddrPort("192.0.2.1:8000")
	reply := &api.Reply{Relays: []api.Endpoint{{Node: 1, Address: known, TCPAddress: known}}}
	checkDials := func(address, fallbackAddress netip.AddrPort) {
		t.Helper()
		for index := range 2 {
			target, err := NewTransportConfig(reply, tls.Certificate{}).Resolve(link.Address{Node: 1}, link.ClassRoute{})
			if err != nil || target.Address != address || target.FallbackAddress != fallbackAddress ||
				reply.FindTCPAddress(address) != address || reply.FindTCPAddress(fallbackAddress) != fallbackAddress {
				t.Fatalf("dial %d has target %v and error %v, expected %v and %v over UDP and TCP",
					index, target, err, address, fallbackAddress)
			}
		}
	}
	addAddress := func(address netip.AddrPort, expected bool) {
		t.Helper()
		if isNew := api.AddAlternateAddresses(reply, map[link.NodeID]netip.AddrPort{1: address, 2: address}); isNew != expected {
			t.Fatalf("api.AddAlternateAddresses(%v) returned %t, expected %t", address, isNew, expected)
		}
	}
	addAddress(known, false)
	checkDials(known, netip.AddrPort{})
	addAddress(reported, true)
	checkDials(reported, known)
	addAddress(reported, false)
	addAddress(known, false)
	checkDials(reported, known)
	api.ApplyRenewal(reply, &wire.Notice{Relays: []wire.Endpoint{{Node: 1, Address: known.String()}}})
	checkDials(known, netip.AddrPort{})
}

func TestSecondAddressIsDialedOnlyWithoutARouteToTheFirst(t *testing.T) {
	reachable, second := netip.MustParseAddrPort("127.0.0.1:7000"), netip.MustParseAddrPort("127.0.0.2:7000")
	// No host can connect to a link-local address without a zone.
	unroutable := netip.MustParseAddrPort("[fe80::1]:7000")
	for first, expected := range map[netip.AddrPort]netip.AddrPort{reachable: reachable, unroutable: second} {
		reply := &api.Reply{}
		api.ApplyRenewal(reply, &wire.Notice{Relays: []wire.Endpoint{{Node: 1, Address: first.String(), SecondAddress: second.String()}}})
		target, err := NewTransportConfig(reply, tls.Certificate{}).Resolve(link.Address{Node: 1}, link.ClassRoute{})
		if err != nil || target.Address != expected || reply.FindTCPAddress(expected) != expected {
			t.Errorf("with the first address %v, the target is %v and the error %v, expected %v", first, target.Address, err, expected)
		}
	}
}
