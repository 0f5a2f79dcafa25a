package link

// SignatureStatus is the result of a verification.
type SignatureStatus uint8

// Results of a verification. During a rotation, SignatureValid is that of the key which is only accepted, and SignatureCurrent
// that of the key in use.
const (
	SignatureInvalid SignatureStatus = iota
	SignatureValid
	SignatureCurrent
)

// GetSignatureStatus converts the index of the accepted key that has made a signature. It is 0 for the key in use, and -1 for none.
func GetSignatureStatus(keyIndex int) SignatureStatus {
	switch keyIndex {
	case -1:
		return SignatureInvalid
	case 0:
		return SignatureCurrent
	default:
		return SignatureValid
	}
}

// CoreSignatureSize covers a key ID and an Ed25519 signature.
const CoreSignatureSize = 1 + 64

// CoreKeys signs the statements for which no relay can vouch. Every media node can verify them.
type CoreKeys interface {
	// SignStatement returns CoreSignatureSize bytes, or "" without the private key.
	SignStatement(message []byte) string
	VerifyStatement(message []byte, signature string) SignatureStatus
	// SignState returns a message authentication code that outlasts the rotations of the ticket key, or 0 without its key.
	// Only a node that can make it can verify it.
	SignState(message []byte) uint64
}
