package fanout

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// A core recovers whatever state has the signature that it would give that state itself.
func TestStateSignatureCoversTheClassAndItsLogEpoch(t *testing.T) {
	keys, err := auth.NewTicketSealer(bytes.Repeat([]byte{1}, auth.TicketKeySize))
	if err != nil {
		t.Fatal(err)
	}
	signState := func(route link.ClassRoute, message string) uint64 {
		channel := &Channel{replication: replication{Signer: Signer{Route: route, CoreKeys: keys}}}
		channel.ingest = struct{ Ingest }{}
		return channel.signState([]byte(message))
	}
	signature := signState(link.ClassRoute{ID: 1}, "event")
	if actual := signState(link.ClassRoute{ID: 1, Cores: link.Cores{7}}, "event"); signature == 0 || actual != signature {
		t.Errorf("the signatures with two sets of cores are %x and %x, expected one that is not 0", signature, actual)
	}
	for name, actual := range map[string]uint64{
		"message":          signState(link.ClassRoute{ID: 1}, "forged"),
		"ID":               signState(link.ClassRoute{ID: 2}, "event"),
		"StartUnixSeconds": signState(link.ClassRoute{ID: 1, StartUnixSeconds: 1}, "event"),
		"LogEpoch":         signState(link.ClassRoute{ID: 1, LogEpoch: 1}, "event"),
	} {
		if actual == signature {
			t.Errorf("the signature does not depend on %s", name)
		}
	}
}
