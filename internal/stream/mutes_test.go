package stream

import (
	"testing"

	"zuhra.academy/classroom/internal/class"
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
