package config

import (
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"zuhra.academy/classroom/internal/auth"
)

const (
	// proofKeyHeader is a PEM header of the ticket key in use, from the first rotation on. It has the auth.ProofKey in hexadecimal.
	proofKeyHeader = "Proof-Key"
	// proofKeyFile exists only on a machine that has a floor node, and lacks the whole ticket key.
	proofKeyFile = "proof.key"
	pemProofKey  = "CLASSROOM PROOF KEY"
)

// newTicketSealer returns a sealer with keys, and with the proof key in the header of the first.
func newTicketSealer(keys []*pem.Block) (*auth.TicketSealer, error) {
	sealer, err := auth.NewTicketSealer(getBlockContents(keys)...)
	if err != nil {
		return nil, err
	}
	proofKey, err := hex.DecodeString(keys[0].Headers[proofKeyHeader])
	if err != nil {
		return nil, fmt.Errorf("header %s: %w", proofKeyHeader, err)
	}
	return sealer, sealer.SetProofKey(proofKey)
}

// getInheritedHeaders returns the PEM headers for the successor of the first of the ticket keys.
func getInheritedHeaders(keys []*pem.Block) (map[string]string, error) {
	sealer, err := newTicketSealer(keys)
	if err != nil {
		return nil, err
	}
	if !sealer.CanSign() {
		return nil, auth.ErrRelayKey
	}
	headers := map[string]string{proofKeyHeader: hex.EncodeToString(sealer.GetProofKey().EncodeKey())}
	maps.Copy(headers, keys[0].Headers)
	return headers, nil
}

// LoadProofKey reads the whole ticket key or, without that, the file that a floor node's machine gets in its place.
func (c *Cluster) LoadProofKey() (*auth.ProofKey, error) {
	sealer, err := loadTicketSealer(c.getSecretPath(ticketKeyFile))
	if err == nil && sealer.CanSign() {
		return sealer.GetProofKey(), nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	keys, err := parsePEMFile(c.getSecretPath(proofKeyFile), pemProofKey, auth.NewProofKey)
	if err != nil {
		return nil, fmt.Errorf("%w; export this machine again", err)
	}
	return keys[0], nil
}

// exportProofKey writes proofKeyFile to directory if nodes need it, and otherwise deletes it.
func (c *Cluster) exportProofKey(directory string, nodes []Node) error {
	path := filepath.Join(directory, proofKeyFile)
	if c.isOperatorDirectory(directory) {
		return nil
	}
	if needsTicketSigningKey(nodes) || !slices.ContainsFunc(nodes, func(n Node) bool { return n.Role == RoleFloor }) {
		return os.RemoveAll(path)
	}
	key, err := c.LoadProofKey()
	if err != nil {
		return err
	}
	return writePEMFile(path, pemProofKey, [][]byte{key.EncodeKey()})
}

// GetProofKey returns nil for a node that has only relay keys, or no ticket key yet.
func (s *Secrets) GetProofKey() *auth.ProofKey {
	if s.Tickets == nil {
		return s.floorProofKey
	}
	return s.Tickets.GetProofKey()
}
