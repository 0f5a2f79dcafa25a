package credential

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"strings"
)

// Fingerprint is the SHA-256 digest of a DER-encoded certificate. Its text form is that of SDP:
// hexadecimal bytes separated by colons.
type Fingerprint [sha256.Size]byte

// FingerprintPrefix is the part of a Fingerprint that a ticket holds.
type FingerprintPrefix [16]byte

// GetPrefix returns the part of f that a ticket holds.
func (f Fingerprint) GetPrefix() FingerprintPrefix { return FingerprintPrefix(f[:]) }

func (f Fingerprint) String() string { return string(f.encodeText()) }

// MarshalText implements encoding.TextMarshaler.
func (f Fingerprint) MarshalText() ([]byte, error) { return f.encodeText(), nil }

// encodeText avoids package fmt, because every join's reply has a dozen fingerprints.
func (f Fingerprint) encodeText() []byte {
	const digits = "0123456789ABCDEF"
	text := make([]byte, 0, 3*len(f))
	for _, value := range f {
		text = append(text, digits[value>>4], digits[value&0xf], ':')
	}
	return text[:len(text)-1]
}

// UnmarshalText accepts either letter case, with or without colons and SDP's "sha-256 " prefix.
func (f *Fingerprint) UnmarshalText(text []byte) error {
	digits := strings.ReplaceAll(strings.TrimPrefix(strings.ToLower(string(text)), "sha-256 "), ":", "")
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(f) {
		return errors.New("expected a SHA-256 certificate fingerprint of 32 hexadecimal bytes")
	}
	*f = Fingerprint(decoded)
	return nil
}
