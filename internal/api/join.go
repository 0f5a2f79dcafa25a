package api

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// Request is the body of POST /v1/join.
type Request struct {
	// IsProxied is set if the gateway itself will connect, so that its revocation ends the session.
	IsProxied bool `json:"-"`

	Token string `json:"token"`
	// Class is the name of the class to join. It defaults to the token's class, or to the current lesson of the token's course.
	Class string `json:"class,omitempty"`
	// Fingerprint identifies the certificate that the client presents to every node.
	Fingerprint credential.Fingerprint `json:"fingerprint"`
	// Region defaults to the gateway's.
	Region string `json:"region,omitempty"`
	// RejoinTicket is that of a wire.DismissalRolledBack. The new session then ends none that the person has started since the
	// dismissed one. Any other ticket is ignored.
	RejoinTicket string `json:"rejoin_ticket,omitempty"`
	// RejoinProof is that of the dismissed session's Reply. With RejoinTicket, Token may have expired or have a retired key.
	RejoinProof string `json:"rejoin_proof,omitempty"`
	// IsTablet, with a teacher's Token, opens a session with auth.RoleTablet, which does not take the class over.
	IsTablet bool `json:"is_tablet,omitempty"`
}

// Reply is everything that a client needs to connect to any listed node.
type Reply struct {
	Class    Class    `json:"class"`
	Identity Identity `json:"identity"`
	// Ticket is the node's ICE username fragment, and ICEPassword its ICE password.
	Ticket      string `json:"ticket"`
	ICEPassword string `json:"ice_password"`
	// SessionToken replaces a teacher's or moderator's token in requests that name Class.ID, also after that token has
	// expired. It cannot join. A student's only plays the recording and reports quality.
	SessionToken string `json:"session_token,omitempty"`
	// ViewerCode is set for a student of a class with HasViewerCode. A page shows it over the board and the video.
	ViewerCode string `json:"viewer_code,omitempty"`
	// RequestKey signs a student's requests. See link.SignRequest.
	RequestKey string `json:"request_key,omitempty"`
	// RejoinProof is for Request.RejoinProof. Unlike the ticket, it reaches no relay.
	RejoinProof string `json:"rejoin_proof,omitempty"`
	// Relays lists the active relay, the standby, then further candidates. A teacher uses them only to
	// learn the replacements of cores that are all lost.
	Relays []Endpoint `json:"relays"`
	// Cores lists the primary core first.
	Cores []Endpoint `json:"cores"`
	// TURNURLs lists TURN servers for a client that reaches no node directly, the nearest first. Their username is Ticket, and their
	// credential ICEPassword.
	TURNURLs []string `json:"turn_urls,omitempty"`
	// IsProvisional is set if the gateway does not reach the class's shard, so that Class.LogEpoch may be outdated.
	IsProvisional bool `json:"provisional,omitempty"`
	// GatewayURLs has the first of Health.GatewayURLs, for a client that knows no gateway to ask for its TicketStatus.
	GatewayURLs []string `json:"gateway_urls,omitempty"`

	// proxy is the gateway that connects for the person, or 0. findNodeAddress is set together with it.
	proxy           link.NodeID
	findNodeAddress func(link.NodeID) netip.AddrPort
	// alternates has a gateway's endpoint for each node whose listed address differs.
	alternates map[link.NodeID]Endpoint
}

// SetProxy records that the client of reply runs in gateway. It dials the result of findAddress, unless that is zero, instead of a
// node's public address, because a NAT may forward nothing from inside.
func SetProxy(reply *Reply, gateway link.NodeID, findAddress func(link.NodeID) netip.AddrPort) {
	reply.proxy, reply.findNodeAddress = gateway, findAddress
}

// IsEncoder reports whether the client of reply is a gateway's for a teacher's WHIP session.
func IsEncoder(reply *Reply) bool {
	return reply.proxy != 0 && reply.GetIdentity().Role == link.RoleTeacher
}

// Identity is the person that a token names.
type Identity struct {
	Role credential.Role `json:"role"`
	User class.UserID    `json:"user"`
	Name string          `json:"name"`
	// Session is a decimal string in JSON, because it exceeds the precision of a JavaScript number.
	Session uint64 `json:"session,string"`
}

