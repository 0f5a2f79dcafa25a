package config

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"

	"zuhra.academy/classroom/internal/auth"
)

// unsetAddressPattern replaces the encoder's omitzero, which ignores unexported fields and so would omit
// every netip.AddrPort.
var unsetAddressPattern = regexp.MustCompile(`(?m)^ +\w+_address: ""\n`)

// Load reads and validates the cluster file at path.
func Load(path string) (*Cluster, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	cluster, err := parseCluster(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, directory := range []*string{&cluster.SecretsDirectory, &cluster.DataDirectory, &cluster.TranslationDirectory} {
		if *directory != "" && !filepath.IsAbs(*directory) {
			*directory, err = filepath.Abs(filepath.Join(filepath.Dir(path), *directory))
			if err != nil {
				return nil, err
			}
		}
	}
	return cluster, nil
}

// Save validates c and writes it to path.
func (c *Cluster) Save(path string) error {
	if err := c.Validate(); err != nil {
		return err
	}
	data, err := encodeYAML(c)
	if err != nil {
		return err
	}
	return ReplaceFile(path, data, 0o644)
}

func encodeYAML(value any) ([]byte, error) {
	data, err := yaml.MarshalWithOptions(value, yaml.IndentSequence(true))
	return unsetAddressPattern.ReplaceAll(data, nil), err
}

func parseCluster(data []byte) (*Cluster, error) {
	root, err := ParseYAML(data, "the fields floor and nodes")
	if err != nil {
		return nil, describeYAMLError(nil, err)
	}
	if err := validateTextFields(root); err != nil {
		return nil, err
	}
	detachValueTokens(root)
	var cluster Cluster
	if err := yaml.NodeToValue(root, &cluster, yaml.Strict()); err != nil {
		return nil, describeYAMLError(root, err)
	}
	var invalid *fieldError
	if errors.As(cluster.Validate(), &invalid) {
		return nil, fmt.Errorf("line %d: %w", findLine(root, invalid.path), invalid)
	}
	return &cluster, nil
}

// The decoder would read 1.825 as 1, and 0365 as the octal 245, in these fields.
var (
	integerFields  = []string{"retention_days", "member_timeout_seconds", "viewers_per_worker", "id", "worker_count", "egress_mbps"}
	decimalPattern = regexp.MustCompile(`^[-+]?(0|[1-9][0-9_]*)$`)
)

// validateTextFields parses addresses, fingerprints and integers before the decoder does, because the decoder
// reports errors of encoding.TextUnmarshaler without a position.
func validateTextFields(root ast.Node) error {
	for _, node := range ast.Filter(ast.MappingValueType, root) {
		field := node.(*ast.MappingValueNode)
		content := field.Value
		if anchor, isAnchor := content.(*ast.AnchorNode); isAnchor && anchor.Value != nil {
			content = anchor.Value
		}
		if _, isScalar := content.(ast.ScalarNode); !isScalar || content.Type() == ast.AliasType {
			continue
		}
		key, value := field.Key.GetToken().Value, content.GetToken().Value
		var err error
		if key == "fingerprint" {
			err = new(auth.Fingerprint).UnmarshalText([]byte(value))
		} else if _, parseErr := netip.ParseAddrPort(value); parseErr != nil && strings.HasSuffix(key, "_address") {
			err = errors.New("expected an IP address and a port, such as 10.0.0.1:7000")
		} else if slices.Contains(integerFields, key) && strings.ContainsAny(value, "0123456789.") && !decimalPattern.MatchString(value) {
			err = errors.New("expected a decimal integer without a fraction or a leading zero")
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", field.Key.GetToken().Position.Line, newFieldError(getPath(field.Value), value, "%s", err))
		}
	}
	return nil
}

// detachValueTokens keeps the decoding linear in the file's size. For each address and fingerprint, the
// decoder visits every token that is linked to the value's, which took 37 s for 1,000 nodes.
func detachValueTokens(root ast.Node) {
	for _, node := range ast.Filter(ast.StringType, root) {
		node.GetToken().Prev, node.GetToken().Next = nil, nil
	}
}

// describeYAMLError adds the line, the field and the value to an error of the YAML library.
func describeYAMLError(root ast.Node, err error) error {
	var positioned yaml.Error
	if !errors.As(err, &positioned) || positioned.GetToken() == nil {
		return err
	}
	token := positioned.GetToken()
	if node := findNode(root, func(n ast.Node) bool { return n.GetToken() == token }); node != nil {
		return fmt.Errorf("line %d: %s: at %q: %s", token.Position.Line, getPath(node), token.Value, positioned.GetMessage())
	}
	return fmt.Errorf("line %d: %s", token.Position.Line, positioned.GetMessage())
}

// findLine returns the line of the field at path, or of its nearest ancestor that is in the file.
func findLine(root ast.Node, path string) int {
	for ; path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
		if node := findNode(root, func(n ast.Node) bool { return getPath(n) == path }); node != nil {
			return node.GetToken().Position.Line
		}
	}
	return 1
}

func getPath(node ast.Node) string { return strings.TrimPrefix(node.GetPath(), "$.") }

// nodeFinder is an ast.Visitor that stores the first matching node.
type nodeFinder struct {
	matches func(ast.Node) bool
	found   ast.Node
}

func (f *nodeFinder) Visit(node ast.Node) ast.Visitor {
	if f.found == nil && node != nil && f.matches(node) {
		f.found = node
	}
	return f
}

func findNode(root ast.Node, matches func(ast.Node) bool) ast.Node {
	finder := nodeFinder{matches: matches}
	ast.Walk(&finder, root)
	return finder.found
}
