package fanout

import (
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// verificationCost is the CPU time of link.CoreKeys.VerifyStatement.
	verificationCost = 60 * time.Microsecond
	// signatureRenewalInterval repeats the signatures for a child node that adopts a key later than its parent.
	signatureRenewalInterval = time.Minute
)

// Signer signs the chunks of one class. A signature covers the encoding of its chunk with an empty signature.
type Signer struct {
	Route    link.ClassRoute
	CoreKeys link.CoreKeys
}

// getPrefix starts with 0, which is no class's ID, and so starts no receipt's message.
func (s Signer) getPrefix() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint([]byte{0}, s.Route.ID), s.Route.StartUnixSeconds), s.Route.LogEpoch)
}

func (s Signer) encodeMutes(mutes *class.Mutes) []byte {
	return wire.AppendMutes(s.getPrefix(), &wire.SignedMutes{Mutes: *mutes})
}

func (s Signer) encodeAttestation(attestation wire.Attestation) []byte {
	attestation.Signature = ""
	return wire.AppendAttestation(s.getPrefix(), &attestation)
}

// SignCoreChange returns link.CoreChange.Signature.
func (s Signer) SignCoreChange(change link.CoreChange) string {
	return s.CoreKeys.SignStatement(s.encodeAttestation(wire.NewCoresAttestation(change)))
}

// VerifyMutes implements stream.Verifier.
func (s Signer) VerifyMutes(signed *wire.SignedMutes) link.SignatureStatus {
	return s.CoreKeys.VerifyStatement(s.encodeMutes(&signed.Mutes), signed.Signature)
}

// VerifyAttestation implements stream.Verifier.
func (s Signer) VerifyAttestation(attestation *wire.Attestation) link.SignatureStatus {
	return s.CoreKeys.VerifyStatement(s.encodeAttestation(*attestation), attestation.Signature)
}

// replication passes a class's mutes and attestations both down and up the tree. Without floor control they must survive
// in any node or client that has them. The signatures keep a student or a relay from returning what no core has sent.
type replication struct {
	Signer
	upstream *stream.Upstream
	// publishedMutes are those that the subscribers get. mutesVersion is their version in the merger, signedVersion that of the signed
	// sets, and renewalCount the last stream.Upstream.RenewalCount.
	publishedMutes                            class.Mutes
	mutesVersion, signedVersion, renewalCount uint32
	// renewAt is Never until the node's keys may have changed.
	renewAt timeline.Instant
}

// ReplicateState makes the channel exchange the mutes and attestations of upstream with its subscribers. The owner calls
// it before it adds any.
func (c *Channel) ReplicateState(upstream *stream.Upstream, signer Signer) {
	c.replication, c.Attestations = replication{Signer: signer, upstream: upstream, renewAt: timeline.Never}, &upstream.Attestations
	upstream.Verifier = signer
}

// signState returns 0 on a relay, also on one that has the key, because another relay may have forged its state.
func (c *Channel) signState(message []byte) uint64 {
	if c.ingest == nil {
		return 0
	}
	return c.replication.CoreKeys.SignState(append(c.replication.getPrefix(), message...))
}

// NewRestorer returns the Restorer for the connection of a teacher or a relay to a core.
func (c *Channel) NewRestorer() *stream.Restorer {
	return stream.NewRestorer(c.replication.upstream, c.signState)
}

// SignAttestation passes attestation to every parent and subscriber, if it is the newest of its kind and this node is a core.
func (c *Channel) SignAttestation(attestation wire.Attestation) {
	if r := &c.replication; c.ingest != nil {
		attestation.Signature = r.CoreKeys.SignStatement(r.encodeAttestation(attestation))
		r.upstream.AddAttestation(attestation)
	}
}

func (c *Channel) publishMutes() {
	r := &c.replication
	_, signedVersion := r.upstream.GetSignedMutes()
	if _, version := r.upstream.Merger.GetMutes(); version != r.mutesVersion || signedVersion != r.signedVersion {
		c.updateSignedMutes()
	}
}

