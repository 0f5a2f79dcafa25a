package dtlssrtp

import (
	"errors"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/clientcertificate"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// renegotiationSignal is TLS_EMPTY_RENEGOTIATION_INFO_SCSV (RFC 5746).
const renegotiationSignal = 0x00ff

var serverSteps = []step{
	{handshake.TypeClientHello, (*Handshake).handleClientHello, true},
	{handshake.TypeCertificate, (*Handshake).handleCertificate, false},
	{handshake.TypeClientKeyExchange, (*Handshake).handleClientKeyExchange, false},
	{handshake.TypeCertificateVerify, (*Handshake).handleCertificateVerify, true},
	{handshake.TypeFinished, (*Handshake).handleFinished, true},
}

// NewServer returns a handshake that waits for a ClientHello. The caller must limit what it sends to an unproved address.
func NewServer(config Config) *Handshake {
	h := newHandshake(config, serverSteps)
	h.isServer = true
	return h
}

func (h *Handshake) handleClientHello(message handshake.Message, _ []byte) error {
	hello := message.(*handshake.MessageClientHello)
	if err := checkHello(hello.Version, hello.CipherSuiteIDs, hello.Extensions); err != nil {
		return err
	}
	reply := &handshake.MessageServerHello{
		Version: protocol.Version1_2, CipherSuiteID: new(cipherSuiteID), CompressionMethod: &protocol.CompressionMethod{},
		Extensions: []extension.Extension{extendedMasterSecretExtension, srtpExtension},
	}
	if findExtension[*extension.RenegotiationInfo](hello.Extensions) != nil || slices.Contains(hello.CipherSuiteIDs, renegotiationSignal) {
		reply.Extensions = append(reply.Extensions, renegotiationExtension)
	}
	if findExtension[*extension.SupportedPointFormats](hello.Extensions) != nil {
		reply.Extensions = append(reply.Extensions, pointFormatsExtension)
	}
	if err := errors.Join(reply.Random.Populate(), h.generateEphemeralKey()); err != nil {
		return err
	}
	h.clientRandom, h.serverRandom = hello.Random.MarshalFixed(), reply.Random.MarshalFixed()
	publicKey := h.ephemeralKey.PublicKey().Bytes()
	signature, err := h.signMessage(h.encodeSignedParameters(publicKey))
	if err != nil {
		return err
	}
	return h.writeMessages(
		reply,
		&handshake.MessageCertificate{Certificate: h.config.Certificate.Certificate},
		&handshake.MessageServerKeyExchange{
			EllipticCurveType: elliptic.CurveTypeNamedCurve, NamedCurve: elliptic.P256, PublicKey: publicKey,
			HashAlgorithm: ownAlgorithm.Hash, SignatureAlgorithm: ownAlgorithm.Signature, Signature: signature,
		},
		&handshake.MessageCertificateRequest{
			CertificateTypes:        []clientcertificate.Type{clientcertificate.ECDSASign, clientcertificate.RSASign},
			SignatureHashAlgorithms: peerAlgorithms,
		},
		&handshake.MessageServerHelloDone{},
	)
}

func (h *Handshake) handleClientKeyExchange(message handshake.Message, _ []byte) error {
	h.peerEphemeralKey = message.(*handshake.MessageClientKeyExchange).PublicKey
	return h.deriveKeys()
}

func (h *Handshake) handleCertificateVerify(message handshake.Message, precedingMessages []byte) error {
	proof := message.(*handshake.MessageCertificateVerify)
	return h.verifySignature(proof.HashAlgorithm, proof.SignatureAlgorithm, precedingMessages, proof.Signature)
}
