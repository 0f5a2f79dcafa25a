package fanout

import (
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

// Signer signs the chunks of one class. A signature covers the encoding of its chunk with the signature 0.
type Signer struct {
	Route link.ClassRoute
	// Sign returns a signature of message under each key that the cluster accepts, the newest first.
	Sign func(message []byte) []uint64
}

// getPrefix starts with 0, which is no class's ID, and so starts no quiz receipt's message.
func (s Signer) getPrefix() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{0}, s.Route.ID), s.Route.StartUnixSeconds), s.Route.LogEpoch)
}

func (s Signer) signMessage(message []byte) []uint64 {
	return s.Sign(append(s.getPrefix(), message...))
}

func (s Signer) signMutes(signed wire.SignedMutes) []uint64 {
	signed.Signature = 0
	return s.signMessage(wire.AppendMutes(nil, &signed))
}

func (s Signer) signAttestation(attestation wire.Attestation) []uint64 {
	attestation.Signature = 0
	return s.signMessage(wire.AppendAttestation(nil, &attestation))
}

// VerifyAttestation reports whether a node has signed attestation for the class.
func (s Signer) VerifyAttestation(attestation *wire.Attestation) bool {
	return slices.Contains(s.signAttestation(*attestation), attestation.Signature)
}

// replication passes a class's mutes and attestations both down and up the tree. Without floor control they must survive
// in any node or client that has them. The signatures keep a student from returning what no node has sent.
type replication struct {
	Signer
	upstream *stream.Upstream
	// mutesVersion is the merger's version of the mutes that the subscribers get, with mutesSignature.
	mutesVersion   uint32
	mutesSignature uint64
	publishedMutes class.Mutes
}

// ReplicateState makes the channel exchange the mutes and attestations of upstream with its subscribers. The owner calls
// it before it adds any.
func (c *Channel) ReplicateState(upstream *stream.Upstream, signer Signer) {
	c.replication, c.Attestations = replication{Signer: signer, upstream: upstream}, &upstream.Attestations
}

// NewRestorer returns the Restorer for a teacher's connection.
func (c *Channel) NewRestorer() *stream.Restorer {
	return stream.NewRestorer(c.replication.upstream, c.verifyState)
}

// SignAttestation passes attestation to every parent and subscriber, if it is the newest of its kind.
func (c *Channel) SignAttestation(attestation wire.Attestation) {
	attestation.Signature = c.replication.signAttestation(attestation)[0]
	c.replication.upstream.AddAttestation(attestation)
}

func (c *Channel) publishMutes() {
	r := &c.replication
	if _, version := r.upstream.Merger.GetMutes(); version != r.mutesVersion {
		c.updateSignedMutes()
	}
}

func (c *Channel) updateSignedMutes() {
	r := &c.replication
	r.restoreLaterMutes()
	mutes, version := r.upstream.Merger.GetMutes()
	if signature := r.signMutes(wire.SignedMutes{Mutes: *mutes})[0]; version != r.mutesVersion || signature != r.mutesSignature {
		r.mutesVersion, r.mutesSignature, r.publishedMutes = version, signature, *mutes
		c.SetMutes(&wire.SignedMutes{Mutes: *mutes, Signature: signature})
	}
}

// restoreLaterMutes keeps each published mute that an earlier decision with a higher TeacherStamp has displaced, as after a partition.
// It keeps an unmute only if its session joined after that stamp, and so was not replaced by it.
func (r *replication) restoreLaterMutes() {
	merged, _ := r.upstream.Merger.GetMutes()
	var restored class.Mutes
	for slot, mute := range &r.publishedMutes {
		mayOverride := mute.IsMuted || mute.JoinedAt > merged[slot].TeacherStamp
		if mayOverride && mute.Invitation == merged[slot].Invitation && mute.Version > merged[slot].Version {
			mute.TeacherStamp = merged[slot].TeacherStamp
			restored[slot] = mute
		}
	}
	r.upstream.Merger.AddMutes(&restored)
}

// renewSignatures signs the mutes and attestations with the current key, so that people's copies outlive the retirement of another.
func (c *Channel) renewSignatures() {
	if c.replication.mutesVersion != 0 {
		c.updateSignedMutes()
	}
	for _, attestation := range c.Attestations {
		if attestation.Version != 0 {
			c.SignAttestation(attestation)
		}
	}
}

func (s *Subscriber) mergeMutes(signed *wire.SignedMutes) {
	if s.TeacherMutes != nil {
		s.TeacherMutes.Merge(&signed.Mutes)
		return
	}
	r := &s.channel.replication
	known, _ := r.upstream.Merger.GetMutes()
	if signed.Mutes.HasNewerThan(known) && (s.Identity.Role == link.RoleNode || slices.Contains(r.signMutes(*signed), signed.Signature)) {
		r.upstream.Merger.AddMutes(&signed.Mutes)
	}
}

func (s *Subscriber) mergeAttestation(attestation *wire.Attestation) {
	c := s.channel
	isStart := attestation.Kind == wire.AttestationStart
	isTrusted := s.Identity.Role == link.RoleNode || s.Identity.Role == link.RoleTeacher && isStart
	if attestation.Version > c.Attestations[attestation.Kind].Version && (isTrusted || c.replication.VerifyAttestation(attestation)) {
		c.SignAttestation(*attestation)
	}
}
