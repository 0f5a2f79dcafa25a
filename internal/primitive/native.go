//go:build !wasm

package primitive

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
)

// SumSHA256 returns the SHA-256 digest of data.
func SumSHA256(data []byte) [DigestSize]byte { return sha256.Sum256(data) }

// ApplyCTR encrypts or decrypts input with AES-256-CTR, whose counter starts at 0.
func ApplyCTR(key *[KeySize]byte, input []byte) []byte {
	block, _ := aes.NewCipher(key[:]) // It fails only for a key of another size.
	output := make([]byte, len(input))
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(output, input)
	return output
}
