package client

import (
	"bytes"
	"flag"
	"fmt"
	"go/ast"
	"go/doc"
	"go/format"
	"go/parser"
	"go/printer"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var isUpdating = flag.Bool("update", false, "rewrite the comments in aliases.go")

const aliasesHeader = "// The comments in this file are copied from the aliased types by: go test ./client -run Aliases -update\n\n"

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// describeType returns the comment, the exported fields and the methods of a type, because go doc follows no alias.
func describeType(alias, packageName, name string) string {
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, path := range requireValue(filepath.Glob(filepath.Join("../internal", packageName, "*.go"))) {
		if !strings.HasSuffix(path, "_test.go") {
			files = append(files, requireValue(parser.ParseFile(fileSet, path, nil, parser.ParseComments)))
		}
	}
	types := requireValue(doc.NewFromFiles(fileSet, files, packageName)).Types
	described := types[slices.IndexFunc(types, func(candidate *doc.Type) bool { return candidate.Name == name })]
	var code bytes.Buffer
	config := printer.Config{Mode: printer.UseSpaces, Tabwidth: 4}
	requireValue(0, config.Fprint(&code, fileSet, described.Decl))
	for _, method := range described.Methods {
		code.WriteString("\n")
		requireValue(0, config.Fprint(&code, fileSet, method.Decl))
	}
	text := alias + strings.TrimPrefix(described.Doc, name)
	if !strings.HasPrefix(described.Doc, name+" ") {
		text = strings.TrimSpace(fmt.Sprintf("%s is %s.%s.\n%s", alias, packageName, name, described.Doc)) + "\n"
	}
	text += "\n\t" + strings.ReplaceAll(regexp.MustCompile(" +`json:.*`").ReplaceAllString(code.String(), ""), "\n", "\n\t")
	return "// " + strings.ReplaceAll(text, "\n", "\n// ")
}

func TestAliasesDocumentTheirCurrentFields(t *testing.T) {
	actual := string(requireValue(os.ReadFile("aliases.go")))
	expected := aliasesHeader + regexp.MustCompile(`(?ms)^package client$.*?^\)$`).FindString(actual)
	for _, match := range regexp.MustCompile(`(?m)^type (\w+) = (\w+)\.(\w+)$`).FindAllStringSubmatch(actual, -1) {
		expected += "\n\n" + describeType(match[1], match[2], match[3]) + "\n" + match[0]
	}
	expected = string(requireValue(format.Source([]byte(expected))))
	if *isUpdating {
		requireValue(0, os.WriteFile("aliases.go", []byte(expected), 0o600))
	} else if actual != expected {
		t.Error("aliases.go is stale; run: go test ./client -run Aliases -update")
	}
	for _, path := range requireValue(filepath.Glob("*.go")) {
		ast.Inspect(requireValue(parser.ParseFile(token.NewFileSet(), path, nil, 0)), func(node ast.Node) bool {
			if spec, isType := node.(*ast.TypeSpec); isType && spec.Assign.IsValid() && path != "aliases.go" {
				t.Errorf("%s declares the alias %s, expected it in aliases.go", path, spec.Name)
			}
			return true
		})
	}
}
