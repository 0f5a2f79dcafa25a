package transport

import (
	"encoding/binary"
	"net/netip"
)

// addressTable finds an accepted connection by its peer's address, for every received packet. An IPv4 address and its port fit an
// integer key, whose lookup touches a third of the memory.
type addressTable struct {
	ipv4 map[uint64]*connection
	ipv6 map[netip.AddrPort]*connection
}

func newAddressTable() addressTable {
	return addressTable{map[uint64]*connection{}, map[netip.AddrPort]*connection{}}
}

func getIPv4Key(address netip.AddrPort) uint64 {
	bytes := address.Addr().As4()
	return uint64(binary.BigEndian.Uint32(bytes[:]))<<16 | uint64(address.Port())
}

// findConnection returns nil for an unknown address.
func (t *addressTable) findConnection(address netip.AddrPort) *connection {
	if address.Addr().Is4() {
		return t.ipv4[getIPv4Key(address)]
	}
	return t.ipv6[address]
}

func (t *addressTable) addAddress(address netip.AddrPort, c *connection) {
	if address.Addr().Is4() {
		t.ipv4[getIPv4Key(address)] = c
	} else {
		t.ipv6[address] = c
	}
}

// removeAddress keeps an address that has passed from c to another connection.
func (t *addressTable) removeAddress(address netip.AddrPort, c *connection) {
	if address.Addr().Is4() {
		deleteIfOwned(t.ipv4, getIPv4Key(address), c)
	} else {
		deleteIfOwned(t.ipv6, address, c)
	}
}
