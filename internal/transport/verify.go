package transport

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"zuhra.academy/classroom/internal/link"
)

// verifyFingerprint checks that the SHA-256 digest of the leaf certificate starts with expected.
func verifyFingerprint(chain [][]byte, expected []byte) error {
	if len(chain) > 0 {
		if digest := sha256.Sum256(chain[0]); bytes.HasPrefix(digest[:], expected) {
			return nil
		}
	}
	return fmt.Errorf("the peer's certificate does not have the fingerprint %x", expected)
}

func verifyNode(verify NodeVerifier, chain [][]byte, node link.NodeID) error {
	if verify == nil {
		return fmt.Errorf("cannot verify the certificate of node %d: VerifyNode is nil", node)
	}
	return verify(chain, node)
}
