// Package turnserver relays the media of browsers whose network passes only TLS on port 443. It is a TURN server (RFC 8656) that runs
// in a gateway and shares that gateway's HTTPS port, so it needs no name, certificate or address of its own. Its credentials are a
// ticket and its ICE password, and it relays only to the media addresses of the cluster. journal/decisions/turn.md has the measurements.
package turnserver

import (
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/config"
)

const (
	// AllocationsPerCPU is the number of allocations that a gateway accepts for each of its CPU cores. A viewer has one that carries
	// media and one for its standby, which can be at another gateway.
	AllocationsPerCPU = 400
	// maxPersonAllocationCount covers a teacher's connections from several network interfaces.
	maxPersonAllocationCount = 32
	// idleTimeout closes a connection for which no node has sent a packet, from its start on. A node answers a browser's connectivity
	// check every few seconds, so only a session that a node accepts can keep an allocation.
	idleTimeout = 20 * time.Second
)

var errFull = errors.New("the gateway or the person has reached the limit of allocations")

// Config describes a Server.
type Config struct {
	Tickets *auth.TicketSealer
	// GetTime returns the time against which tickets expire.
	GetTime            func() time.Time
	MaxAllocationCount int
}

// Stats describes a Server.
type Stats struct {
	AllocationCount, MaxAllocationCount int
	// RefusedAllocations counts those above a limit, and RefusedDestinations the requests and packets for an address of no node.
	RefusedAllocations, RefusedDestinations uint64
	// SentBytes counts the nodes' packets that were passed to clients, and DroppedPackets those that TCP did not accept in time.
	SentBytes, DroppedPackets uint64
}

// person is the holder of a ticket.
type person struct {
	class class.ID
	user  class.UserID
}

// Server is safe for concurrent use.
type Server struct {
	config Config
	routes atomic.Pointer[routes]
	// Tests shorten this.
	idleTimeout time.Duration

	mutex           sync.Mutex
	allocationCount int
	countByPerson   map[person]int

	refusedAllocations, refusedDestinations, sentBytes, droppedPackets atomic.Uint64
}

// New returns a server for cluster. It serves the connections that ShareListener passes to it.
func New(serverConfig Config, cluster *config.Cluster) *Server {
	s := &Server{config: serverConfig, idleTimeout: idleTimeout, countByPerson: map[person]int{}}
	s.SetCluster(cluster)
	return s
}

// SetCluster replaces the addresses to which clients may connect. There are none unless the cluster has TURN turned on. An allocation
// that is in use keeps its node, as a direct connection does.
func (s *Server) SetCluster(cluster *config.Cluster) { s.routes.Store(newRoutes(cluster)) }

// GetStats returns the current counts and the counters since New.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Stats{
		AllocationCount: s.allocationCount, MaxAllocationCount: s.config.MaxAllocationCount,
		RefusedAllocations: s.refusedAllocations.Load(), RefusedDestinations: s.refusedDestinations.Load(),
		SentBytes: s.sentBytes.Load(), DroppedPackets: s.droppedPackets.Load(),
	}
}

// reserveAllocation counts one allocation of holder, or returns errFull. Unless it fails, the caller must call releaseAllocation.
func (s *Server) reserveAllocation(holder person) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.allocationCount >= s.config.MaxAllocationCount || s.countByPerson[holder] >= maxPersonAllocationCount {
		s.refusedAllocations.Add(1)
		return errFull
	}
	s.allocationCount++
	s.countByPerson[holder]++
	return nil
}

func (s *Server) releaseAllocation(holder person) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.allocationCount--
	s.countByPerson[holder]--
	if s.countByPerson[holder] == 0 {
		delete(s.countByPerson, holder)
	}
}

// unmapAddress gives an IPv4 address the form that the cluster file has.
func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
