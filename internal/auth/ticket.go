package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/link"
)

const (
	// MaxTicketLength is the longest ICE username fragment that browsers accept.
	MaxTicketLength = 255
	// TicketKeySize is the size of the cluster's ticket key.
	TicketKeySize = 32
	// TicketLifetime outlasts a lesson, so a client reconnects after its token has expired. Nodes
	// renew the ticket of a connected client every minute.
	TicketLifetime = 12 * time.Hour

	// icePasswordSize encodes to 24 characters; ICE requires at least 22.
	icePasswordSize = 18
	// digestUserSize is the UserSize of a ticket that holds link.Identity.GetDigest instead of the user ID and the name.
	digestUserSize = 0xff
	roleBitCount   = 5
	// recordedFlag is the highest of those bits, which no role uses.
	recordedFlag = 1 << (roleBitCount - 1)
)

// Errors of TicketSealer.Open.
var (
	ErrTicketInvalid = errors.New("ticket is malformed or was not sealed with the cluster's ticket key")
	ErrTicketExpired = errors.New("ticket has expired")
)

// ErrTicketKeyID reports two ticket keys that tickets could not tell apart.
var ErrTicketKeyID = errors.New("two ticket keys have the same one-byte ID; replace the newer")

// ticketEncoding uses only characters that are valid in an ICE username fragment.
var ticketEncoding = base64.RawStdEncoding.Strict()

// FingerprintPrefix is the part of a Fingerprint that a ticket holds.
type FingerprintPrefix = credential.FingerprintPrefix

// Ticket admits the holder of one certificate to every media node of one class.
type Ticket struct {
	Identity link.Identity
	// Expiry has a resolution of one second.
	Expiry time.Time
	// Certificate identifies the DTLS certificate that the holder must present.
	Certificate FingerprintPrefix
}

// ticketHeader is the fixed-size start of a ticket's plaintext; the user ID and the name follow it, and then staff's signature
// or the CertificateProof. With the key ID, nonce and tag, the largest ticket has all the 191 bytes that fit.
type ticketHeader struct {
	Class link.ClassRoute
	// RoleAndLayers has the link.Role and recordedFlag in its low roleBitCount bits, and link.Identity.MaxLayerCount above.
	RoleAndLayers     uint8
	Node              link.NodeID
	Session           uint64
	ExpiryUnixSeconds uint32
	Certificate       FingerprintPrefix
	SessionProof      link.Proof
	UserSize          uint8
}

// TicketSealer seals tickets with its first key and opens them with any. It is safe for concurrent use.
type TicketSealer struct {
	keys atomic.Pointer[[]ticketKey]
	// previous has the keys from before their last change.
	previous atomic.Pointer[TicketSealer]
	// retiredIDs comes from the key file, so unlike previous it outlasts a restart.
	retiredIDs atomic.Pointer[[]byte]
	proofKey   atomic.Pointer[ProofKey]
	generation atomic.Uint64
}

type ticketKey struct {
	// id starts every ticket, and selects its key without trial decryption.
	id          byte
	aead        cipher.AEAD
	passwordKey []byte
	// signingKey signs teachers' and moderators' tickets, and the tokens that gateways issue. It is nil in a relay key.
	signingKey   ed25519.PrivateKey
	verifyingKey ed25519.PublicKey
	// sessionKey authenticates session tokens. It is nil in a relay key.
	sessionKey []byte
	// encoded is the key as NewTicketSealer got it, and relayKey its form without signingKey.
	encoded, relayKey []byte
	verified          *signatureCache
}

// NewTicketSealer returns a sealer for one or more keys of TicketKeySize bytes, or for the relay keys that EncodeKeys derives from them.
func NewTicketSealer(keys ...[]byte) (*TicketSealer, error) {
	var derivedKeys []ticketKey
	for _, key := range keys {
		derived, err := deriveTicketKey(key)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(derivedKeys, func(other ticketKey) bool { return other.id == derived.id }) {
			return nil, ErrTicketKeyID
		}
		derivedKeys = append(derivedKeys, derived)
	}
	if len(derivedKeys) == 0 {
		return nil, errors.New("expected at least one ticket key")
	}
	sealer := &TicketSealer{}
	sealer.keys.Store(&derivedKeys)
	if !sealer.CanSign() {
		return sealer, nil
	}
	proofKey, err := deriveProofKey(keys[0])
	sealer.proofKey.Store(proofKey)
	return sealer, err
}

func deriveTicketKey(key []byte) (ticketKey, error) {
	derived := ticketKey{encoded: key, relayKey: key, verified: new(signatureCache)}
	if len(key) == TicketKeySize {
		expanded, err := hkdf.Key(sha256.New, key, nil, "classroom ticket", symmetricKeySize+ed25519.SeedSize+sha256.Size)
		if err != nil {
			return ticketKey{}, err
		}
		derived.signingKey = ed25519.NewKeyFromSeed(expanded[symmetricKeySize:][:ed25519.SeedSize])
		derived.sessionKey = expanded[symmetricKeySize+ed25519.SeedSize:]
		derived.relayKey = slices.Concat(expanded[:symmetricKeySize], []byte(derived.signingKey.Public().(ed25519.PublicKey)))
	} else if len(key) != relayKeySize {
		return ticketKey{}, fmt.Errorf("ticket key has %d bytes, expected %d", len(key), TicketKeySize)
	}
	derived.passwordKey, derived.id = derived.relayKey[32:64], derived.relayKey[64]
	derived.verifyingKey = derived.relayKey[symmetricKeySize:]
	block, err := aes.NewCipher(derived.relayKey[:32])
	if err != nil {
		return ticketKey{}, err
	}
	derived.aead, err = cipher.NewGCMWithRandomNonce(block)
	return derived, err
}

