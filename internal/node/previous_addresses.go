package node

import (
	"net/netip"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// previousAddressLifetime spans a rolling restart. Afterwards the address may belong to somebody else.
const previousAddressLifetime = time.Hour

// previousAddress is a media address that a reload has replaced. Its node listens there until it restarts.
type previousAddress struct {
	address    netip.AddrPort
	replacedAt time.Time
}

func (s *settings) recordPreviousAddresses(previous *settings, now time.Time) {
	s.previousAddresses = make(map[link.NodeID]previousAddress)
	for id, node := range s.nodes {
		if old := previous.nodes[id]; old != nil && old.MediaAddress != node.MediaAddress {
			s.previousAddresses[id] = previousAddress{old.MediaAddress, now}
		} else if earlier, exists := previous.previousAddresses[id]; exists {
			s.previousAddresses[id] = earlier
		}
	}
}

// getPreviousAddress returns the zero value if the node id has none.
func (s *settings) getPreviousAddress(id link.NodeID, now time.Time) netip.AddrPort {
	if previous := s.previousAddresses[id]; now.Sub(previous.replacedAt) < previousAddressLifetime {
		return previous.address
	}
	return netip.AddrPort{}
}
