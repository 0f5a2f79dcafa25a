package fanout

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/wire"
)

const (
	// A signature's top byte identifies its key.
	keyIDShift = 56
	// A wrapped key is its ID, a nonce, and its secret sealed with AES-GCM.
	nonceSize, tagSize = 12, 16
	wrappedKeySize     = 1 + nonceSize + sha256.Size + tagSize
)

// stateKey signs the snapshots, events and pages that a teacher keeps. It derives from one ticket key, for one class and log epoch.
// A teacher's copy is too large to sign again, so during a rotation each state key is encrypted with the other. The
// wire.AttestationStateKeys with both lets a node that has only the newer ticket key verify the older signatures.
type stateKey struct {
	id     byte
	secret [sha256.Size]byte
}

// deriveStateKeys returns a key for each ticket key, in the order of Sign. It takes two signatures, because one has only 56 secret bits.
func (s Signer) deriveStateKeys() (keys []stateKey) {
	// No signed chunk is a ping, so no peer gets these signatures.
	signLabel := func(label byte) []uint64 { return s.signMessage([]byte{byte(wire.ChunkPing), label}) }
	first, second := signLabel(1), signLabel(2)
	if !slices.EqualFunc(first, second, func(a, b uint64) bool { return a>>keyIDShift == b>>keyIDShift }) {
		return s.deriveStateKeys() // A reload has changed the keys between the calls.
	}
	for index := range first {
		secret := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, first[index]), second[index]))
		keys = append(keys, stateKey{byte(first[index] >> keyIDShift), secret})
	}
	return keys
}

func (k *stateKey) computeMAC(purpose string, message []byte) []byte {
	mac := hmac.New(sha256.New, k.secret[:])
	mac.Write([]byte(purpose))
	mac.Write(message)
	return mac.Sum(nil)
}

func (k *stateKey) signMessage(message []byte) uint64 {
	return uint64(k.id)<<keyIDShift | binary.BigEndian.Uint64(k.computeMAC("signature", message))>>(64-keyIDShift)
}

func (k *stateKey) newCipher() cipher.AEAD {
	// Neither fails for a key of 32 bytes.
	block, _ := aes.NewCipher(k.computeMAC("encryption", nil))
	aead, _ := cipher.NewGCM(block)
	return aead
}

// wrapKey is deterministic, so that all nodes attest the same value.
func (k *stateKey) wrapKey(other *stateKey) []byte {
	id, nonce := []byte{other.id}, k.computeMAC("nonce", other.secret[:])[:nonceSize]
	return k.newCipher().Seal(slices.Concat(id, nonce), nonce, other.secret[:], id)
}

// unwrapKey returns nil unless wrapped is a result of k.wrapKey.
func (k *stateKey) unwrapKey(wrapped []byte) *stateKey {
	if len(wrapped) != wrappedKeySize {
		return nil
	}
	secret, err := k.newCipher().Open(nil, wrapped[1:1+nonceSize], wrapped[1+nonceSize:], wrapped[:1])
	if err != nil {
		return nil
	}
	return &stateKey{wrapped[0], [sha256.Size]byte(secret)}
}

func (c *Channel) signState(message []byte) uint64 {
	return c.replication.deriveStateKeys()[0].signMessage(message)
}

// verifyState reports whether signature is a result of signState, with an accepted ticket key or one that has overlapped it.
func (c *Channel) verifyState(message []byte, signature uint64) bool {
	hasSigned := func(key *stateKey) bool {
		return key != nil && key.id == byte(signature>>keyIDShift) && key.signMessage(message) == signature
	}
	for _, key := range c.replication.deriveStateKeys() {
		if hasSigned(&key) {
			return true
		}
		for wrapped := range slices.Chunk(c.Attestations[wire.AttestationStateKeys].Value, wrappedKeySize) {
			if wrapped[0] != key.id && hasSigned(key.unwrapKey(wrapped)) {
				return true
			}
		}
	}
	return false
}

// attestStateKeys does nothing outside a rotation of the ticket key.
func (c *Channel) attestStateKeys() {
	keys := c.replication.deriveStateKeys()
	if len(keys) != 2 {
		return
	}
	slices.SortFunc(keys, func(a, b stateKey) int { return cmp.Compare(a.id, b.id) })
	value := slices.Concat(keys[0].wrapKey(&keys[1]), keys[1].wrapKey(&keys[0]))
	if known := &c.Attestations[wire.AttestationStateKeys]; !bytes.HasPrefix(known.Value, value) {
		value = append(value, findRetiredKey(known.Value, keys)...)
		c.SignAttestation(wire.Attestation{Kind: wire.AttestationStateKeys, Version: known.Version + 1, Value: value})
	}
}

// findRetiredKey returns the first of wrappedKeys that is none of acceptedKeys and that one of those unwraps, or nil.
func findRetiredKey(wrappedKeys []byte, acceptedKeys []stateKey) []byte {
	for wrapped := range slices.Chunk(wrappedKeys, wrappedKeySize) {
		for _, key := range acceptedKeys {
			if unwrapped := key.unwrapKey(wrapped); unwrapped != nil && !slices.Contains(acceptedKeys, *unwrapped) {
				return wrapped
			}
		}
	}
	return nil
}