// AdoptKeys replaces the keys of s with those of other.
func (s *TicketSealer) AdoptKeys(other *TicketSealer) {
	s.recordPreviousKeys(other)
	s.keys.Store(other.keys.Load())
	s.proofKey.Store(other.proofKey.Load())
	s.retiredIDs.Store(other.retiredIDs.Load())
	s.SetGeneration(other.GetGeneration())
}

// findKey returns the key that the first byte of sealed names, or else the sealing key, which cannot open it.
func (s *TicketSealer) findKey(sealed string) *ticketKey {
	keys := *s.keys.Load()
	if id, isValid := readKeyID(sealed); isValid {
		return &keys[max(0, slices.IndexFunc(keys, func(key ticketKey) bool { return key.id == id }))]
	}
	return &keys[0]
}

// Seal encrypts ticket into at most MaxTicketLength characters. It replaces a user ID and a name that do not fit with
// their digest. With a relay key, it returns ErrRelayKey for a teacher or a moderator.
func (s *TicketSealer) Seal(ticket Ticket) (string, error) {
	identity := ticket.Identity
	if len(identity.User) > class.MaxUserIDSize {
		return "", fmt.Errorf("user ID has %d bytes, expected at most %d", len(identity.User), class.MaxUserIDSize)
	}
	person, userSize := string(identity.User)+identity.Name, uint8(len(identity.User))
	if !identity.FitsTicket() {
		person, userSize = string(identity.GetDigest()), digestUserSize
	}
	roleAndLayers := uint8(identity.Role) | identity.MaxLayerCount<<roleBitCount
	if identity.IsRecorded {
		roleAndLayers |= recordedFlag
	}
	plaintext, err := binary.Append(nil, binary.BigEndian, ticketHeader{
		Class:             identity.Class,
		RoleAndLayers:     roleAndLayers,
		Node:              identity.Node,
		Session:           identity.Session,
		ExpiryUnixSeconds: uint32(ticket.Expiry.Unix()),
		Certificate:       ticket.Certificate,
		SessionProof:      identity.SessionProof,
		UserSize:          userSize,
	})
	if err != nil {
		return "", err
	}
	plaintext = append(plaintext, person...)
	key := &(*s.keys.Load())[0]
	if identity.Role.IsStaff() {
		if plaintext, err = key.appendSignature(plaintext); err != nil {
			return "", err
		}
	} else {
		plaintext = binary.BigEndian.AppendUint64(plaintext, uint64(identity.CertificateProof))
	}
	return ticketEncoding.EncodeToString(key.aead.Seal([]byte{key.id}, nil, plaintext, nil)), nil
}

// Open decrypts sealed. It returns ErrTicketInvalid or ErrTicketExpired on failure.
func (s *TicketSealer) Open(sealed string, now time.Time) (Ticket, error) {
	if len(sealed) > MaxTicketLength {
		return Ticket{}, ErrTicketInvalid
	}
	key := s.findKey(sealed)
	ciphertext, err := ticketEncoding.DecodeString(sealed)
	// The decoder skips line breaks; the length check leaves each ticket exactly one spelling.
	if err != nil || len(ciphertext) == 0 || ticketEncoding.EncodedLen(len(ciphertext)) != len(sealed) || ciphertext[0] != key.id {
		return Ticket{}, ErrTicketInvalid
	}
	plaintext, err := key.aead.Open(nil, nil, ciphertext[1:], nil)
	if err != nil {
		return Ticket{}, ErrTicketInvalid
	}
	var header ticketHeader
	headerSize, err := binary.Decode(plaintext, binary.BigEndian, &header)
	var certificateProof link.Proof
	role := link.Role(header.RoleAndLayers & (recordedFlag - 1))
	if err == nil && role.IsStaff() {
		plaintext, err = key.verifySignature(plaintext)
	} else if size := len(plaintext) - link.ProofSize; err == nil {
		plaintext, certificateProof = plaintext[:size], link.Proof(binary.BigEndian.Uint64(plaintext[size:]))
	}
	isDigest := header.UserSize == digestUserSize
	if isDigest {
		header.UserSize = sha256.Size
	}
	if err != nil || int(header.UserSize) > len(plaintext)-headerSize {
		return Ticket{}, ErrTicketInvalid
	}
	expiry := time.Unix(int64(header.ExpiryUnixSeconds), 0)
	if !now.Before(expiry) {
		return Ticket{}, ErrTicketExpired
	}
	text := string(plaintext[headerSize:])
	return Ticket{
		Identity: link.Identity{
			Class:    header.Class,
			Role:     role,
			User:     class.UserID(text[:header.UserSize]),
			Name:     text[header.UserSize:],
			IsDigest: isDigest,
			Node:     header.Node,
			Session:  header.Session,

			SessionProof: header.SessionProof, CertificateProof: certificateProof, MaxLayerCount: header.RoleAndLayers >> roleBitCount,
			IsRecorded: header.RoleAndLayers&recordedFlag != 0,
		},
		Expiry:      expiry,
		Certificate: header.Certificate,
	}, nil
}

// GetICEPassword derives the ICE password of a sealed ticket. The ticket travels in clear text, so
// the password is what proves that a client received the ticket from a gateway.
func (s *TicketSealer) GetICEPassword(sealed string) string {
	mac := hmac.New(sha256.New, s.findKey(sealed).passwordKey)
	mac.Write([]byte(sealed))
	return ticketEncoding.EncodeToString(mac.Sum(nil)[:icePasswordSize])
}
