package transport

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/logging"

	"zuhra.academy/classroom/internal/link"
)

// srtpExporterLabel is from RFC 5764, section 4.2.
const srtpExporterLabel = "EXTRACTOR-dtls_srtp"

// silentLoggers keeps peers from writing to the process's log. Failures are counted instead.
var silentLoggers = &logging.DefaultLoggerFactory{Writer: io.Discard, DefaultLogLevel: logging.LogLevelDisabled}

// sessionKeys is all that remains of a DTLS connection.
type sessionKeys struct {
	send, receive srtpCipher
	alert         alertKeys
	finalFlight   []byte
}

// runHandshake runs DTLS 1.2 over pipe, and discards the DTLS connection without an alert. It returns
// when the handshake ends or pipe is closed.
func runHandshake(pipe *handshakePipe, certificate tls.Certificate, verifyPeer func(chain [][]byte) error) (*sessionKeys, error) {
	defer func() { _ = pipe.Close() }()
	// The first flight generates a key pair.
	if !pipe.acquireSlot() {
		return nil, net.ErrClosed
	}
	// Normally the loop repeats flights, because pion encodes and caches each repeat again.
	repeatInterval := time.Hour
	if pipe.renumbersRepeats {
		repeatInterval = renumberedFlightInterval
	}
	var log keyLog
	conn, err := newDTLSConn(pipe, []dtls.Option{
		dtls.WithCertificates(certificate),
		// WebRTC's mandatory suite (RFC 8827), and the only one that alertKeys implements.
		dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256),
		// The mandatory curve too. Its assembly code makes it faster than X25519.
		dtls.WithEllipticCurves(elliptic.P256),
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM),
		dtls.WithExtendedMasterSecret(dtls.RequireExtendedMasterSecret),
		// verifyPeer replaces the check against system roots and a host name.
		dtls.WithInsecureSkipVerify(true),
		dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error { return verifyPeer(chain) }),
		dtls.WithFlightInterval(repeatInterval),
		dtls.WithDisableRetransmitBackoff(true),
		dtls.WithMTU(dtlsFragmentSize),
		dtls.WithLoggerFactory(silentLoggers),
		dtls.WithKeyLogWriter(&log),
	})
	if err != nil {
		return nil, fmt.Errorf("configure DTLS: %w", err)
	}
	defer func() {
		// Closing the pipe first discards the alert that conn.Close writes.
		_ = pipe.Close()
		_ = conn.Close()
	}()
	if err := conn.Handshake(); err != nil {
		return nil, fmt.Errorf("DTLS handshake: %w", err)
	}
	return exportKeys(conn, pipe, &log)
}

func newDTLSConn(pipe *handshakePipe, options []dtls.Option) (*dtls.Conn, error) {
	if !pipe.isServer {
		var clientOptions []dtls.ClientOption
		for _, option := range options {
			clientOptions = append(clientOptions, option)
		}
		return dtls.ClientWithOptions(pipe, pipe.LocalAddr(), clientOptions...)
	}
	serverOptions := []dtls.ServerOption{
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		// The ticket and setup.sendBudget replace the cookie exchange, which costs a round trip.
		dtls.WithInsecureSkipVerifyHello(true),
	}
	for _, option := range options {
		serverOptions = append(serverOptions, option)
	}
	return dtls.ServerWithOptions(pipe, pipe.LocalAddr(), serverOptions...)
}

func exportKeys(conn *dtls.Conn, pipe *handshakePipe, log *keyLog) (*sessionKeys, error) {
	if profile, _ := conn.SelectedSRTPProtectionProfile(); profile != dtls.SRTP_AEAD_AES_128_GCM {
		return nil, fmt.Errorf("SRTP profile is %#x, expected AEAD_AES_128_GCM", profile)
	}
	state, hasState := conn.ConnectionState()
	if !hasState || len(state.PeerCertificates) == 0 {
		return nil, errors.New("the DTLS connection has no peer certificate")
	}
	material, err := state.ExportKeyingMaterial(srtpExporterLabel, nil, 2*(srtpKeySize+srtpSaltSize))
	if err != nil {
		return nil, fmt.Errorf("export SRTP keys: %w", err)
	}
	masterKeys, masterSalts := material[:2*srtpKeySize], material[2*srtpKeySize:]
	client, clientErr := newSRTPCipher(masterKeys[:srtpKeySize], masterSalts[:srtpSaltSize])
	server, serverErr := newSRTPCipher(masterKeys[srtpKeySize:], masterSalts[srtpSaltSize:])
	serverRandom, finalFlight := pipe.getCaptures()
	keys := &sessionKeys{send: server, receive: client, finalFlight: finalFlight}
	if !pipe.isServer {
		keys.send, keys.receive = client, server
	}
	keys.alert, err = deriveAlertKeys(log.line, serverRandom, pipe.isServer)
	return keys, errors.Join(clientErr, serverErr, err)
}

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
