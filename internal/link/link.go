// Package link is the boundary between protocol logic and I/O. State machines implement Machine and
// call Network and Mesh; the UDP transport, the browser and the simulator implement the other side.
package link

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/timeline"
)

// MaxDatagramSize is the largest datagram that every path carries: 1,200 bytes of UDP payload less
// the RTP header (12) and the AES-GCM tag (16).
const MaxDatagramSize = 1172

// LargeDatagramSize is the largest datagram that a Network accepts. It needs an MTU of 1,480 with IPv4 and
// 1,500 with IPv6, so a sender probes the path first.
const LargeDatagramSize = 1424

// NodeID identifies a server process in the cluster configuration. 0 is invalid.
type NodeID uint16

// Domain is equal for nodes that are likely to fail together. 0 means unknown.
type Domain uint16

// ConnID identifies a connection of one Machine. It is never 0 and is not reused.
type ConnID uint64

// Role is what a peer is authorized to do.
type Role uint8

// Roles.
const (
	RoleStudent Role = iota + 1
	RoleTeacher
	// RoleNode is a server that holds a cluster certificate.
	RoleNode
	// RoleModerator watches as a student does, and manages the stage, the hands and exclusions.
	RoleModerator
	// RoleTablet is a teacher's second device. It watches as a student does, and changes the board.
	RoleTablet
)

// MaxCoreCount is the number of cores that host a class, if the cluster has as many.
const MaxCoreCount = 3

// Cores lists a class's primary core, its second core and a spare, which becomes the second core when
// either fails. Missing cores are 0.
type Cores [MaxCoreCount]NodeID

