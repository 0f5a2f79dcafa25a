package auth

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"sync"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// ProofKeySize is the size of an encoded ProofKey.
const ProofKeySize = 32

// The first byte of the message of each kind of proof.
const (
	sessionProofLabel = iota + 1
	certificateProofLabel
	digestLabel
	stateLabel
	routeKeyLabel
	joinProofLabel
	requestKeyLabel
)

// ProofKey computes link.Proof values. Gateways, cores and floor nodes have it, and relays do not. It outlasts the rotations of the
// ticket key, because a relay that renews a ticket can only copy its proofs. It is safe for concurrent use.
type ProofKey struct {
	RouteKey RouteKey
	encoded  []byte
	hashers  sync.Pool
}

// proofHasher is an HMAC with its buffer, so that a proof allocates nothing.
type proofHasher struct {
	mac    hash.Hash
	buffer []byte
}

// NewProofKey retains encoded.
func NewProofKey(encoded []byte) (*ProofKey, error) {
	if len(encoded) != ProofKeySize {
		return nil, fmt.Errorf("proof key has %d bytes, expected %d", len(encoded), ProofKeySize)
	}
	newHasher := func() any { return &proofHasher{mac: hmac.New(sha256.New, encoded)} }
	return &ProofKey{RouteKey: deriveRouteKey(encoded), encoded: encoded, hashers: sync.Pool{New: newHasher}}, nil
}

func deriveProofKey(ticketKey []byte) (*ProofKey, error) {
	encoded, err := hkdf.Key(sha256.New, ticketKey, nil, "classroom proof", ProofKeySize)
	if err != nil {
		return nil, err
	}
	return NewProofKey(encoded)
}

// EncodeKey returns the argument of NewProofKey.
func (k *ProofKey) EncodeKey() []byte { return k.encoded }

// GetDigest identifies the key. It is empty if k is nil.
func (k *ProofKey) GetDigest() string {
	if k == nil {
		return ""
	}
	return fmt.Sprintf("%08x", uint32(k.computeProof(digestLabel, link.SessionClaim{}, nil)))
}

func (k *ProofKey) computeProof(label byte, claim link.SessionClaim, binding []byte) link.Proof {
	mac := k.computeMAC(label, claim, binding)
	return link.Proof(binary.BigEndian.Uint64(mac[:]))
}

// computeMAC requires that all values of binding with one label have the same size, unless claim has no User.
func (k *ProofKey) computeMAC(label byte, claim link.SessionClaim, binding []byte) [sha256.Size]byte {
	h := k.hashers.Get().(*proofHasher)
	defer k.hashers.Put(h)
	h.buffer = binary.BigEndian.AppendUint32(append(h.buffer[:0], label, byte(claim.Role)), uint32(claim.Class))
	h.buffer = append(append(binary.BigEndian.AppendUint64(h.buffer, claim.Session), binding...), claim.User...)
	h.mac.Reset()
	h.mac.Write(h.buffer)
	h.buffer = h.mac.Sum(h.buffer[:0])
	return [sha256.Size]byte(h.buffer)
}

// ProveSession returns link.Identity.SessionProof.
func (k *ProofKey) ProveSession(claim link.SessionClaim) link.Proof {
	return k.computeProof(sessionProofLabel, claim, nil)
}

// VerifySession reports whether proof is that of claim. It is false if k is nil.
func (k *ProofKey) VerifySession(claim link.SessionClaim, proof link.Proof) bool {
	return k != nil && k.ProveSession(claim) == proof
}

// DeriveRequestKey returns the argument of link.SignRequest for the session of author. It also covers the name.
func (k *ProofKey) DeriveRequestKey(author *link.Identity) string {
	claim := author.GetSessionClaim()
	claim.User = author.GetDigest()
	mac := k.computeMAC(requestKeyLabel, claim, nil)
	var key [sha256.Size]byte
	hex.Encode(key[:], mac[:sha256.Size/2])
	return string(key[:])
}

// VerifyRequest reports whether the client of author has signed request. It is false if k is nil.
func (k *ProofKey) VerifyRequest(author *link.Identity, request *class.Request, signature link.Proof) bool {
	return k != nil && link.SignRequest(k.DeriveRequestKey(author), *request) == uint64(signature)
}

func (k *ProofKey) proveCertificate(ticket *Ticket) link.Proof {
	identity := &ticket.Identity
	claim := identity.GetSessionClaim()
	if !identity.IsDigest {
		claim.User = identity.GetDigest()
	}
	return k.computeProof(certificateProofLabel, claim, binary.BigEndian.AppendUint16(ticket.Certificate[:], uint16(identity.Node)))
}

// VerifyTicket reports whether a gateway has admitted the person of ticket with its certificate. Only a student's ticket can fail,
// because TicketSealer.Open has verified the signature of any other person's.
func (k *ProofKey) VerifyTicket(ticket *Ticket) bool {
	return ticket.Identity.Role != link.RoleStudent || k.proveCertificate(ticket) == ticket.Identity.CertificateProof
}

// IssueTicket is Seal for the first ticket of a person's session, to which it adds the proofs.
func (s *TicketSealer) IssueTicket(ticket Ticket) (string, error) {
	key := s.GetProofKey()
	if key == nil {
		return "", ErrRelayKey
	}
	ticket.Identity.Class.Proof = key.RouteKey.ProveRoute(ticket.Identity.Class)
	ticket.Identity.SessionProof = key.ProveSession(ticket.Identity.GetSessionClaim())
	ticket.Identity.CertificateProof = key.proveCertificate(&ticket)
	return s.Seal(ticket)
}

// SignState implements link.CoreKeys.
func (s *TicketSealer) SignState(message []byte) uint64 {
	key := s.GetProofKey()
	if key == nil {
		return 0
	}
	return uint64(key.computeProof(stateLabel, link.SessionClaim{}, message))
}

// GetProofKey returns nil if s has only relay keys.
func (s *TicketSealer) GetProofKey() *ProofKey { return s.proofKey.Load() }

// SetProofKey replaces the key that NewTicketSealer has derived from its first key, unless encoded is empty.
func (s *TicketSealer) SetProofKey(encoded []byte) error {
	if len(encoded) == 0 {
		return nil
	}
	key, err := NewProofKey(encoded)
	s.proofKey.Store(key)
	return err
}
