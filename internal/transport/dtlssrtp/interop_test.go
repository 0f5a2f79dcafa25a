package dtlssrtp

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/crypto/selfsign"
)

func listenOnLoopback(t *testing.T) *net.UDPConn {
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

// runWithLibrary connects a Handshake to a dtls.Conn that has option, and compares their SRTP keys if the former succeeds.
func runWithLibrary(t *testing.T, isServer bool, option dtls.Option) (err error) {
	config, socket, peerSocket := generateConfig(t), listenOnLoopback(t), listenOnLoopback(t)
	certificate, profile := dtls.WithCertificates(config.Certificate), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM)
	h := NewServer(config)
	var flight [][]byte
	var peer *dtls.Conn
	if isServer {
		peer, err = dtls.ClientWithOptions(peerSocket, socket.LocalAddr(), certificate, profile, dtls.WithInsecureSkipVerify(true), option)
	} else {
		h, flight, err = NewClient(config)
		requireNoError(t, err)
		peer, err = dtls.ServerWithOptions(peerSocket, socket.LocalAddr(), certificate, profile,
			dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithInsecureSkipVerifyHello(true), option)
	}
	requireNoError(t, err)
	t.Cleanup(func() { _ = peer.Close() })
	peerResult := make(chan error, 1)
	go func() { peerResult <- peer.HandshakeContext(t.Context()) }()
	requireNoError(t, socket.SetReadDeadline(time.Now().Add(30*time.Second)))
	for buffer := make([]byte, 2048); ; {
		for _, datagram := range flight {
			_, _ = socket.WriteTo(datagram, peerSocket.LocalAddr())
		}
		if err != nil || h.GetKeys() != nil {
			break
		}
		size, readErr := socket.Read(buffer)
		requireNoError(t, readErr)
		flight, err = deliverFlight(h, [][]byte{buffer[:size]})
	}
	if peerErr := <-peerResult; (peerErr == nil) != (err == nil) {
		t.Fatalf("the errors are %v here and %v at the peer, expected both or neither", err, peerErr)
	}
	if err == nil {
		checkExportedKeys(t, peer, *h.GetKeys(), isServer)
	}
	return err
}

func checkExportedKeys(t *testing.T, peer *dtls.Conn, keys Keys, isServer bool) {
	if isServer {
		keys.Send, keys.Receive = keys.Receive, keys.Send
	}
	actual := slices.Concat(keys.Send.Key[:], keys.Receive.Key[:], keys.Send.Salt[:], keys.Receive.Salt[:])
	state, _ := peer.ConnectionState()
	if expected, err := state.ExportKeyingMaterial("EXTRACTOR-dtls_srtp", nil, len(actual)); !bytes.Equal(actual, expected) {
		t.Errorf("the keying material is %x, expected %x (error %v)", actual, expected, err)
	}
}

func TestKeysMatchThoseOfAnotherImplementation(t *testing.T) {
	for _, isServer := range []bool{true, false} {
		for _, fragmentSize := range []int{1200, 90} {
			requireNoError(t, runWithLibrary(t, isServer, dtls.WithMTU(fragmentSize)))
		}
	}
}

func TestServerAcceptsAnRSACertificate(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	requireNoError(t, err)
	certificate, err := selfsign.SelfSign(key)
	requireNoError(t, err)
	requireNoError(t, runWithLibrary(t, true, dtls.WithCertificates(certificate)))
}

func TestServerRefusesAHelloWithoutItsParameters(t *testing.T) {
	for expected, option := range map[string]dtls.Option{
		"extended_master_secret": dtls.WithExtendedMasterSecret(dtls.DisableExtendedMasterSecret),
		"use_srtp":               dtls.WithSRTPProtectionProfiles(dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		"cipher suites":          dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_256_CBC_SHA),
		"curves":                 dtls.WithEllipticCurves(elliptic.X25519),
	} {
		if err := runWithLibrary(t, true, option); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one that names %q", err, expected)
		}
	}
}