// updateSignedMutes gives the subscribers the signed sets. A core signs their union. A relay adds it without a signature, unless
// one of the sets includes it.
func (c *Channel) updateSignedMutes() {
	r := &c.replication
	mutes, _ := r.upstream.Merger.GetMutes()
	r.publishedMutes.MergeEnforced(mutes)
	sets, _ := r.upstream.GetSignedMutes()
	for index := range sets {
		r.publishedMutes.MergeEnforced(&sets[index].Mutes)
	}
	union := wire.SignedMutes{Mutes: r.publishedMutes}
	if c.ingest != nil {
		union.Signature = r.CoreKeys.SignStatement(r.encodeMutes(&union.Mutes))
	}
	r.upstream.AddSignedMutes(&union)
	var chunks []byte
	if !r.upstream.HasSignedMutes(&union.Mutes) {
		chunks = wire.AppendMutes(chunks, &union)
	}
	sets, r.signedVersion = r.upstream.GetSignedMutes()
	for index := range sets {
		chunks = wire.AppendMutes(chunks, &sets[index])
	}
	_, r.mutesVersion = r.upstream.Merger.GetMutes()
	c.SetMutes(chunks)
}

// renewSignatures signs the mutes and attestations with the key in use, so that their copies outlive the retirement of another.
func (c *Channel) renewSignatures(now timeline.Instant) {
	r := &c.replication
	if now < r.renewAt {
		return
	}
	r.renewAt = now.Add(signatureRenewalInterval)
	if c.ingest != nil && r.mutesVersion != 0 {
		signature := r.CoreKeys.SignStatement(r.encodeMutes(&r.publishedMutes))
		r.upstream.AddSignedMutes(&wire.SignedMutes{Mutes: r.publishedMutes, Signature: signature})
	}
	for _, attestation := range c.Attestations {
		if attestation.Version != 0 {
			c.SignAttestation(attestation)
		}
	}
	c.repeatSignaturesToNodes()
}

// publishRenewedAttestations leaves out the people, who get the new signatures from Server.Renew.
func (c *Channel) publishRenewedAttestations() {
	if r := &c.replication; r.renewalCount != r.upstream.RenewalCount {
		r.renewalCount = r.upstream.RenewalCount
		c.repeatSignaturesToNodes()
	}
}

func (c *Channel) repeatSignaturesToNodes() {
	for _, subscriber := range c.immediate {
		if subscriber.Identity.Role == link.RoleNode {
			subscriber.Session.RepeatAttestations()
			subscriber.Feed.RepeatMutes()
		}
	}
}

func (s *Subscriber) mergeMutes(now timeline.Instant, signed *wire.SignedMutes) {
	if s.TeacherMutes != nil {
		s.TeacherMutes.Merge(&signed.Mutes)
		return
	}
	r := &s.channel.replication
	isNew := !r.upstream.HasSignedMutes(&signed.Mutes)
	if isNew && s.Session.AdmitWork(now, verificationCost) && r.VerifyMutes(signed) != link.SignatureInvalid {
		r.upstream.AddSignedMutes(signed)
	}
}

func (s *Subscriber) mergeAttestation(now timeline.Instant, attestation *wire.Attestation) {
	switch c := s.channel; {
	case attestation.Version <= c.Attestations[attestation.Kind].Version || !s.Session.AdmitWork(now, verificationCost):
	case attestation.Kind == wire.AttestationStart && s.Identity.Role == link.RoleTeacher && c.ingest != nil:
		c.SignAttestation(*attestation)
	case c.replication.VerifyAttestation(attestation) != link.SignatureInvalid:
		c.replication.upstream.AddAttestation(*attestation)
		// The child's signature may be that of the previous key.
		c.SignAttestation(*attestation)
	}
}
