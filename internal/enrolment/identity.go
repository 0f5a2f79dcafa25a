package enrolment

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
)

// ErrForeignAuthority reports a reply from another cluster than the token's.
var ErrForeignAuthority = errors.New("the gateway's certificate authority is not the one that the join token pins")

// Identity is what an enrolled node stores about itself.
type Identity struct {
	// PrivateKey, in SEC 1 form, belongs to Certificate, which is Statement.Certificate.
	PrivateKey  []byte `json:"private_key"`
	Certificate []byte `json:"certificate"`
	// Reply is that of the last enrolment or renewal. Its ID is 0 before the first.
	Reply Reply `json:"reply"`
}

// LoadIdentity reads the file at path, or creates it with a new key. The key is durable before any request names it.
func LoadIdentity(path string) (*Identity, error) {
	var identity Identity
	data, err := os.ReadFile(path)
	if err == nil {
		if err = json.Unmarshal(data, &identity); err == nil {
			_, err = identity.GetMediaCertificate()
		}
		if err != nil {
			return nil, fmt.Errorf("%s is damaged; delete it to enrol with a new key: %w", path, err)
		}
		return &identity, nil
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	certificate, err := auth.NewClientCertificate(time.Now())
	if err != nil {
		return nil, err
	}
	identity.Certificate = certificate.Leaf.Raw
	identity.PrivateKey, err = x509.MarshalECPrivateKey(certificate.PrivateKey.(*ecdsa.PrivateKey))
	if err != nil {
		return nil, err
	}
	return &identity, identity.SaveFile(path)
}

// SaveFile replaces the file at path.
func (i *Identity) SaveFile(path string) error {
	data, err := json.Marshal(i)
	if err != nil {
		return err
	}
	return config.ReplaceFile(path, data, 0o600)
}

// GetMediaCertificate returns the certificate for DTLS.
func (i *Identity) GetMediaCertificate() (tls.Certificate, error) {
	key, keyErr := x509.ParseECPrivateKey(i.PrivateKey)
	leaf, leafErr := x509.ParseCertificate(i.Certificate)
	return tls.Certificate{Certificate: [][]byte{i.Certificate}, PrivateKey: key, Leaf: leaf}, errors.Join(keyErr, leafErr)
}

// SignRequest sets the Certificate of statement, and signs it.
func (i *Identity) SignRequest(statement Statement, token *Token) (Request, error) {
	certificate, err := i.GetMediaCertificate()
	if err != nil {
		return Request{}, err
	}
	statement.Certificate = i.Certificate
	return SignStatement(statement, certificate.PrivateKey.(*ecdsa.PrivateKey), token)
}

// VerifyReply returns the mesh certificate and the authority in reply, if the former is for this key and the latter is token's.
func (i *Identity) VerifyReply(reply *Reply, token *Token) (*tls.Certificate, *x509.CertPool, error) {
	if auth.GetFingerprint(reply.Authority) != token.Authority {
		return nil, nil, ErrForeignAuthority
	}
	own, ownErr := i.GetMediaCertificate()
	authority, authorityErr := x509.ParseCertificate(reply.Authority)
	chain, chainErr := x509.ParseCertificates(slices.Concat(reply.Chain...))
	if err := errors.Join(ownErr, authorityErr, chainErr); err != nil {
		return nil, nil, err
	}
	pool := x509.NewCertPool()
	pool.AddCert(authority)
	if err := auth.VerifyMeshChain(pool, chain, time.Now()); err != nil {
		return nil, nil, fmt.Errorf("verify the issued certificate: %w", err)
	}
	if id, err := auth.GetNodeID(chain[0]); err != nil || id != reply.ID || auth.GetKeyDigest(chain[0]) != auth.GetKeyDigest(own.Leaf) {
		return nil, nil, fmt.Errorf("the issued certificate lacks this node's key or its ID %d", reply.ID)
	}
	if slices.ContainsFunc(reply.Floor.Shards, func(replicas []link.NodeID) bool { return len(replicas) == 0 }) {
		return nil, nil, errors.New("the reply has a shard without replicas")
	}
	return &tls.Certificate{Certificate: reply.Chain, PrivateKey: own.PrivateKey, Leaf: chain[0]}, pool, nil
}
