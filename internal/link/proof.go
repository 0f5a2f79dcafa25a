package link

import (
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// Proof is a message authentication code that a gateway puts into a ticket. Relays lack its key, so a relay has the proofs only of
// the people whose tickets it has opened.
type Proof uint64

const (
	// ProofSize is the size of an encoded Proof.
	ProofSize = 8
	// proofsMarker starts the result of AttachProofs, and no other message to a core or a floor node.
	proofsMarker     = 0xE1
	proofsHeaderSize = 1 + 4
)

// RouteProof is a message authentication code of a ClassRoute without its cores, which change. Relays lack its key, so a relay has
// it only for the classes that a viewer or another relay has brought to it. Its size is what a ticket of staff has left.
type RouteProof [7]byte

// AppendRouteProof appends what ReadRoute needs, besides the ID and the shard of route, or zeros if route has no proof.
func AppendRouteProof(proofs []Proof, route ClassRoute) []Proof {
	if route.Proof == (RouteProof{}) {
		return append(proofs, 0, 0)
	}
	times := Proof(route.StartUnixSeconds)<<32 | Proof(route.LogEpoch)
	return append(proofs, times, Proof(binary.BigEndian.Uint64(append(route.Proof[:], 0))))
}

// ReadRoute reverses AppendRouteProof. The result has no cores.
func (r *ProofReader) ReadRoute(id class.ID, shard uint8) ClassRoute {
	times, proof := r.ReadProof(), binary.BigEndian.AppendUint64(nil, uint64(r.ReadProof()))
	return ClassRoute{ID: id, Shard: shard, StartUnixSeconds: uint32(times >> 32), LogEpoch: LogEpoch(times), Proof: RouteProof(proof)}
}

// SessionClaim is what Identity.SessionProof covers.
type SessionClaim struct {
	Class   class.ID
	Role    Role
	User    class.UserID
	Session uint64
}

// GetSessionClaim returns a claim with the digest as its User if IsDigest is set.
func (i *Identity) GetSessionClaim() SessionClaim {
	return SessionClaim{Class: i.Class.ID, Role: i.Role, User: i.User, Session: i.Session}
}

// AttachProofs returns message after the proofs of the sessions that it names, or message itself if all proofs are 0. The
// receiving node detaches them, so they enter no state machine and no log.
func AttachProofs(message []byte, proofs []Proof) []byte {
	if !slices.ContainsFunc(proofs, func(proof Proof) bool { return proof != 0 }) {
		return message
	}
	encoded := append(make([]byte, 0, proofsHeaderSize+len(proofs)*ProofSize+len(message)), proofsMarker)
	encoded = binary.BigEndian.AppendUint32(encoded, uint32(len(proofs)))
	for _, proof := range proofs {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(proof))
	}
	return append(encoded, message...)
}

// ProofReader holds the encoded proofs that have not been read.
type ProofReader []byte

// DetachProofs reverses AttachProofs. Both results alias data, and are empty if data is truncated.
func DetachProofs(data []byte) (message []byte, proofs ProofReader) {
	if len(data) < proofsHeaderSize || data[0] != proofsMarker {
		return data, nil
	}
	end := proofsHeaderSize + uint64(binary.BigEndian.Uint32(data[1:]))*ProofSize
	if end > uint64(len(data)) {
		return nil, nil
	}
	return data[end:], data[proofsHeaderSize:end]
}

// ReadProof returns the next proof, or 0 after the last.
func (r *ProofReader) ReadProof() (proof Proof) {
	if len(*r) >= ProofSize {
		proof, *r = Proof(binary.BigEndian.Uint64(*r)), (*r)[ProofSize:]
	}
	return proof
}
