package wire

import (
	"math/rand/v2"
	"testing"

	"zuhra.academy/classroom/internal/class"
)

func TestStartAttestationRoundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 1000 {
		start := Start{
			HasStarted: random.IntN(2) == 0, Epoch: class.EventIndex(random.Uint32() / 2), Session: random.Uint64(),
			Index: class.EventIndex(random.Uint32()),
		}
		if random.IntN(2) == 0 {
			start.Page = class.FirstPage{IsNamed: true, Index: []uint16{0, 1, class.NoPage - 1, class.NoPage}[random.IntN(4)]}
		}
		attestations := Attestations{AttestationStart: NewStartAttestation(start)}
		if actual := attestations.GetStart(); actual != start {
			t.Fatalf("decoded %+v, expected %+v", actual, start)
		}
	}
}

func FuzzStartAttestation(f *testing.F) {
	f.Add(uint32(3), NewStartAttestation(Start{Session: 1, Index: 2, Page: class.FirstPage{IsNamed: true, Index: 3}}).Value)
	f.Fuzz(func(t *testing.T, version uint32, value []byte) {
		start := (&Attestations{AttestationStart: {Version: version, Value: value}}).GetStart()
		if encoded := (&Attestations{AttestationStart: NewStartAttestation(start)}); encoded.GetStart() != start {
			t.Errorf("%+v changes to %+v when it is encoded again", start, encoded.GetStart())
		}
	})
}
