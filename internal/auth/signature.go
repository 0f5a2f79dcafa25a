package auth

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/link"
)

// statementSignatureOptions separates a core's statements from tickets and tokens, which have the same key.
var statementSignatureOptions = &ed25519.Options{Context: "classroom statement"}

// SignStatement implements link.CoreKeys.
func (s *TicketSealer) SignStatement(message []byte) string {
	key := &(*s.keys.Load())[0]
	if key.signingKey == nil {
		return ""
	}
	// Only invalid options cause an error.
	signature, _ := key.signingKey.Sign(nil, message, statementSignatureOptions)
	return string(append([]byte{key.id}, signature...))
}

// VerifyStatement implements link.CoreKeys.
func (s *TicketSealer) VerifyStatement(message []byte, signature string) link.SignatureStatus {
	return link.GetSignatureStatus(slices.IndexFunc(*s.keys.Load(), func(key ticketKey) bool {
		return len(signature) == link.CoreSignatureSize && signature[0] == key.id &&
			ed25519.VerifyWithOptions(key.verifyingKey, message, []byte(signature[1:]), statementSignatureOptions) == nil
	}))
}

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
