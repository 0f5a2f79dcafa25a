package auth

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
)

// A relay key is the part of a ticket key that opens every ticket, and seals those of students and nodes. It lacks the private key
// that signs the others and the cores' statements, and the ProofKey. So a stolen relay can admit nobody to a core or to floor control.
const (
	// symmetricKeySize covers an AES key, an HMAC key and the key's ID.
	symmetricKeySize = 32 + 32 + 1
	relayKeySize     = symmetricKeySize + ed25519.PublicKeySize
)

// ErrRelayKey reports an attempt to sign with a relay key.
var ErrRelayKey = errors.New("the ticket key is a relay's, which signs no token and no ticket of a teacher or moderator")

// ticketSignatureOptions separates the signatures of tickets from those of tokens, which have the same key.
var ticketSignatureOptions = &ed25519.Options{Context: "classroom ticket"}

// signatureCache holds verified plaintexts by the first byte of their signature. Every STUN request repeats its ticket, and a
// verification would cost the event loop about 50 µs each time.
type signatureCache [256]atomic.Pointer[[]byte]

// TicketKeys is the content of a TicketSealer, as a gateway sends it to an enrolled node.
type TicketKeys struct {
	Keys       [][]byte `cbor:"1,keyasint"`
	RetiredIDs []byte   `cbor:"2,keyasint,omitempty"`
	ProofKey   []byte   `cbor:"440,keyasint,omitempty"`
	Generation uint64   `cbor:"580,keyasint,omitempty"`
}

// NewSealer returns a sealer with the keys of k.
func (k *TicketKeys) NewSealer() (*TicketSealer, error) {
	sealer, err := NewTicketSealer(k.Keys...)
	if err == nil {
		sealer.SetRetiredKeyIDs(k.RetiredIDs)
		sealer.SetGeneration(k.Generation)
		err = sealer.SetProofKey(k.ProofKey)
	}
	return sealer, err
}

// EncodeKeys returns the keys of s if includesSigningKeys is set, and otherwise their relay keys.
func (s *TicketSealer) EncodeKeys(includesSigningKeys bool) (encoded TicketKeys) {
	// AdoptKeys stores the generation last, so the result never has a generation that is newer than its keys.
	encoded.Generation = s.GetGeneration()
	for _, key := range *s.keys.Load() {
		if includesSigningKeys {
			encoded.Keys = append(encoded.Keys, key.encoded)
		} else {
			encoded.Keys = append(encoded.Keys, key.relayKey)
		}
	}
	if proofKey := s.GetProofKey(); includesSigningKeys && proofKey != nil {
		encoded.ProofKey = proofKey.EncodeKey()
	}
	if retiredIDs := s.retiredIDs.Load(); retiredIDs != nil {
		encoded.RetiredIDs = *retiredIDs
	}
	return encoded
}

// CanSign reports whether the sealing key is whole, and no relay key.
func (s *TicketSealer) CanSign() bool { return (*s.keys.Load())[0].signingKey != nil }

func (k *ticketKey) appendSignature(plaintext []byte) ([]byte, error) {
	if k.signingKey == nil {
		return nil, ErrRelayKey
	}
	signature, err := k.signingKey.Sign(nil, plaintext, ticketSignatureOptions)
	return append(plaintext, signature...), err
}

// verifySignature returns signed without the signature at its end. It retains signed.
func (k *ticketKey) verifySignature(signed []byte) ([]byte, error) {
	size := len(signed) - ed25519.SignatureSize
	if size < 0 {
		return nil, ErrTicketInvalid
	}
	slot := &k.verified[signed[size]]
	if cached := slot.Load(); cached == nil || !bytes.Equal(*cached, signed) {
		if ed25519.VerifyWithOptions(k.verifyingKey, signed[:size], signed[size:], ticketSignatureOptions) != nil {
			return nil, ErrTicketInvalid
		}
		slot.Store(&signed)
	}
	return signed[:size], nil
}
