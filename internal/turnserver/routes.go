package turnserver

import (
	"net/netip"

	"zuhra.academy/classroom/internal/config"
)

// route leads to one media socket of the cluster.
type route struct {
	// address is the one that nodes dial, because a NAT may forward nothing from inside to the address that clients know.
	address netip.AddrPort
	// takesClientPrefix is set for a core or a relay, and not for a gateway's stock WebRTC.
	takesClientPrefix bool
}

// routes holds the only destinations to which the server relays. It is never modified.
type routes struct {
	// byPeer has a route for each address that clients are told.
	byPeer map[netip.AddrPort]route
	// peerIPs has the same addresses without their ports, because a TURN permission names no port.
	peerIPs map[netip.Addr]bool
	// relayedIP is the IP of every allocation's relayed address. Nodes learn a client's address from its packets, so nothing is sent
	// to it. But a browser pairs it only with peers of its family, and of its scope if that is loopback. So it is a node's own, and an
	// IPv4 address if any node has one.
	relayedIP netip.Addr
}

func newRoutes(cluster *config.Cluster) *routes {
	r := &routes{byPeer: map[netip.AddrPort]route{}, peerIPs: map[netip.Addr]bool{}}
	if !cluster.HasTURN {
		return r
	}
	for index := range cluster.Nodes {
		node := &cluster.Nodes[index]
		media, bridge := route{node.MediaAddress, true}, route{address: node.WebRTCListenAddress}
		if !bridge.address.IsValid() || bridge.address.Addr().IsUnspecified() {
			// A wildcard includes the address at which nodes reach the gateway.
			bridge.address = node.WebRTCAddress
			if node.WebRTCListenAddress.IsValid() {
				bridge.address = netip.AddrPortFrom(node.ControlAddress.Addr(), node.WebRTCListenAddress.Port())
			}
		}
		r.addRoute(node.GetPublicMediaAddress(), media)
		r.addRoute(node.SecondMediaAddress, media)
		r.addRoute(node.WebRTCAddress, bridge)
		r.addRoute(node.SecondWebRTCAddress, bridge)
	}
	return r
}

// addRoute ignores a peer address that the node does not have.
func (r *routes) addRoute(peer netip.AddrPort, added route) {
	if !peer.IsValid() {
		return
	}
	peer = unmapAddress(peer)
	r.byPeer[peer], r.peerIPs[peer.Addr()] = added, true
	if !r.relayedIP.Is4() {
		r.relayedIP = peer.Addr()
	}
}
