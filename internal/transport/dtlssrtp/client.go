package dtlssrtp

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/extension"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

var clientSteps = []step{
	{handshake.TypeServerHello, (*Handshake).handleServerHello, false},
	{handshake.TypeCertificate, (*Handshake).handleCertificate, false},
	{handshake.TypeServerKeyExchange, (*Handshake).handleServerKeyExchange, false},
	{handshake.TypeCertificateRequest, (*Handshake).handleCertificateRequest, false},
	{handshake.TypeServerHelloDone, (*Handshake).handleServerHelloDone, true},
	{handshake.TypeFinished, (*Handshake).handleFinished, true},
}

// NewClient returns a handshake and its first flight, which takes no public-key operation.
func NewClient(config Config) (h *Handshake, flight [][]byte, err error) {
	h = newHandshake(config, clientSteps)
	hello := &handshake.MessageClientHello{
		Version: protocol.Version1_2, CipherSuiteIDs: []uint16{cipherSuiteID}, CompressionMethods: []*protocol.CompressionMethod{{}},
		Extensions: []extension.Extension{
			extendedMasterSecretExtension, srtpExtension, renegotiationExtension, pointFormatsExtension,
			&extension.SupportedEllipticCurves{EllipticCurves: []elliptic.Curve{elliptic.P256}},
			&extension.SupportedSignatureAlgorithms{SignatureHashAlgorithms: peerAlgorithms},
		},
	}
	err = errors.Join(hello.Random.Populate(), h.writeMessages(hello))
	h.clientRandom = hello.Random.MarshalFixed()
	return h, h.writer.takeFlight(), err
}

func (h *Handshake) handleServerHello(message handshake.Message, _ []byte) error {
	hello := message.(*handshake.MessageServerHello)
	h.serverRandom = hello.Random.MarshalFixed()
	return checkHello(hello.Version, []uint16{*hello.CipherSuiteID}, hello.Extensions)
}

func (h *Handshake) handleServerKeyExchange(message handshake.Message, _ []byte) error {
	exchange := message.(*handshake.MessageServerKeyExchange)
	h.peerEphemeralKey = exchange.PublicKey
	// The signature of any other curve's parameters is invalid for these.
	signed := h.encodeSignedParameters(exchange.PublicKey)
	return h.verifySignature(exchange.HashAlgorithm, exchange.SignatureAlgorithm, signed, exchange.Signature)
}

func (*Handshake) handleCertificateRequest(message handshake.Message, _ []byte) error {
	if accepted := message.(*handshake.MessageCertificateRequest).SignatureHashAlgorithms; !slices.Contains(accepted, ownAlgorithm) {
		return fmt.Errorf("the signature algorithms are %v, expected ECDSA with SHA-256 among them", accepted)
	}
	return nil
}

func (h *Handshake) handleServerHelloDone(handshake.Message, []byte) error {
	if err := h.generateEphemeralKey(); err != nil {
		return err
	}
	if err := h.writeMessages(
		&handshake.MessageCertificate{Certificate: h.config.Certificate.Certificate},
		&handshake.MessageClientKeyExchange{PublicKey: h.ephemeralKey.PublicKey().Bytes()},
	); err != nil {
		return err
	}
	if err := h.deriveKeys(); err != nil {
		return err
	}
	signature, err := h.signMessage(h.transcript)
	if err != nil {
		return err
	}
	if err := h.writeMessages(&handshake.MessageCertificateVerify{
		HashAlgorithm: ownAlgorithm.Hash, SignatureAlgorithm: ownAlgorithm.Signature, Signature: signature,
	}); err != nil {
		return err
	}
	return h.writeFinished()
}
