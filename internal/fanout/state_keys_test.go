package fanout

import (
	"bytes"
	"testing"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/fanout/feed"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/wire"
)

func TestStateSignatureOutlivesOnlyARotation(t *testing.T) {
	route, message := link.ClassRoute{ID: 1}, []byte("event")
	newChannel := func(route link.ClassRoute, keyFills ...byte) *Channel {
		var keys [][]byte
		for _, fill := range keyFills {
			keys = append(keys, bytes.Repeat([]byte{fill}, auth.TicketKeySize))
		}
		sealer, err := auth.NewTicketSealer(keys...)
		if err != nil {
			t.Fatal(err)
		}
		channel := &Channel{Buffer: &feed.Buffer{}}
		channel.ReplicateState(&stream.Upstream{}, Signer{Route: route, Sign: sealer.SignMessage})
		channel.attestStateKeys()
		channel.attestStateKeys()
		return channel
	}
	signature := newChannel(route, 1).signState(message)
	attestation := newChannel(route, 2, 1).Attestations[wire.AttestationStateKeys]
	if added := newChannel(route, 1, 2).Attestations[attestation.Kind]; added.Version != 1 || !bytes.Equal(added.Value, attestation.Value) {
		t.Errorf("the attestation after the step add is %v, expected version 1 and the value of %v", added, attestation)
	}
	if newChannel(route, 2).verifyState(message, signature) {
		t.Error("a signature of a replaced key is accepted without an attestation")
	}
	for name, channel := range map[string]*Channel{
		"rotated": newChannel(route, 2), "other key": newChannel(route, 3),
		"other class": newChannel(link.ClassRoute{ID: 2}, 2), "other log epoch": newChannel(link.ClassRoute{ID: 1, LogEpoch: 1}, 2),
	} {
		channel.SignAttestation(attestation)
		if actual := channel.verifyState(message, signature); actual != (name == "rotated") {
			t.Errorf("%s: verifyState = %t", name, actual)
		}
		if channel.verifyState([]byte("forged"), signature) {
			t.Errorf("%s: a forged message is accepted", name)
		}
	}
}
