// Package api defines the gateway's HTTP API, of which joining a class is the main request, and a
// client for it. docs/api.md describes the API.
package api

import (
	"fmt"
	"net/netip"
	"slices"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/participant"
	"zuhra.academy/classroom/internal/wire"
)

// Paths of the API.
const (
	JoinPath    = "/v1/join"
	WHIPPath    = "/v1/whip"
	WHEPPath    = "/v1/whep"
	ClassesPath = "/v1/classes"
	HealthPath  = "/v1/health"
)

// Request is the body of POST /v1/join.
type Request struct {
	Token string `json:"token"`
	// Fingerprint identifies the certificate that the client presents to every node.
	Fingerprint auth.Fingerprint `json:"fingerprint"`
	// Region defaults to the gateway's.
	Region string `json:"region,omitempty"`
}

// Reply is everything that a client needs to connect to any listed node.
type Reply struct {
	Class    Class    `json:"class"`
	Identity Identity `json:"identity"`
	// Ticket is the node's ICE username fragment, and ICEPassword its ICE password.
	Ticket      string `json:"ticket"`
	ICEPassword string `json:"ice_password"`
	// Relays lists the active relay, the standby, then further candidates. A teacher uses them only to
	// learn the replacements of cores that are all lost.
	Relays []Endpoint `json:"relays"`
	// Cores lists the primary core first.
	Cores []Endpoint `json:"cores"`
}

// Identity is the person that a token names.
type Identity struct {
	Role auth.Role    `json:"role"`
	User class.UserID `json:"user"`
	Name string       `json:"name"`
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
	// TCPAddress accepts ICE-TCP, for networks that block UDP.
	TCPAddress  netip.AddrPort   `json:"tcp_address,omitzero"`
	Fingerprint auth.Fingerprint `json:"fingerprint"`
}

// Class is a class's name and route.
type Class struct {
	Name             string     `json:"name"`
	ID               class.ID   `json:"id"`
	Shard            uint8      `json:"shard"`
	Cores            link.Cores `json:"cores"`
	StartUnixSeconds uint32     `json:"start_unix_seconds"`
	Schedule
}

// NewClass returns the API's form of a directory entry.
func NewClass(name string, route link.ClassRoute) Class {
	return Class{Name: name, ID: route.ID, Shard: route.Shard, Cores: route.Cores, StartUnixSeconds: route.StartUnixSeconds}
}

// GetRoute returns the route of c.
func (c Class) GetRoute() link.ClassRoute {
	return link.ClassRoute{ID: c.ID, Shard: c.Shard, Cores: c.Cores, StartUnixSeconds: c.StartUnixSeconds}
}

// GetIdentity returns the identity that the reply's ticket holds.
func (r *Reply) GetIdentity() link.Identity {
	return link.Identity{
		Class:   r.Class.GetRoute(),
		Role:    r.Identity.Role.GetLinkRole(),
		User:    r.Identity.User,
		Name:    r.Identity.Name,
		Session: r.Identity.Session,
	}
}

// GetParticipantConfig returns the configuration of the client's state machine, which then writes
// renewals to r on its goroutine.
func (r *Reply) GetParticipantConfig(video participant.VideoPreference) participant.Config {
	config := participant.Config{Identity: r.GetIdentity(), Video: video, HandleRenewal: r.applyRenewal}
	config.IsScheduled = !r.Class.ScheduledStart.IsZero()
	config.RelayDomains = make(map[link.NodeID]link.Domain, len(r.Relays))
	for _, relay := range r.Relays {
		config.Relays = append(config.Relays, relay.Node)
		config.RelayDomains[relay.Node] = relay.Domain
	}
	return config
}

// applyRenewal replaces the ticket, and adds or updates relays and cores.
func (r *Reply) applyRenewal(notice *wire.Notice) {
	if notice.Ticket != "" {
		r.Ticket, r.ICEPassword = notice.Ticket, notice.Password
	}
	r.Relays, r.Cores = mergeEndpoints(r.Relays, notice.Relays), mergeEndpoints(r.Cores, notice.Cores)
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
		// An empty TCPAddress does not parse, and gives the zero value.
		endpoints[index].TCPAddress, _ = netip.ParseAddrPort(endpoint.TCPAddress)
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
	for _, endpoint := range slices.Concat(r.Relays, r.Cores) {
		if endpoint.Address == udpAddress {
			return endpoint.TCPAddress
		}
	}
	return netip.AddrPort{}
}

// CreateClassRequest is the body of POST /v1/classes.
type CreateClassRequest struct {
	Name string `json:"name"`
	// Region is the teacher's region, which gets the primary core. By default the least loaded core is primary.
	Region string `json:"region,omitempty"`
	Schedule
}

// ClassList is the reply to GET /v1/classes.
type ClassList struct {
	Classes []Class `json:"classes"`
}

// Health is the reply to GET /v1/health.
type Health struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// DirectoryReachable reports whether the latest request to the class directory was answered.
	DirectoryReachable bool `json:"directory_reachable"`
	RelayCount         int  `json:"relay_count"`
	LiveRelayCount     int  `json:"live_relay_count"`
	// GatewayURLs lists the gateways that have a public URL, those of this region first.
	GatewayURLs []string `json:"gateway_urls,omitempty"`
}

// Values of Error.Code.
const (
	CodeInvalidRequest = "invalid_request"
	CodeInvalidToken   = "invalid_token"
	CodeForbidden      = "forbidden"
	CodeBanned         = "banned"
	CodeRemoved        = "removed"
	CodeNotFound       = "not_found"
	CodeTooLarge       = "too_large"
	CodeRefused        = "refused"
	CodeRateLimited    = "rate_limited"
	CodeUnavailable    = "unavailable"
	CodeInternal       = "internal"
)

// Error is the body of every reply whose status is not 2xx.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.Status, e.Code) }
