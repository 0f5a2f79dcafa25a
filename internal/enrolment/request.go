package enrolment

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/config"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/membership"
)

// Path is where a gateway takes a Request.
const Path = "/v1/enrolments"

// signaturePrefix keeps a node's signature of a Statement from being valid in a handshake or a certificate.
const signaturePrefix = "classroom enrolment\x00"

// Statement asks for the membership of a node and a new mesh certificate, or announces its departure.
type Statement struct {
	// Certificate is the self-signed certificate with which the node serves media. Clients pin it, so it is never renewed.
	Certificate []byte                 `cbor:"1,keyasint"`
	Description membership.Description `cbor:"2,keyasint"`
	TokenID     uint64                 `cbor:"3,keyasint"`
	IsLeaving   bool                   `cbor:"4,keyasint,omitempty"`
}

// Request is an encoded Statement with the signatures of the node and of its token.
type Request struct {
	Statement      []byte `json:"statement"`
	NodeSignature  []byte `json:"node_signature"`
	TokenSignature []byte `json:"token_signature"`
}

// Reply is what a node needs to reach a gateway on the mesh. It is empty after a departure.
type Reply struct {
	ID link.NodeID `json:"id,omitempty"`
	// Chain is the result of auth.IssueMemberChain, and Authority the cluster's ca.crt, all in DER.
	Chain     [][]byte `json:"chain,omitempty"`
	Authority []byte   `json:"authority,omitempty"`
	// Gateways holds those of the answering gateway's cluster file.
	Gateways []membership.Member `json:"gateways,omitempty"`
	// Revision is that of its roster.
	Revision uint64       `json:"revision,omitempty"`
	Floor    config.Floor `json:"floor,omitzero"`
}

func (r *Request) getSignedBytes() []byte { return append([]byte(signaturePrefix), r.Statement...) }

// SignStatement sets the TokenID of statement, and signs it with token and with the key of its Certificate.
func SignStatement(statement Statement, nodeKey *ecdsa.PrivateKey, token *Token) (request Request, err error) {
	statement.TokenID = GetTokenID(token.GetPublicKey())
	request.Statement, err = cbor.Marshal(&statement)
	if err != nil {
		return request, err
	}
	request.TokenSignature = ed25519.Sign(ed25519.NewKeyFromSeed(token.Seed[:]), request.getSignedBytes())
	digest := sha256.Sum256(request.getSignedBytes())
	request.NodeSignature, err = ecdsa.SignASN1(rand.Reader, nodeKey, digest[:])
	return request, err
}

// OpenStatement verifies the node's signature and description, and returns the statement and the node's public key. It derives the
// description's Fingerprint and KeyDigest from the certificate.
func (r *Request) OpenStatement() (statement Statement, publicKey any, err error) {
	if err := cbor.Unmarshal(r.Statement, &statement); err != nil {
		return statement, nil, fmt.Errorf("decode the statement: %w", err)
	}
	certificate, err := x509.ParseCertificate(statement.Certificate)
	if err != nil {
		return statement, nil, err
	}
	if certificate.CheckSignature(x509.ECDSAWithSHA256, r.getSignedBytes(), r.NodeSignature) != nil {
		return statement, nil, errors.New("node_signature was not made with the key of the statement's certificate")
	}
	described := &statement.Description
	described.Name, described.URL = "", ""
	described.Fingerprint, described.KeyDigest = auth.GetFingerprint(certificate.Raw), auth.GetKeyDigest(certificate)
	return statement, certificate.PublicKey, config.ValidateEnrolledNode(described)
}

// HasTokenSignature reports whether the holder of token has signed r. token may be nil.
func (r *Request) HasTokenSignature(token *membership.Token) bool {
	return token != nil && ed25519.Verify(token.PublicKey[:], r.getSignedBytes(), r.TokenSignature)
}
