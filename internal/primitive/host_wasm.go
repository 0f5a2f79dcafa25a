package primitive

import "unsafe"

// web/src/worker/participant.ts implements these imports.

//go:wasmimport classroom sumSha256
func sumSHA256(data *byte, size uint32, digest *byte)

//go:wasmimport classroom applyCtr
func applyCTR(key, input *byte, size uint32, output *byte)

// SumSHA256 returns the SHA-256 digest of data.
func SumSHA256(data []byte) (digest [DigestSize]byte) {
	sumSHA256(unsafe.SliceData(data), uint32(len(data)), &digest[0])
	return digest
}

// ApplyCTR encrypts or decrypts input with AES-256-CTR, whose counter starts at 0.
func ApplyCTR(key *[KeySize]byte, input []byte) []byte {
	output := make([]byte, len(input))
	applyCTR(&key[0], unsafe.SliceData(input), uint32(len(input)), unsafe.SliceData(output))
	return output
}
