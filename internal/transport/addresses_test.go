package transport

import (
	"net/netip"
	"testing"
)

func TestAddressTableSeparatesAddressesAndRemovesOnlyForTheirOwners(t *testing.T) {
	table, owners := newAddressTable(), map[netip.AddrPort]*connection{}
	for _, text := range []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.2:1", "127.1.0.1:1", "[::1]:1", "[::1]:2"} {
		address := netip.MustParseAddrPort(text)
		owners[address] = new(connection)
		table.addAddress(address, owners[address])
	}
	for address, owner := range owners {
		if table.removeAddress(address, new(connection)); table.findConnection(address) != owner {
			t.Errorf("%v does not have its owner", address)
		}
		if table.removeAddress(address, owner); table.findConnection(address) != nil {
			t.Errorf("%v remains after its removal", address)
		}
	}
}
