package stream

import (
	"slices"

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

// AddAttestation stores a copy of attestation if it is the newest of its kind, or differs from that only in its signature,
// which the caller has checked or made.
func (u *Upstream) AddAttestation(attestation wire.Attestation) {
	stored := &u.Attestations[attestation.Kind]
	if attestation.Version > stored.Version {
		attestation.Value = slices.Clone(attestation.Value)
		*stored = attestation
	} else if attestation.Version == stored.Version && slices.Equal(attestation.Value, stored.Value) {
		stored.Signature = attestation.Signature
	}
}
