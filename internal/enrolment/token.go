// Package enrolment is the protocol by which a core or relay joins a running cluster, renews its certificate and leaves. Requests are
// signed and replies hold no secret, so it is safe over plain HTTP and through proxies. Keys travel only on the mesh.
package enrolment

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/auth"
)

const tokenPrefix = "classroom-join-"

// ErrTokenSyntax reports text that Token.Encode has not produced.
var ErrTokenSyntax = errors.New("expected the one line that `classroom join-token create` prints, which starts with " + tokenPrefix)

// Token is the secret with which nodes enrol. The directory stores only its public key.
type Token struct {
	Seed [ed25519.SeedSize]byte
	// Authority is the fingerprint of the cluster's ca.crt. A node joins no other cluster.
	Authority auth.Fingerprint
}

// NewToken returns a random token.
func NewToken(authority auth.Fingerprint) Token {
	token := Token{Authority: authority}
	rand.Read(token.Seed[:])
	return token
}

// ParseToken ignores white space and a byte order mark around the token.
func ParseToken(text string) (token Token, err error) {
	encoded, hasPrefix := strings.CutPrefix(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), tokenPrefix)
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(data) != len(token.Seed)+len(token.Authority) {
		return token, ErrTokenSyntax
	}
	copy(token.Authority[:], data[copy(token.Seed[:], data):])
	return token, nil
}

// Encode returns the content of a token file.
func (t *Token) Encode() string {
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(t.Seed[:], t.Authority[:]))
}

// GetPublicKey returns the key that verifies the token's signatures.
func (t *Token) GetPublicKey() [ed25519.PublicKeySize]byte {
	return [ed25519.PublicKeySize]byte(ed25519.NewKeyFromSeed(t.Seed[:]).Public().(ed25519.PublicKey))
}

// GetTokenID returns the ID of the token with publicKey. It is never 0.
func GetTokenID(publicKey [ed25519.PublicKeySize]byte) uint64 {
	digest := sha256.Sum256(publicKey[:])
	return max(1, binary.BigEndian.Uint64(digest[:]))
}

// FormatTokenID returns the form in which operators see id.
func FormatTokenID(id uint64) string { return fmt.Sprintf("%016x", id) }
