package config

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"zuhra.academy/classroom/internal/auth"
)

// Files in the secrets directory. A node's own file holds its certificate and private key.
const (
	authorityCertificateFile = "ca.crt"
	authorityKeyFile         = "ca.key"
	ticketKeyFile            = "ticket.key"
	tokenSigningKeyFile      = "token.key"
	tokenPublicKeyFile       = "token.pub"
	nodeFileExtension        = ".pem"
)

// PEM block types.
const (
	pemCertificate = "CERTIFICATE"
	pemPrivateKey  = "PRIVATE KEY"
	pemPublicKey   = "PUBLIC KEY"
	pemTicketKey   = "CLASSROOM TICKET KEY"
)

// Secrets are the credentials of one node.
type Secrets struct {
	Authority   *x509.CertPool
	Certificate tls.Certificate
	// Tickets is nil on a floor node.
	Tickets *auth.TicketSealer
	// TokenKey verifies tokens, and is set only on a gateway.
	TokenKey ed25519.PublicKey
}

// LoadSecrets reads the files that the role of node needs, and checks that they belong together.
func (c *Cluster) LoadSecrets(node *Node) (*Secrets, error) {
	secrets := &Secrets{Authority: x509.NewCertPool()}
	authority, err := parsePEMFile(c.getSecretPath(authorityCertificateFile), pemCertificate, x509.ParseCertificate)
	if err != nil {
		return nil, err
	}
	secrets.Authority.AddCert(authority)

	path := c.getSecretPath(node.Name + nodeFileExtension)
	data, err := readPrivateFile(path)
	if err != nil {
		return nil, err
	}
	if secrets.Certificate, err = tls.X509KeyPair(data, data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	der := secrets.Certificate.Certificate[0]
	id, err := auth.VerifyNodeCertificate(secrets.Authority, der, time.Now())
	if err != nil {
		return nil, fmt.Errorf("%s: verify against %s: %w", path, authorityCertificateFile, err)
	}
	if fingerprint := auth.GetFingerprint(der); id != node.ID || fingerprint != node.Fingerprint {
		return nil, fmt.Errorf("%s has node ID %d and fingerprint %s, but the cluster file has %d and %s",
			path, id, fingerprint, node.ID, node.Fingerprint)
	}

	if node.Role != RoleFloor {
		if secrets.Tickets, err = parsePEMFile(c.getSecretPath(ticketKeyFile), pemTicketKey, auth.NewTicketSealer); err != nil {
			return nil, err
		}
	}
	if node.Role == RoleGateway {
		secrets.TokenKey, err = parsePEMFile(c.getSecretPath(tokenPublicKeyFile), pemPublicKey, requireKeyType[ed25519.PublicKey](x509.ParsePKIXPublicKey))
		if err != nil {
			return nil, err
		}
	}
	return secrets, nil
}

// LoadTokenSigningKey reads the key that signs tokens. No node needs it.
func (c *Cluster) LoadTokenSigningKey() (ed25519.PrivateKey, error) {
	return parsePEMFile(c.getSecretPath(tokenSigningKeyFile), pemPrivateKey, requireKeyType[ed25519.PrivateKey](x509.ParsePKCS8PrivateKey))
}

func (c *Cluster) getSecretPath(name string) string { return filepath.Join(c.SecretsDirectory, name) }

func requireKeyType[Key any](parse func([]byte) (any, error)) func([]byte) (Key, error) {
	return func(der []byte) (Key, error) {
		parsed, err := parse(der)
		key, matches := parsed.(Key)
		if err == nil && !matches {
			err = fmt.Errorf("key has type %T, expected %T", parsed, key)
		}
		return key, err
	}
}

func parsePEMFile[T any](path, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	readFile := readPrivateFile
	if blockType == pemCertificate || blockType == pemPublicKey {
		readFile = os.ReadFile
	}
	data, err := readFile(path)
	if err != nil {
		return value, err
	}
	block, _ := pem.Decode(data)
	if block == nil || block.Type != blockType {
		return value, fmt.Errorf("%s: expected a PEM block of type %q", path, blockType)
	}
	if value, err = parse(block.Bytes); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// readPrivateFile refuses a file that every user of the machine can access.
func readPrivateFile(path string) ([]byte, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if mode := info.Mode().Perm(); mode&0o007 != 0 {
		return nil, fmt.Errorf("%s has mode %04o, which gives all users access; expected 0600", path, mode)
	}
	return os.ReadFile(path)
}

// Initialize creates the secrets and the cluster file for nodes in directory, and returns the loaded
// file. It fills in the fingerprints, and it never overwrites an existing cluster.
func Initialize(directory string, nodes []Node, floor Floor) (*Cluster, error) {
	cluster := (&Cluster{SecretsDirectory: "secrets", DataDirectory: "data", Floor: floor, Nodes: nodes}).Clone()
	files, err := generateSecrets(cluster.Nodes)
	if err != nil {
		return nil, err
	}
	if err := cluster.Validate(); err != nil {
		return nil, err
	}
	path, secretsDirectory := filepath.Join(directory, FileName), filepath.Join(directory, cluster.SecretsDirectory)
	for _, output := range []string{path, secretsDirectory} {
		if _, err := os.Stat(output); !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s already exists or is inaccessible; choose another directory", output)
		}
	}
	if err := os.MkdirAll(secretsDirectory, 0o700); err != nil {
		return nil, err
	}
	for name, data := range files {
		if err := os.WriteFile(filepath.Join(secretsDirectory, name), data, 0o600); err != nil {
			return nil, err
		}
	}
	if err := cluster.Save(path); err != nil {
		return nil, err
	}
	return Load(path)
}

// generateSecrets returns the content of each secret file by name, and sets the nodes' fingerprints.
func generateSecrets(nodes []Node) (map[string][]byte, error) {
	files := make(map[string][]byte)
	var failure error
	appendBlock := func(name, blockType string, der []byte, err error) {
		failure = errors.Join(failure, err)
		files[name] = append(files[name], pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: der})...)
	}
	appendPrivateKey := func(name string, key any) {
		der, err := x509.MarshalPKCS8PrivateKey(key)
		appendBlock(name, pemPrivateKey, der, err)
	}

	authority, err := auth.NewAuthority(time.Now())
	if err != nil {
		return nil, err
	}
	appendBlock(authorityCertificateFile, pemCertificate, authority.Leaf.Raw, nil)
	appendPrivateKey(authorityKeyFile, authority.PrivateKey)
	for index := range nodes {
		node := &nodes[index]
		certificate, err := auth.NewNodeCertificate(authority, node.ID, time.Now())
		if err != nil {
			return nil, err
		}
		node.Fingerprint = auth.GetFingerprint(certificate.Leaf.Raw)
		appendBlock(node.Name+nodeFileExtension, pemCertificate, certificate.Leaf.Raw, nil)
		appendPrivateKey(node.Name+nodeFileExtension, certificate.PrivateKey)
	}

	ticketKey := make([]byte, auth.TicketKeySize)
	_, err = rand.Read(ticketKey)
	appendBlock(ticketKeyFile, pemTicketKey, ticketKey, err)

	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	appendPrivateKey(tokenSigningKeyFile, privateKey)
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	appendBlock(tokenPublicKeyFile, pemPublicKey, der, err)
	return files, failure
}
