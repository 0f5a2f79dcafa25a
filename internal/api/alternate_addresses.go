package api

import (
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// ListNodes returns the relays and cores of reply.
func ListNodes(reply *Reply) (nodes []link.NodeID) {
	for _, endpoint := range slices.Concat(reply.Relays, reply.Cores) {
		nodes = append(nodes, endpoint.Node)
	}
	return nodes
}

// AddAlternateAddresses takes TicketStatus.Addresses, and reports whether any is new. Either the client or the gateway can have
// missed a change, so each dial of a node tries both addresses until a renewal lists it.
func AddAlternateAddresses(reply *Reply, addresses map[link.NodeID]netip.AddrPort) (hasNewAddress bool) {
	for node, address := range addresses {
		endpoint, found := reply.FindEndpoint(node)
		if !found || address == endpoint.Address || address == reply.alternates[node].Address {
			continue
		}
		if reply.alternates == nil {
			reply.alternates = make(map[link.NodeID]Endpoint)
		}
		endpoint.Address, endpoint.TCPAddress = address, address
		reply.alternates[node], hasNewAddress = endpoint, true
	}
	return hasNewAddress
}

// removeAlternates removes the alternate of each node whose address notice has.
func (r *Reply) removeAlternates(notice *wire.Notice) {
	for _, endpoint := range slices.Concat(notice.Relays, notice.Cores) {
		if endpoint.Address != "" {
			delete(r.alternates, endpoint.Node)
		}
	}
}
