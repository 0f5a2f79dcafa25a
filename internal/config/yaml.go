package config

import (
	"errors"
	"slices"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// invisibleCharacters handles the byte order mark of an editor, and the no-break spaces of text that was copied from a web page.
var invisibleCharacters = strings.NewReplacer("\ufeff", "", "\u00a0", " ")

// ParseYAML returns the one document of a file that people edit. It omits the keys without a value, so those keep their defaults.
func ParseYAML(data []byte, requiredContent string) (ast.Node, error) {
	file, err := parser.ParseBytes([]byte(invisibleCharacters.Replace(string(data))), 0)
	if err != nil {
		return nil, err
	}
	file.Docs = slices.DeleteFunc(file.Docs, func(document *ast.DocumentNode) bool { return document.Body == nil })
	if len(file.Docs) != 1 {
		return nil, errors.New("expected exactly one YAML document with " + requiredContent)
	}
	root := file.Docs[0].Body
	// The decoder panics on a tagged scalar in place of a list, which would end a node at its reload.
	if tags := ast.Filter(ast.TagType, root); len(tags) > 0 {
		return nil, &yaml.SyntaxError{Message: "YAML tags are not supported", Token: tags[0].GetToken()}
	}
	for _, node := range ast.Filter(ast.MappingType, root) {
		mapping := node.(*ast.MappingNode)
		mapping.Values = slices.DeleteFunc(mapping.Values, func(f *ast.MappingValueNode) bool { return f.Value.Type() == ast.NullType })
	}
	return root, nil
}
