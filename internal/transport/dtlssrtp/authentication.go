package dtlssrtp

import (
	"crypto/ecdsa"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/hash"
	"github.com/pion/dtls/v3/pkg/crypto/prf"
	"github.com/pion/dtls/v3/pkg/crypto/signature"
	"github.com/pion/dtls/v3/pkg/crypto/signaturehash"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

var (
	// ownAlgorithm signs for this end.
	ownAlgorithm = signaturehash.Algorithm{Hash: hash.SHA256, Signature: signature.ECDSA}
	// peerAlgorithms covers both kinds of certificate that a browser can generate. x509Algorithms has the same order.
	peerAlgorithms = []signaturehash.Algorithm{ownAlgorithm, {Hash: hash.SHA256, Signature: signature.RSA}}
	x509Algorithms = []x509.SignatureAlgorithm{x509.ECDSAWithSHA256, x509.SHA256WithRSA}
)

// handleCertificate accepts the peer's chain. A later message proves that the peer has the leaf's key.
func (h *Handshake) handleCertificate(message handshake.Message, _ []byte) (err error) {
	chain := message.(*handshake.MessageCertificate).Certificate
	if len(chain) == 0 {
		return errors.New("the peer has presented no certificate")
	}
	if err := h.config.VerifyPeer(chain); err != nil {
		return err
	}
	h.peerCertificate, err = x509.ParseCertificate(chain[0])
	return err
}

// encodeSignedParameters returns what a server signs for its ephemeral publicKey (RFC 8422, section 5.4).
func (h *Handshake) encodeSignedParameters(publicKey []byte) []byte {
	header := []byte{byte(elliptic.CurveTypeNamedCurve), 0, byte(elliptic.P256), byte(len(publicKey))}
	return slices.Concat(h.clientRandom[:], h.serverRandom[:], header, publicKey)
}

func (h *Handshake) signMessage(message []byte) ([]byte, error) {
	key, isECDSA := h.config.Certificate.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("the certificate has a key of type %T, expected ECDSA", h.config.Certificate.PrivateKey)
	}
	digest := sha256.Sum256(message)
	return ecdsa.SignASN1(rand.Reader, key, digest[:])
}

func (h *Handshake) verifySignature(hashAlgorithm hash.Algorithm, algorithm signature.Algorithm, message, value []byte) error {
	index := slices.Index(peerAlgorithms, signaturehash.Algorithm{Hash: hashAlgorithm, Signature: algorithm})
	if index < 0 {
		return fmt.Errorf("the signature has algorithm %d with %v, expected ECDSA or RSA with SHA-256", algorithm, hashAlgorithm)
	}
	return h.peerCertificate.CheckSignature(x509Algorithms[index], message, value)
}

// computeVerifyData returns the body of the Finished message that follows precedingMessages.
func (h *Handshake) computeVerifyData(isFromServer bool, precedingMessages []byte) ([]byte, error) {
	if isFromServer {
		return prf.VerifyDataServer(h.masterSecret, precedingMessages, sha256.New)
	}
	return prf.VerifyDataClient(h.masterSecret, precedingMessages, sha256.New)
}

func (h *Handshake) writeFinished() error {
	verifyData, err := h.computeVerifyData(h.isServer, h.transcript)
	if err != nil {
		return err
	}
	encoded, err := h.writer.writeFinished(verifyData, h.cipher)
	h.transcript = append(h.transcript, encoded...)
	return err
}

func (h *Handshake) handleFinished(message handshake.Message, precedingMessages []byte) error {
	switch expected, err := h.computeVerifyData(!h.isServer, precedingMessages); {
	case err != nil:
		return err
	case !hmac.Equal(message.(*handshake.MessageFinished).VerifyData, expected):
		return errors.New("verify_data does not match the transcript")
	case h.isServer:
		return h.writeFinished()
	}
	return nil
}
