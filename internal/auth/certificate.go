package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/credential"
	"zuhra.academy/classroom/internal/link"
)

const (
	certificateLifetime = 10 * 365 * 24 * time.Hour
	// certificateBackdate keeps a new certificate valid on a machine whose wall clock is behind.
	certificateBackdate = 24 * time.Hour
	nodeNamePrefix      = "node-"
)

// Fingerprint is the SHA-256 digest of a DER-encoded certificate. Its text form is that of SDP:
// hexadecimal bytes separated by colons.
type Fingerprint = credential.Fingerprint

// GetFingerprint returns the fingerprint of a DER-encoded certificate.
func GetFingerprint(der []byte) Fingerprint { return sha256.Sum256(der) }

// NewAuthority creates the cluster's self-signed certificate authority.
func NewAuthority(now time.Time) (tls.Certificate, error) {
	return createCertificate(now, nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "classroom"},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
}

// NewNodeCertificate creates the certificate that node uses for DTLS and for the mesh. It has few
// extensions because DTLS handshakes carry it over lossy links.
func NewNodeCertificate(authority tls.Certificate, node link.NodeID, now time.Time) (tls.Certificate, error) {
	return createCertificate(now, &authority, &x509.Certificate{
		DNSNames: []string{GetServerName(node)},
		Subject:  pkix.Name{CommonName: GetServerName(node)},
	})
}

// NewClientCertificate creates a self-signed DTLS certificate, as a browser does.
func NewClientCertificate(now time.Time) (tls.Certificate, error) {
	return createCertificate(now, nil, &x509.Certificate{Subject: pkix.Name{CommonName: "client"}})
}

// createCertificate signs template for a new P-256 key, with that key itself if issuer is nil.
func createCertificate(now time.Time, issuer *tls.Certificate, template *x509.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	template.NotBefore, template.NotAfter = now.Add(-certificateBackdate), now.Add(certificateLifetime)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, &key.PublicKey, issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

// GetServerName returns the name in the certificate of node.
func GetServerName(node link.NodeID) string { return nodeNamePrefix + strconv.Itoa(int(node)) }

// GetNodeID returns the node that a verified certificate names.
func GetNodeID(certificate *x509.Certificate) (link.NodeID, error) {
	digits, found := strings.CutPrefix(certificate.Subject.CommonName, nodeNamePrefix)
	node, err := strconv.ParseUint(digits, 10, 16)
	if !found || err != nil || node == 0 {
		return 0, fmt.Errorf("certificate name is %q, expected %sID", certificate.Subject.CommonName, nodeNamePrefix)
	}
	return link.NodeID(node), nil
}

// VerifyNodeCertificate checks that a DER-encoded certificate chains to authority at now, and returns
// the node that it names.
func VerifyNodeCertificate(authority *x509.CertPool, der []byte, now time.Time) (link.NodeID, error) {
	if authority == nil {
		// x509 would fall back to the system's roots.
		return 0, errors.New("no cluster certificate authority is configured")
	}
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return 0, err
	}
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: authority, CurrentTime: now}); err != nil {
		return 0, err
	}
	return GetNodeID(certificate)
}