// GetNodes returns the cores that exist.
func (c Cores) GetNodes() (nodes []NodeID) {
	for _, node := range c {
		if node != 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ClassRoute is the directory's record of a class. Tickets carry it, so a relay joins the class's
// tree without the control plane.
type ClassRoute struct {
	ID class.ID
	// Shard is the floor shard that orders the class's events.
	Shard uint8
	Cores Cores
	// StartUnixSeconds is the class's creation time. It seeds the class clock when no core has one.
	StartUnixSeconds uint32
	// LogEpoch is that of Shard. With ID, it identifies the history that an event index refers to.
	LogEpoch LogEpoch `cbor:",omitempty"`
	// Proof is set only in tickets and at relays. A relay needs it to subscribe to the class and to report attendance.
	Proof RouteProof `cbor:",omitzero" json:"-"`
}

// EqualsExceptCores reports whether r and other can differ only by a change of the class's cores.
func (r ClassRoute) EqualsExceptCores(other ClassRoute) bool {
	r.Cores = other.Cores
	return r == other
}

// LogEpoch identifies a group's log between two restores or forced recoveries, each of which can drop committed entries. It is 0
// before the first, and then follows the wall clock.
type LogEpoch uint32

// CoreChange is the newest cores of a class. Generation counts its changes, so it is 0 for a class without one.
type CoreChange struct {
	Class      class.ID
	Generation uint32
	Cores      Cores
	// ReplacedCores holds the last core that each position had before, or 0 if the directory has recorded none.
	ReplacedCores Cores
	// Signature is a gateway's or a core's signature of the change as a wire.AttestationCores. A relay cannot make one.
	Signature string
}

// Identity is the authenticated content of a peer's ticket. Every connection belongs to one class.
type Identity struct {
	Class ClassRoute
	Role  Role
	// User and Name are set for people. Node is set for RoleNode, and for a gateway that connects on behalf of people.
	User class.UserID
	Name string
	// IsDigest is set if User holds only the result of GetDigest. The peer then sends its user ID and name.
	IsDigest bool
	Node     NodeID
	// Session is unique for each join, and larger for a person's later join.
	Session uint64
	// Certificate is the start of the fingerprint to which the ticket is bound. A renewed ticket keeps it.
	Certificate [16]byte
	// SessionProof shows a core or a floor node that a relay has opened this session's ticket. CertificateProof is set only for a student,
	// and binds the session to Certificate. A renewed ticket keeps both.
	SessionProof, CertificateProof Proof
	// MaxLayerCount is the number of the teacher's video layers that the peer may receive, or 0 for all.
	MaxLayerCount uint8
	// IsRecorded lets a core keep the teacher's audio on its disk.
	IsRecorded bool
	// KeyGeneration is no part of the ticket. It is that of the node which opened it, and changes when that node's key is replaced.
	KeyGeneration uint32
	// NeedsRenewal is set by that node if it seals with another key than the ticket's.
	NeedsRenewal bool
	// Prefix is no part of the ticket either. It is admission.GetPrefix of the address from which the peer has connected.
	Prefix uint32
}

// Address names a state machine in the cluster: a node, and a worker or service in its process.
type Address struct {
	Node NodeID
	Port uint8
}

// Network carries encrypted, unreliable, unordered datagrams for one Machine. Its methods are called
// only on the machine's goroutine, never block, and never call back into the machine.
type Network interface {
	// Dial opens a connection for the class route and is followed by HandleOpen or HandleClose.
	// target.Port is used only when target.Node is the caller's node, and then selects a worker.
	Dial(target Address, route ClassRoute) ConnID
	// IsAnswered reports whether the target of a dial that is not open yet has lately sent anything. It tells a node
	// with a queue of handshakes from a dead one.
	IsAnswered(conn ConnID) bool
	// Send transmits datagrams in order, and neither retains nor modifies them. A run of equal sizes, optionally
	// ended by a shorter datagram, costs one segmented send. It ignores a connection that is not open.
	Send(conn ConnID, datagrams [][]byte)
	// Close releases conn. No HandleClose follows.
	Close(conn ConnID)
}

// Prefetcher is a Network whose sends are faster if they are announced.
type Prefetcher interface {
	// PrefetchConnection announces the connection of the Send after the next one, and adds its memory to pending. The next Send
	// loads pending while it encrypts. It has no effect other than timing.
	PrefetchConnection(pending *prefetch.Queue, conn ConnID)
}

// DialPrioritizer is a Network that can tell a busy node to complete other handshakes first.
type DialPrioritizer interface {
	// SetStandbyDials says whether the machine has a working parent, so that its dials, pending ones included, can wait.
	SetStandbyDials(isStandby bool)
}

// SetStandbyDials calls that method if network is a DialPrioritizer.
func SetStandbyDials(network Network, isStandby bool) {
	if prioritizer, hasPriorities := network.(DialPrioritizer); hasPriorities {
		prioritizer.SetStandbyDials(isStandby)
	}
}

// Load is what a Network has measured about the goroutine that runs its Machine.
type Load struct {
	// IsContended is set while other threads use the time in which the loop is idle.
	IsContended bool
	// IdleShare is the recent share of the time, from 0 to 1, in which the goroutine waited.
	IdleShare float64
	// HandshakeShare is the recent share of the time that students' handshakes have taken of the goroutine's own CPU or quota.
	HandshakeShare float64
	// HandshakeWait is the time that a student without media is expected to wait for a handshake.
	HandshakeWait time.Duration
	// WakeDelay is the total time by which the goroutine has woken late, mostly because other threads had its CPU.
	WakeDelay time.Duration
}

// LoadMeter is a Network that measures its load, and pays for students' handshakes with its idle time.
type LoadMeter interface {
	GetLoad() Load
	SetHandshakePolicy(policy HandshakePolicy)
}

// HandshakePolicy says which students' dials a node refuses with a retry time, however short its queue of handshakes is.
type HandshakePolicy uint8

// Handshake policies.
const (
	AdmitAllHandshakes HandshakePolicy = iota
	// RefuseStandbyHandshakes also gives the students without a connection more of the time.
	RefuseStandbyHandshakes
	RefuseHandshakes
)

// ReceivePrefetcher is a Machine that handles datagrams faster if they are announced.
type ReceivePrefetcher interface {
	// PrefetchReceivers announces the connections of the next datagrams. It has no effect other than timing.
	PrefetchReceivers(conns []ConnID)
}

// MigrationHandler is a Machine that accepts connections whose peers can change their addresses.
type MigrationHandler interface {
	// HandleMigration reports that the peer of conn has proved a new address. Most of what was sent in the last round trip is lost.
	HandleMigration(now timeline.Instant, conn ConnID)
}

// Timer is the scheduling half of a state machine.
type Timer interface {
	// Advance does the work that is due at now and returns the next deadline. The driver calls it at
	// that deadline, and after every batch of other calls into the machine.
	Advance(now timeline.Instant) timeline.Instant
}

// Machine is protocol logic without I/O. One goroutine makes all calls, with non-decreasing now.
type Machine interface {
	Timer
	// HandleOpen reports an established connection. peer is nil if the machine dialed it.
	HandleOpen(now timeline.Instant, conn ConnID, peer *Identity)
	// HandleDatagram delivers an authenticated datagram, which is valid only during the call.
	HandleDatagram(now timeline.Instant, conn ConnID, datagram []byte)
	// HandleClose reports that a dial failed or the driver dropped conn. Machines detect a silent peer
	// themselves.
	HandleClose(now timeline.Instant, conn ConnID)
}

// Mesh carries control messages between nodes, authenticated and of any size. A message may be lost,
// and is reordered or repeated only around a reconnection, so protocols on it retry. Later messages may
// also overtake one of several megabytes.
type Mesh interface {
	// Send queues message without blocking and takes ownership of it.
	Send(to Address, message []byte)
}

// BulkMesh is a Mesh on which a large message delays later ones.
type BulkMesh interface {
	Mesh
	// SendBulk is Send for a message that later ones may overtake, whatever its size.
	SendBulk(to Address, message []byte)
}

// MessageHandler is the receiving side of a Mesh.
type MessageHandler interface {
	// HandleMessage delivers a control message and transfers ownership of it.
	HandleMessage(now timeline.Instant, from Address, message []byte)
}
