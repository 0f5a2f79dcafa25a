package stream

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// namedSignatures implements Verifier with a status for each signature.
type namedSignatures map[string]link.SignatureStatus

func (s namedSignatures) VerifyAttestation(a *wire.Attestation) link.SignatureStatus {
	return s[a.Signature]
}
func (s namedSignatures) VerifyMutes(m *wire.SignedMutes) link.SignatureStatus { return s[m.Signature] }

var testSignatures = namedSignatures{"old": link.SignatureValid, "new": link.SignatureCurrent}

func TestUntrustedSourceNeedsValidSignatures(t *testing.T) {
	for signature, isValid := range map[string]bool{"": false, "forged": false, "old": true} {
		u, source := &Upstream{Verifier: testSignatures}, &Source{IsUntrusted: true}
		encoded := wire.AppendMutes(nil, &wire.SignedMutes{Mutes: class.Mutes{1: {Invitation: 3, IsMuted: true}}, Signature: signature})
		encoded = wire.AppendAttestation(encoded, &wire.Attestation{Kind: wire.AttestationStart, Version: 1, Signature: signature})
		for reader := codec.NewReader(encoded); reader.Len() > 0; {
			var chunk wire.Chunk
			wire.ReadChunk(&reader, &chunk)
			u.handleChunk(0, source, &chunk)
		}
		if mutes, _ := u.Merger.GetMutes(); mutes[1].IsMuted != isValid || (u.Attestations[wire.AttestationStart].Version == 1) != isValid {
			t.Errorf("signature %q: mutes = %v and attestations = %v, expected acceptance %t", signature, mutes, u.Attestations, isValid)
		}
	}
}

func TestSignedSetsStayUntilOneIncludesThem(t *testing.T) {
	u := &Upstream{Verifier: testSignatures}
	first, second := class.Mute{Invitation: 3, IsMuted: true}, class.Mute{Invitation: 4, IsMuted: true}
	for index, step := range []struct {
		mutes                        class.Mutes
		signature, expectedSignature string
		expectedCount                int
	}{
		{class.Mutes{1: first}, "old", "old", 1},
		{class.Mutes{2: second}, "old", "old", 2},
		{class.Mutes{1: first, 2: second}, "", "old", 2},
		{class.Mutes{1: first, 2: second}, "old", "old", 1},
		{class.Mutes{1: first}, "new", "old", 1},
		{class.Mutes{1: first, 2: second}, "new", "new", 1},
		{class.Mutes{1: first, 2: second}, "old", "new", 1},
	} {
		u.AddSignedMutes(&wire.SignedMutes{Mutes: step.mutes, Signature: step.signature})
		if sets, _ := u.GetSignedMutes(); len(sets) != step.expectedCount || sets[0].Signature != step.expectedSignature {
			t.Fatalf("step %d: sets = %v, expected %d with the signature %q", index, sets, step.expectedCount, step.expectedSignature)
		}
	}
}
