// Package mockkeys implements link.CoreKeys for simulations, without the cost of public-key cryptography.
package mockkeys

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// CoreKeys makes signatures of the real size from a digest. They are no secret.
type CoreKeys struct {
	// KeyIDs lists the accepted keys, the one in use first.
	KeyIDs []uint64
}

// NewCoreKeys returns a set with one key.
func NewCoreKeys() *CoreKeys { return &CoreKeys{KeyIDs: []uint64{1}} }

func computeSignature(keyID uint64, message []byte) string {
	digest := sha512.Sum512(append([]byte{byte(keyID)}, message...))
	return string(append([]byte{byte(keyID)}, digest[:]...))
}

// SignStatement implements link.CoreKeys.
func (k *CoreKeys) SignStatement(message []byte) string {
	return computeSignature(k.KeyIDs[0], message)
}

// VerifyStatement implements link.CoreKeys.
func (k *CoreKeys) VerifyStatement(message []byte, signature string) link.SignatureStatus {
	return link.GetSignatureStatus(slices.IndexFunc(k.KeyIDs, func(keyID uint64) bool {
		return computeSignature(keyID, message) == signature
	}))
}

// SignState implements link.CoreKeys.
func (k *CoreKeys) SignState(message []byte) uint64 {
	digest := sha512.Sum512(message)
	return binary.BigEndian.Uint64(digest[:])
}
