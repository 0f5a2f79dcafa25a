package config

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/goccy/go-yaml"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// AddNodes issues certificates for a node of each role on machine, appends the nodes to the cluster
// file at path, and returns them. The rest of the file keeps its comments and relative paths.
func AddNodes(path string, machine Machine, nodeRoles []Role, firstPort uint16, relayWorkerCount int) ([]Node, error) {
	cluster, err := Load(path)
	if err != nil {
		return nil, err
	}
	authority, err := cluster.loadAuthority()
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	lastID, err := cluster.findLastIssuedID()
	if err != nil {
		return nil, err
	}
	lastID = max(lastID, cluster.LastNodeID)
	firstIndex, files := len(cluster.Nodes), make(map[string][]byte)
	for _, role := range nodeRoles {
		node, err := cluster.newNode(lastID, machine, role, firstPort, relayWorkerCount)
		if err == nil {
			files[node.Name+nodeFileExtension], err = issueNodeFile(authority, &node)
		}
		if err != nil {
			return nil, err
		}
		cluster.Nodes = append(cluster.Nodes, node)
	}
	files[lastNodeIDFile] = encodeLastNodeID(cluster.Nodes)
	added := cluster.Nodes[firstIndex:]
	data, err := appendNodes(path, added)
	if err != nil {
		return nil, err
	}
	if _, err := parseCluster(data); err != nil {
		return nil, fmt.Errorf("%s would become invalid: %w", path, err)
	}
	for name, content := range files {
		if err := ReplaceFile(cluster.getSecretPath(name), content, 0o600); err != nil {
			return nil, err
		}
	}
	return added, ReplaceFile(path, data, 0o644)
}

// newNode returns a node with an unused ID above lastID and an unused name, on the machine's next free ports.
func (c *Cluster) newNode(lastID link.NodeID, machine Machine, role Role, firstPort uint16, relayWorkerCount int) (Node, error) {
	nextPort := firstPort
	for _, other := range c.Nodes {
		lastID = max(lastID, other.ID)
		address := other.GetControlListenAddress().Addr()
		if other.Machine == machine.Name || address == machine.Address || address.IsLoopback() && machine.Address.IsLoopback() {
			nextPort = max(nextPort, 1+max(other.ControlAddress.Port(), other.MediaAddress.Port(), other.HTTPAddress.Port(),
				other.WebRTCAddress.Port(), other.DebugAddress.Port()))
		}
	}
	if lastID == math.MaxUint16 {
		return Node{}, fmt.Errorf("the highest node ID is %d, so none is left", lastID)
	}
	node := Node{ID: lastID + 1, Role: role}
	for number := len(c.GetNodes(role)) + 1; node.Name == "" || slices.ContainsFunc(c.Nodes, func(n Node) bool {
		return n.Name == node.Name
	}); number++ {
		node.Name = fmt.Sprintf("%s-%d", role, number)
	}
	node.assignMachine(machine, relayWorkerCount, func() netip.AddrPort {
		nextPort++
		return netip.AddrPortFrom(machine.Address, nextPort-1)
	})
	return node, nil
}

func appendNodes(path string, nodes []Node) ([]byte, error) {
	document, err := ParseDocument(path)
	if err != nil {
		return nil, err
	}
	added, err := encodeYAML(nodes)
	if err == nil {
		err = (&yaml.PathBuilder{}).Root().Child("nodes").Build().MergeFromReader(SelectContent(document), bytes.NewReader(added))
	}
	if err == nil {
		err = setLastNodeID(document, nodes[len(nodes)-1].ID)
	}
	return []byte(document.String()), err
}

