package auth

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"time"

	"zuhra.academy/classroom/internal/link"
)

// MemberCertificateLifetime is that of an enrolled node's mesh certificate.
const MemberCertificateLifetime = 7 * 24 * time.Hour

// GetKeyDigest identifies the public key of certificate.
func GetKeyDigest(certificate *x509.Certificate) [sha256.Size]byte {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// IssueMemberChain returns a short-lived mesh certificate that names an enrolled node's ID and role, followed by the certificate
// of the gateway that signs it. The authority's own key thus stays offline.
func IssueMemberChain(gateway *tls.Certificate, id link.NodeID, role string, publicKey any, now time.Time) ([][]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:   pkix.Name{CommonName: GetServerName(id), OrganizationalUnit: []string{role}},
		NotBefore: now.Add(-certificateBackdate), NotAfter: now.Add(MemberCertificateLifetime),
	}, gateway.Leaf, publicKey, gateway.PrivateKey)
	return [][]byte{der, gateway.Leaf.Raw}, err
}

// VerifyMeshChain checks the signatures of a fixed node's certificate, or of a chain from IssueMemberChain. The caller must also
// compare the first certificate with the node's record, which pins its key and its role, and check a member's expiry.
func VerifyMeshChain(authority *x509.CertPool, chain []*x509.Certificate, now time.Time) error {
	if len(chain) != 1 && len(chain) != 2 {
		return fmt.Errorf("the chain has %d certificates, expected 1 or 2", len(chain))
	}
	leaf, fixed := chain[0], chain[len(chain)-1]
	if _, err := VerifyNodeCertificate(authority, fixed.Raw, now); err != nil || len(chain) == 1 {
		return err
	}
	return fixed.CheckSignature(leaf.SignatureAlgorithm, leaf.RawTBSCertificate, leaf.Signature)
}
