// Package primitive has the cryptographic primitives that a client's logic uses. Native builds take them from the standard library.
// The browser's module imports them from its host, because any package of crypto links the FIPS module and its self-tests, with
// os and syscall, into a phone's download (journal/decisions/phone-join.md).
package primitive

const (
	// DigestSize is the size of a SHA-256 digest.
	DigestSize = 32
	// KeySize is the size of an AES-256 key.
	KeySize = 32
)
