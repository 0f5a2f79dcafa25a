package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
)

// SignMessage returns a short signature of message under each ticket key, the sealing key's first. Its top byte is the key's ID.
func (s *TicketSealer) SignMessage(message []byte) (signatures []uint64) {
	for _, key := range *s.keys.Load() {
		mac := hmac.New(sha256.New, key.passwordKey)
		// No sealed ticket starts with a zero byte, so a signature never reveals part of an ICE password.
		mac.Write(append([]byte{0}, message...))
		signatures = append(signatures, binary.BigEndian.Uint64(mac.Sum([]byte{key.id})))
	}
	return signatures
}
