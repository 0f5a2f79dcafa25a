package admission

import (
	"hash/crc32"
	"net/netip"
)

// The lengths, in bits, of the address blocks that one site usually has.
const ipv4PrefixLength, ipv6PrefixLength = 24, 48

// GetPrefix returns a number that is equal for the addresses of one site, which may therefore share a line.
func GetPrefix(address netip.Addr) uint32 {
	length := ipv6PrefixLength
	if address = address.Unmap(); address.Is4() {
		length = ipv4PrefixLength
	}
	return crc32.ChecksumIEEE(netip.PrefixFrom(address, length).Masked().Addr().AsSlice())
}