// Endpoint is a media node as clients reach it.
type Endpoint struct {
	Node   link.NodeID `json:"node"`
	Region string      `json:"region"`
	// Domain is the failure domain of a relay. A client keeps its standby in another.
	Domain  link.Domain    `json:"domain,omitempty"`
	Address netip.AddrPort `json:"address"`
	// SecondAddress, if valid, accepts UDP and ICE-TCP too, normally in the other IP family.
	SecondAddress netip.AddrPort `json:"second_address,omitzero"`
	// TCPAddress accepts ICE-TCP, for networks that block UDP.
	TCPAddress  netip.AddrPort         `json:"tcp_address,omitzero"`
	Fingerprint credential.Fingerprint `json:"fingerprint"`
}

// GetIdentity returns the identity that the reply's ticket holds.
func (r *Reply) GetIdentity() link.Identity {
	identity := link.Identity{
		Class:   r.Class.GetRoute(),
		Role:    r.Identity.Role.GetLinkRole(),
		User:    r.Identity.User,
		Name:    r.Identity.Name,
		Node:    r.proxy,
		Session: r.Identity.Session,

		IsRecorded: r.Class.IsRecorded,
	}
	if layer := r.Class.MaxVideoLayer; layer != nil {
		identity.MaxLayerCount = uint8(*layer + 1)
	}
	return identity
}

// ApplyRenewal replaces the ticket and the session token, and adds or updates relays and cores.
func ApplyRenewal(reply *Reply, notice *wire.Notice) {
	if notice.Ticket != "" {
		reply.Ticket, reply.ICEPassword = notice.Ticket, notice.Password
	}
	if notice.SessionToken != "" {
		reply.SessionToken = notice.SessionToken
	}
	reply.removeAlternates(notice)
	// A removed node's ID can return with the other role.
	reply.Relays = mergeEndpoints(removeEndpoints(reply.Relays, notice.Cores), notice.Relays)
	reply.Cores = mergeEndpoints(removeEndpoints(reply.Cores, notice.Relays), notice.Cores)
}

func removeEndpoints(endpoints []Endpoint, removed []wire.Endpoint) []Endpoint {
	return slices.DeleteFunc(endpoints, func(known Endpoint) bool {
		return slices.ContainsFunc(removed, func(endpoint wire.Endpoint) bool { return endpoint.Node == known.Node })
	})
}

func mergeEndpoints(endpoints []Endpoint, renewed []wire.Endpoint) []Endpoint {
	for _, endpoint := range renewed {
		address, err := netip.ParseAddrPort(endpoint.Address)
		if err != nil {
			continue
		}
		index := slices.IndexFunc(endpoints, func(known Endpoint) bool { return known.Node == endpoint.Node })
		if index < 0 {
			index, endpoints = len(endpoints), append(endpoints, Endpoint{Node: endpoint.Node})
		}
		endpoints[index].Address, endpoints[index].Fingerprint = address, endpoint.Fingerprint
		endpoints[index].TCPAddress = address
		// An empty SecondAddress does not parse, and gives the zero value.
		endpoints[index].SecondAddress, _ = netip.ParseAddrPort(endpoint.SecondAddress)
	}
	return endpoints
}

// FindEndpoint returns the listed relay or core with the ID.
func (r *Reply) FindEndpoint(node link.NodeID) (Endpoint, bool) {
	for _, endpoints := range [][]Endpoint{r.Relays, r.Cores} {
		for _, endpoint := range endpoints {
			if endpoint.Node == node {
				return endpoint, true
			}
		}
	}
	return Endpoint{}, false
}

// FindTCPAddress returns the TCPAddress of the listed node with udpAddress, or the zero value.
func (r *Reply) FindTCPAddress(udpAddress netip.AddrPort) netip.AddrPort {
	for _, endpoint := range slices.AppendSeq(slices.Concat(r.Relays, r.Cores), maps.Values(r.alternates)) {
		if endpoint.Address == udpAddress {
			return endpoint.TCPAddress
		}
		if endpoint.SecondAddress == udpAddress {
			return udpAddress
		}
	}
	return netip.AddrPort{}
}

// FindDialEndpoint returns the endpoint of node with the address that the client of reply dials, and a second address to try, or zero.
func FindDialEndpoint(reply *Reply, node link.NodeID) (endpoint Endpoint, fallbackAddress netip.AddrPort, isListed bool) {
	endpoint, isListed = reply.FindEndpoint(node)
	if alternate, exists := reply.alternates[node]; exists {
		endpoint.Address, fallbackAddress = alternate.Address, endpoint.Address
	}
	if reply.findNodeAddress != nil {
		endpoint.Address = cmp.Or(reply.findNodeAddress(node), endpoint.Address)
	}
	return endpoint, fallbackAddress, isListed
}
