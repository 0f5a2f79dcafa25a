package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// QueueAttestations queues those of attestations that the connection has not carried in either direction.
func (s *Session) QueueAttestations(attestations *wire.Attestations) (isQueued bool) {
	for kind := range attestations {
		a := &attestations[kind]
		if a.Version > s.attestationVersions[kind] && s.QueueChunk(MessageQueue, wire.AppendAttestation(nil, a), OriginControl) {
			s.attestationVersions[kind], isQueued = a.Version, true
		}
	}
	return isQueued
}

// RepeatAttestations makes the next QueueAttestations queue all of them.
func (s *Session) RepeatAttestations() { clear(s.attestationVersions[:]) }

// Verifier checks the signatures of one class.
type Verifier interface {
	VerifyAttestation(attestation *wire.Attestation) link.SignatureStatus
	VerifyMutes(signed *wire.SignedMutes) link.SignatureStatus
}

// AddAttestation stores a copy of attestation if it is the newest of its kind, or renews the signature of that. It is from a parent,
// or has a signature that the caller has checked or made. A node takes only a renewal with its own key in use, so that two nodes
// never exchange two signatures in turn.
func (u *Upstream) AddAttestation(attestation wire.Attestation) {
	stored := &u.Attestations[attestation.Kind]
	switch {
	case attestation.Version > stored.Version:
		attestation.Value = slices.Clone(attestation.Value)
		*stored = attestation
	case attestation.Version < stored.Version || attestation.Signature == stored.Signature:
	case !slices.Equal(attestation.Value, stored.Value):
	case u.Verifier == nil || u.Verifier.VerifyAttestation(new(attestation)) == link.SignatureCurrent:
		stored.Signature = attestation.Signature
		u.RenewalCount++
	}
}

// handleAttestation makes a node verify new cores also from a parent, because it would keep those after it has left that parent.
func (u *Upstream) handleAttestation(attestation wire.Attestation) {
	namesNewCores := attestation.Kind == wire.AttestationCores && attestation.Version > u.Attestations[attestation.Kind].Version
	if !namesNewCores || u.Verifier == nil || u.Verifier.VerifyAttestation(new(attestation)) != link.SignatureInvalid {
		u.AddAttestation(attestation)
	}
}
