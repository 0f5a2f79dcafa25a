package config

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	ownTokenKeyFile          = "token.own.pub"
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
	// AuthorityCertificate is the first certificate of Authority, in DER.
	AuthorityCertificate []byte
	// Tickets is nil on a floor node, and floorProofKey on every other.
	Tickets       *auth.TicketSealer
	floorProofKey *auth.ProofKey
	// TokenKeys verify the cluster's own tokens, and ForeignTokenKeys those of other signers. PublicCertificate is presented
	// to browsers. Only a gateway has them.
	TokenKeys, ForeignTokenKeys []crypto.PublicKey
	PublicCertificate           *tls.Certificate
	// WebhookKeys sign a gateway's webhooks.
	WebhookKeys [][]byte
}

// GetTokenKeyDigest identifies the set of keys that verify tokens, or is empty without one.
func (s *Secrets) GetTokenKeyDigest() string {
	keys := slices.Concat(s.TokenKeys, s.ForeignTokenKeys)
	if len(keys) == 0 {
		return ""
	}
	var sum uint32
	for _, key := range keys {
		// The key was parsed from this encoding.
		der, _ := x509.MarshalPKIXPublicKey(key)
		sum += crc32.ChecksumIEEE(der)
	}
	return fmt.Sprintf("%08x", sum)
}

// LoadSecrets reads the files that the role of node needs, and checks that they belong together.
func (c *Cluster) LoadSecrets(node *Node) (*Secrets, error) {
	authority, err := c.LoadAuthorityPool()
	if err != nil {
		return nil, err
	}
	certificates, err := readPEMFile(c.getSecretPath(authorityCertificateFile), pemCertificate)
	if err != nil {
		return nil, err
	}
	secrets := &Secrets{Authority: authority, AuthorityCertificate: certificates[0]}

	path := c.getSecretPath(node.Name + nodeFileExtension)
	data, err := readPrivateFile(path)
	if err != nil {
		return nil, err
	}
	secrets.Certificate, err = tls.X509KeyPair(data, data)
	if err != nil {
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
		secrets.Tickets, err = loadTicketSealer(c.getSecretPath(ticketKeyFile))
	} else {
		secrets.floorProofKey, err = c.LoadProofKey()
	}
	if err != nil {
		return nil, err
	}
	if needsTicketSigningKey([]Node{*node}) && !secrets.Tickets.CanSign() {
		return nil, fmt.Errorf("%s was exported for a machine without a gateway or core; export this machine again", ticketKeyFile)
	}
	if node.Role == RoleGateway {
		secrets.TokenKeys, secrets.ForeignTokenKeys, err = c.loadTokenKeys()
		if err == nil {
			secrets.WebhookKeys, err = c.loadWebhookKeys()
		}
		if err != nil {
			return nil, err
		}
	}
	if node.TLSCertificate != "" {
		secrets.PublicCertificate, err = loadKeyPair(c.getSecretPath(node.TLSCertificate), c.getSecretPath(node.TLSKey))
		if err != nil {
			return nil, fmt.Errorf("load tls_certificate %s and tls_key %s: %w", node.TLSCertificate, node.TLSKey, err)
		}
	}
	return secrets, nil
}

// LoadAuthorityPool reads the certificate to which those of the nodes chain.
func (c *Cluster) LoadAuthorityPool() (*x509.CertPool, error) {
	certificates, err := parsePEMFile(c.getSecretPath(authorityCertificateFile), pemCertificate, x509.ParseCertificate)
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool, err
}

// LoadTokenSigningKey reads the key that signs tokens. No node needs it.
func (c *Cluster) LoadTokenSigningKey() (ed25519.PrivateKey, error) {
	keys, err := parsePEMFile(c.getSecretPath(tokenSigningKeyFile), pemPrivateKey, parseSigningKey)
	if err != nil {
		return nil, err
	}
	return keys[0], nil
}

func (c *Cluster) getSecretPath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(c.SecretsDirectory, name)
}

func loadKeyPair(certificatePath, keyPath string) (*tls.Certificate, error) {
	chain, err := os.ReadFile(certificatePath)
	if err != nil {
		return nil, err
	}
	key, err := readPrivateFile(keyPath)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(chain, key)
	return &pair, err
}

func parseSigningKey(der []byte) (ed25519.PrivateKey, error) {
	parsed, err := x509.ParsePKCS8PrivateKey(der)
	key, isEd25519 := parsed.(ed25519.PrivateKey)
	if err == nil && !isEd25519 {
		err = fmt.Errorf("key has type %T, expected an Ed25519 key", parsed)
	}
	return key, err
}

// parsePEMFile returns at least one value, or an error.
func parsePEMFile[T any](path, blockType string, parse func([]byte) (T, error)) ([]T, error) {
	blocks, err := readPEMFile(path, blockType)
	values := make([]T, len(blocks))
	for index := 0; index < len(blocks) && err == nil; index++ {
		values[index], err = parse(blocks[index])
		if err != nil {
			return nil, fmt.Errorf("%s: block %d: %w", path, index+1, err)
		}
	}
	return values, err
}

// readPEMFile returns the content of the file's blocks, of which there is at least one.
func readPEMFile(path, blockType string) ([][]byte, error) {
	blocks, err := readPEMBlocks(path, blockType)
	return getBlockContents(blocks), err
}

func getBlockContents(blocks []*pem.Block) (contents [][]byte) {
	for _, block := range blocks {
		contents = append(contents, block.Bytes)
	}
	return contents
}

func readPEMBlocks(path, blockType string) (blocks []*pem.Block, err error) {
	readFile := readPrivateFile
	if blockType == pemCertificate || blockType == pemPublicKey {
		readFile = os.ReadFile
	}
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(data); block != nil && block.Type == blockType; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	// pem.Decode skips a damaged block, which would silently drop a key.
	if len(blocks) == 0 || len(blocks) != bytes.Count(data, []byte("-----BEGIN")) {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q, or several, and no other or damaged one", path, blockType)
	}
	return blocks, nil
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
		if err := ReplaceFile(filepath.Join(secretsDirectory, name), data, 0o600); err != nil {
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
		files[nodes[index].Name+nodeFileExtension], err = issueNodeFile(authority, &nodes[index])
		if err != nil {
			return nil, err
		}
	}
	files[lastNodeIDFile] = encodeLastNodeID(nodes)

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
