package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// QueueAttestations queues those of attestations that the connection has not carried in either direction, except
// wire.AttestationClock.
func (s *Session) QueueAttestations(attestations *wire.Attestations) (isQueued bool) {
	for kind := range wire.AttestationClock {
		isQueued = s.queueAttestation(&attestations[kind]) || isQueued
	}
	return isQueued
}

// queueAttestation queues a unless the connection has carried its version in either direction.
func (s *Session) queueAttestation(a *wire.Attestation) (isQueued bool) {
	isQueued = a.Version > s.attestationVersions[a.Kind] && s.QueueChunk(MessageQueue, wire.AppendAttestation(nil, a), OriginControl)
	if isQueued {
		s.attestationVersions[a.Kind] = a.Version
	}
	return isQueued
}

// AppendAttestation is queueAttestation for one that is sent only once, after chunks. It does not modify chunks.
func (s *Session) AppendAttestation(chunks []byte, a *wire.Attestation) []byte {
	if a.Version <= s.attestationVersions[a.Kind] {
		return chunks
	}
	s.attestationVersions[a.Kind] = a.Version
	return wire.AppendAttestation(slices.Clip(chunks), a)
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

// handleAttestation makes a node verify new cores, and a time that its clock has not reached, also from a parent, because it would
// keep those after it has left that parent.
func (u *Upstream) handleAttestation(now timeline.Instant, attestation wire.Attestation) {
	needsVerification := attestation.Kind == wire.AttestationCores || attestation.Kind == wire.AttestationClock &&
		(!u.Clock.IsSet() || attestation.DecodeClassTime().Sub(u.Clock.GetClassTime(now)) > maxTimelineError)
	if !needsVerification || attestation.Version <= u.Attestations[attestation.Kind].Version || u.Verifier == nil ||
		u.Verifier.VerifyAttestation(new(attestation)) != link.SignatureInvalid {
		u.AddAttestation(attestation)
	}
}