func (c *Cluster) loadAuthority() (tls.Certificate, error) {
	certificate, err := os.ReadFile(c.getSecretPath(authorityCertificateFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := readPrivateFile(c.getSecretPath(authorityKeyFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReissueCertificate sets the fingerprint of node to that of a new certificate. writeKeyFile stores it in place of the old one.
func (c *Cluster) ReissueCertificate(node *Node) (writeKeyFile func() error, err error) {
	authority, err := c.loadAuthority()
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	content, err := issueNodeFile(authority, node)
	return func() error { return ReplaceFile(c.getSecretPath(node.Name+nodeFileExtension), content, 0o600) }, err
}

// issueNodeFile returns a new certificate and key for node, and sets its fingerprint.
func issueNodeFile(authority tls.Certificate, node *Node) ([]byte, error) {
	certificate, err := auth.NewNodeCertificate(authority, node.ID, time.Now())
	if err != nil {
		return nil, err
	}
	node.Fingerprint = auth.GetFingerprint(certificate.Leaf.Raw)
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	return slices.Concat(
		pem.EncodeToMemory(&pem.Block{Type: pemCertificate, Bytes: certificate.Leaf.Raw}),
		pem.EncodeToMemory(&pem.Block{Type: pemPrivateKey, Bytes: key}),
	), err
}

// ExportMachine writes the cluster file at path, and only the secrets that the machine's nodes need, to
// directory. It returns those nodes.
func ExportMachine(path, machine, directory string) ([]Node, error) {
	cluster, err := Load(path)
	if err != nil {
		return nil, err
	}
	nodes := slices.DeleteFunc(slices.Clone(cluster.Nodes), func(n Node) bool { return n.Machine != machine })
	if len(nodes) == 0 {
		return nil, fmt.Errorf("no node of %s has machine %q", path, machine)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	written, err := parseCluster(data)
	if err != nil {
		return nil, err
	}
	if !filepath.IsLocal(written.SecretsDirectory) {
		return nil, fmt.Errorf("secrets_directory is %q, expected a relative path below the cluster file's directory",
			written.SecretsDirectory)
	}
	secretsDirectory := filepath.Join(directory, written.SecretsDirectory)
	if err := os.MkdirAll(secretsDirectory, 0o700); err != nil {
		return nil, err
	}
	err = errors.Join(cluster.removeForeignSecrets(secretsDirectory, nodes), cluster.exportProofKey(secretsDirectory, nodes))
	if err != nil {
		return nil, err
	}
	for index := range nodes {
		for _, name := range cluster.listSecretFiles(&nodes[index]) {
			content, err := os.ReadFile(cluster.getSecretPath(name))
			if err == nil && name == ticketKeyFile && !needsTicketSigningKey(nodes) && !cluster.isOperatorDirectory(secretsDirectory) {
				content, err = cluster.encodeRelayKeyFile()
			}
			if err == nil {
				err = ReplaceFile(filepath.Join(secretsDirectory, name), content, 0o600)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	if slices.ContainsFunc(nodes, func(n Node) bool { return n.Role == RoleGateway }) {
		ownKeys, err := cluster.readOwnTokenKeys()
		if err == nil {
			err = writePEMFile(filepath.Join(secretsDirectory, ownTokenKeyFile), pemPublicKey, ownKeys)
		}
		if err != nil {
			return nil, err
		}
	}
	return nodes, ReplaceFile(filepath.Join(directory, FileName), data, 0o644)
}

// removeForeignSecrets deletes the keys that an earlier export left in directory, and that none of nodes needs, also those that the
// cluster directory has lost since. It leaves the cluster's own directory, and any other with the authority's key, as it is.
func (c *Cluster) removeForeignSecrets(directory string, nodes []Node) error {
	entries, err := os.ReadDir(directory)
	if err != nil || c.isOperatorDirectory(directory) {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		_, statErr := os.Stat(c.getSecretPath(name))
		isSecret := statErr == nil || slices.Contains([]string{nodeFileExtension, ".key"}, filepath.Ext(name))
		isNeeded := name == proofKeyFile || slices.ContainsFunc(nodes, func(n Node) bool {
			return slices.Contains(append(c.listSecretFiles(&n), filepath.Base(n.TLSCertificate), filepath.Base(n.TLSKey)), name)
		})
		if !entry.IsDir() && isSecret && !isNeeded {
			if err := os.Remove(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// isOperatorDirectory reports whether directory is the cluster's own secrets directory, or another with the authority's key.
func (c *Cluster) isOperatorDirectory(directory string) bool {
	source, sourceErr := os.Stat(c.SecretsDirectory)
	target, targetErr := os.Stat(directory)
	_, keyErr := os.Stat(filepath.Join(directory, authorityKeyFile))
	return keyErr == nil || sourceErr == nil && targetErr == nil && os.SameFile(source, target)
}

func (c *Cluster) listSecretFiles(n *Node) []string {
	names := []string{authorityCertificateFile, n.Name + nodeFileExtension}
	if n.Role != RoleFloor {
		names = append(names, ticketKeyFile)
	}
	if n.Role == RoleGateway {
		names = append(names, tokenPublicKeyFile)
	}
	if n.Role == RoleGateway && c.WebhookURL != "" {
		names = append(names, webhookKeyFile)
	}
	// Files with absolute paths belong to the machine, such as those of an ACME client.
	return append(names, slices.DeleteFunc([]string{n.TLSCertificate, n.TLSKey}, func(name string) bool {
		return name == "" || filepath.IsAbs(name)
	})...)
}
