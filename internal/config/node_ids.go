package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

// lastNodeIDFile, in the secrets directory, outlasts the deletion of a revoked node's key.
const lastNodeIDFile = "last-node-id"

// readLastNodeID returns 0 without lastNodeIDFile.
func (c *Cluster) readLastNodeID() (lastID link.NodeID, err error) {
	path := c.getSecretPath(lastNodeIDFile)
	recorded, err := os.ReadFile(path)
	if err == nil {
		_, err = fmt.Sscanf(string(recorded), "%d", &lastID)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("read the highest issued node ID from %s: %w", path, err)
	}
	return lastID, nil
}

// findLastIssuedID returns the highest ID in lastNodeIDFile and in the node certificates. Those of removed nodes count,
// because running classes and clients may still name them.
func (c *Cluster) findLastIssuedID() (lastID link.NodeID, err error) {
	if lastID, err = c.readLastNodeID(); err != nil {
		return 0, err
	}
	// The pattern is valid.
	names, _ := fs.Glob(os.DirFS(c.SecretsDirectory), "*"+nodeFileExtension)
	for _, name := range names {
		certificate, err := tls.LoadX509KeyPair(c.getSecretPath(name), c.getSecretPath(name))
		if err != nil {
			continue
		}
		if id, err := auth.GetNodeID(certificate.Leaf); err == nil {
			lastID = max(lastID, id)
		}
	}
	return lastID, nil
}

func encodeLastNodeID(nodes []Node) []byte {
	var lastID link.NodeID
	for _, node := range nodes {
		lastID = max(lastID, node.ID)
	}
	return fmt.Appendf(nil, "%d\n", lastID)
}

// setLastNodeID sets Cluster.LastNodeID in a valid cluster file. A new field precedes the list of nodes, so that a deletion of the
// last entry does not take it along.
func setLastNodeID(document *ast.File, id link.NodeID) error {
	const key = "last_node_id"
	root, isMapping := SelectContent(document).Docs[0].Body.(*ast.MappingNode)
	if !isMapping {
		return fmt.Errorf("cannot set %s: expected a plain mapping at the top of the cluster file", key)
	}
	parsed, err := parser.ParseBytes(fmt.Appendf(nil, "%s: %d", key, id), 0)
	if err != nil {
		return err
	}
	field := parsed.Docs[0].Body.(*ast.MappingNode).Values[0]
	findField := func(name string) int {
		return slices.IndexFunc(root.Values, func(other *ast.MappingValueNode) bool { return other.Key.GetToken().Value == name })
	}
	if index := findField(key); index >= 0 {
		// SetComment never fails.
		_ = field.Value.SetComment(root.Values[index].Value.GetComment())
		return root.Values[index].Replace(field.Value)
	}
	field.AddColumn(root.Values[0].Key.GetToken().Position.Column - 1)
	root.Values = slices.Insert(root.Values, max(findField("nodes"), 0), field)
	return nil
}
