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

// AddAttestation stores a copy of attestation if it is the newest of its kind. The caller has checked or made its signature.
func (u *Upstream) AddAttestation(attestation wire.Attestation) {
	if attestation.Version > u.Attestations[attestation.Kind].Version {
		attestation.Value = slices.Clone(attestation.Value)
		u.Attestations[attestation.Kind] = attestation
	}
}
