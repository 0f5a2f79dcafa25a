package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// maxGatewayMethodCount keeps one type from collecting the state of every feature, which small files would hide.
const maxGatewayMethodCount = 100

// countMethods adds the methods in one source file to counts, by the name of their receiver's type.
func countMethods(t *testing.T, path string, source any, counts map[string]int) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Recv != nil {
			name, _, _ := strings.Cut(strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*"), "[")
			counts[name]++
		}
	}
}

func TestNoTypeOfTheGatewayHasTooManyMethods(t *testing.T) {
	totalCount := 0
	for _, directory := range listDirectories(t) {
		if !matchesPrefix(directory, []string{"internal/gateway"}) {
			continue
		}
		paths, err := filepath.Glob(filepath.Join(moduleRoot, directory, "*.go"))
		if err != nil {
			t.Fatal(err)
		}
		counts := map[string]int{}
		for _, path := range paths {
			if !strings.HasSuffix(path, "_test.go") {
				countMethods(t, path, nil, counts)
			}
		}
		for name, count := range counts {
			totalCount += count
			if count > maxGatewayMethodCount {
				t.Errorf("type %s in %s has %d methods, expected at most %d", name, directory, count, maxGatewayMethodCount)
			}
		}
	}
	if totalCount == 0 {
		t.Error("the test has found no method below internal/gateway")
	}
}

func TestMethodsAreCountedByTheirType(t *testing.T) {
	counts := map[string]int{}
	countMethods(t, "", "package p; func f() {}; func (a) g() {}; func (x *a) h() {}; func (x *b[T]) i() {}", counts)
	if len(counts) != 2 || counts["a"] != 2 || counts["b"] != 1 {
		t.Errorf("counts = %v, expected 2 methods of a and 1 of b", counts)
	}
}
