// Package dtlssrtp runs the one DTLS 1.2 handshake that the transport needs, and returns its SRTP keys (RFC 5764). Both ends
// present a certificate. The cipher suite, the curve and the extended master secret are fixed, and there is no cookie, resumption
// or renegotiation, so each end accepts a single sequence of messages.
//
// pion/dtls supplies the message formats, the key derivation and the record cipher. The package does no I/O and has no timer: its
// caller repeats each flight until the next one. journal/handshake-cost.md compares it with a dtls.Conn.
package dtlssrtp

import (
	"crypto/ecdh"
	"crypto/tls"
	"crypto/x509"
	"fmt"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/ciphersuite"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
)

// Config holds the credentials of one end.
type Config struct {
	// Certificate must have an ECDSA key.
	Certificate tls.Certificate
	// VerifyPeer returns nil if the peer may present chain, which is DER with the leaf first. Handshake.Compute calls it.
	VerifyPeer func(chain [][]byte) error
}

// step is the handling of one message of the peer. Its index in a sequence is the message's sequence number.
type step struct {
	messageType handshake.Type
	// handle runs after the message has been added to the transcript, of which precedingMessages is the earlier part.
	handle func(h *Handshake, message handshake.Message, precedingMessages []byte) error
	// endsComputation marks the last message that a call of Compute waits for.
	endsComputation bool
}

// Handshake is one end of a handshake. One goroutine at a time may use it, and none after an error.
type Handshake struct {
	config   Config
	isServer bool
	// steps holds the messages that have yet to be handled.
	steps  []step
	reader messageReader
	writer flightWriter
	// transcript holds every message so far, each as a single fragment (RFC 6347, section 4.2.6).
	transcript []byte

	clientRandom, serverRandom [handshake.RandomLength]byte
	ephemeralKey               *ecdh.PrivateKey
	peerEphemeralKey           []byte
	peerCertificate            *x509.Certificate
	masterSecret               []byte
	cipher                     *ciphersuite.GCM
	keys                       Keys
}

// transcriptCapacity fits a handshake with two certificates of WebRTC's usual size.
const transcriptCapacity = 1536

func newHandshake(config Config, steps []step) *Handshake {
	return &Handshake{config: config, steps: steps, transcript: make([]byte, 0, transcriptCapacity)}
}

// AddDatagram retains a datagram of the peer, and ignores repeated and malformed records. It is cheap, and returns an error
// only if the peer has aborted the handshake.
func (h *Handshake) AddDatagram(datagram []byte) error {
	return h.reader.addDatagram(datagram, h.cipher)
}

// CanCompute reports whether the messages for the next Compute have arrived.
func (h *Handshake) CanCompute() bool {
	for offset, step := range h.steps {
		if h.reader.assembleMessage(offset, step.messageType) == nil {
			return false
		}
		if step.endsComputation {
			return true
		}
	}
	return false
}

// Compute handles the messages that have arrived, which takes the public-key operations. It returns the datagrams of the next
// flight, if one is due. With an error, they are an alert for the peer.
func (h *Handshake) Compute() (flight [][]byte, err error) {
	for len(h.steps) > 0 {
		step := h.steps[0]
		encoded := h.reader.assembleMessage(0, step.messageType)
		if encoded == nil {
			break
		}
		if err := h.handleMessage(step, encoded); err != nil {
			return [][]byte{EncodeFailure()}, fmt.Errorf("DTLS handshake: %v: %w", step.messageType, err)
		}
		h.steps = h.steps[1:]
		h.reader.discardMessage()
	}
	return h.writer.takeFlight(), nil
}

// GetKeys returns nil until the peer's Finished message has been verified.
func (h *Handshake) GetKeys() *Keys {
	if len(h.steps) > 0 {
		return nil
	}
	return &h.keys
}

func (h *Handshake) handleMessage(step step, encoded []byte) error {
	decoded := handshake.Handshake{KeyExchangeAlgorithm: dtls.CipherSuiteKeyExchangeAlgorithmEcdhe}
	if err := decoded.Unmarshal(encoded); err != nil {
		return err
	}
	precedingSize := len(h.transcript)
	h.transcript = append(h.transcript, encoded...)
	return step.handle(h, decoded.Message, h.transcript[:precedingSize])
}

// writeMessages adds plaintext messages to the next flight and to the transcript.
func (h *Handshake) writeMessages(messages ...handshake.Message) error {
	for _, message := range messages {
		encoded, err := h.writer.writeMessage(message)
		if err != nil {
			return fmt.Errorf("encode %v: %w", message.Type(), err)
		}
		h.transcript = append(h.transcript, encoded...)
	}
	return nil
}
