package auth

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/link"
)

func newGatewayAndRelaySealers() (gateway, relay *TicketSealer) {
	gateway = requireValue(NewTicketSealer(bytes.Repeat([]byte{7}, TicketKeySize)))
	return gateway, requireValue(new(gateway.EncodeKeys(false)).NewSealer())
}

func TestRelayKeyOpensEveryTicketAndSealsOnlyThoseOfStudentsAndNodes(t *testing.T) {
	gateway, relay := newGatewayAndRelaySealers()
	for role, expectedErr := range map[link.Role]error{
		link.RoleStudent: nil, link.RoleNode: nil, link.RoleTeacher: ErrRelayKey, link.RoleModerator: ErrRelayKey,
	} {
		for nameSize := range link.MaxTicketPersonSize + 2 {
			identity := link.Identity{Role: role, User: "u", Name: strings.Repeat("n", nameSize)}
			ticket := Ticket{Identity: identity, Expiry: testTime.Add(time.Hour)}
			sealed := requireValue(gateway.Seal(ticket))
			opened, err := relay.Open(sealed, testTime)
			if err != nil || opened.Identity.Role != role || opened.Identity.IsDigest == identity.FitsTicket() ||
				identity.FitsTicket() && opened.Identity != identity || relay.GetICEPassword(sealed) != gateway.GetICEPassword(sealed) {
				t.Fatalf("role %d, name of %d bytes: Open = %+v, %v", role, nameSize, opened, err)
			}
			if _, err := relay.Seal(ticket); !errors.Is(err, expectedErr) {
				t.Fatalf("role %d: Seal returned %v, expected %v", role, err, expectedErr)
			}
		}
	}
	if _, err := relay.SignToken(Claims{Class: "c", Role: RoleStudent, User: "u", Expiry: testTime}); !errors.Is(err, ErrRelayKey) {
		t.Errorf("SignToken returned %v, expected %v", err, ErrRelayKey)
	}
}

func TestTeacherTicketWithAnotherSignatureIsRefused(t *testing.T) {
	gateway, relay := newGatewayAndRelaySealers()
	ticket := Ticket{Identity: link.Identity{Role: link.RoleTeacher, User: "teacher"}, Expiry: testTime.Add(time.Hour)}
	key := &(*relay.keys.Load())[0]
	key.signingKey = ed25519.NewKeyFromSeed(key.passwordKey)
	if _, err := gateway.Open(requireValue(relay.Seal(ticket)), testTime); !errors.Is(err, ErrTicketInvalid) {
		t.Errorf("Open returned %v for a foreign signature, expected %v", err, ErrTicketInvalid)
	}

	// The first Open fills the cache of signatures.
	sealed := requireValue(gateway.Seal(ticket))
	requireValue(gateway.Open(sealed, testTime))
	plaintext := requireValue(key.aead.Open(nil, nil, requireValue(ticketEncoding.DecodeString(sealed))[1:], nil))
	for index := range plaintext {
		changed := bytes.Clone(plaintext)
		changed[index] ^= 0x40
		resealed := ticketEncoding.EncodeToString(key.aead.Seal([]byte{key.id}, nil, changed, nil))
		if _, err := gateway.Open(resealed, testTime); !errors.Is(err, ErrTicketInvalid) {
			t.Fatalf("Open returned %v after a change of byte %d, expected %v", err, index, ErrTicketInvalid)
		}
	}
}

func TestStateSignatureOutlastsRotationsAndNeedsTheProofKey(t *testing.T) {
	newSealer := func(keys TicketKeys) *TicketSealer {
		sealer, err := keys.NewSealer()
		if err != nil {
			t.Fatal(err)
		}
		return sealer
	}
	message, nextKeys := []byte("event"), [][]byte{bytes.Repeat([]byte{3}, TicketKeySize)}
	first := newSealer(TicketKeys{Keys: [][]byte{make([]byte, TicketKeySize)}})
	signature := first.SignState(message)
	rotated := newSealer(TicketKeys{Keys: nextKeys, ProofKey: first.GetProofKey().EncodeKey()})
	if rotated.SignState(message) != signature {
		t.Error("a rotation has changed the signature")
	}
	if newSealer(TicketKeys{Keys: nextKeys}).SignState(message) == signature || first.SignState([]byte("other")) == signature {
		t.Error("a replaced key or another message has the same signature")
	}
	if actual := newSealer(first.EncodeKeys(false)).SignState(message); actual != 0 {
		t.Errorf("a relay's signature is %d, expected 0", actual)
	}
}
