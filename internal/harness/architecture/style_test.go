package architecture

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"testing"
)

// findHiddenAssignments returns the if and switch statements whose header assigns to anything but a plain variable.
// A reader who looks for changes of state overlooks those.
func findHiddenAssignments(t *testing.T, path string, source any) (positions []token.Position) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for node := range ast.Preorder(file) {
		var header ast.Stmt
		switch statement := node.(type) {
		case *ast.IfStmt:
			header = statement.Init
		case *ast.SwitchStmt:
			header = statement.Init
		}
		var targets []ast.Expr
		switch statement := header.(type) {
		case *ast.AssignStmt:
			targets = statement.Lhs
		case *ast.IncDecStmt:
			targets = []ast.Expr{statement.X}
		}
		if slices.ContainsFunc(targets, func(target ast.Expr) bool { _, isVariable := target.(*ast.Ident); return !isVariable }) {
			positions = append(positions, fileSet.Position(header.Pos()))
		}
	}
	return positions
}

func TestNoHeaderAssignsToAField(t *testing.T) {
	for _, directory := range listDirectories(t) {
		paths, err := filepath.Glob(filepath.Join(moduleRoot, directory, "*.go"))
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			for _, position := range findHiddenAssignments(t, path, nil) {
				t.Errorf("%s: move the assignment out of the statement's header", position)
			}
		}
	}
}

func TestHiddenAssignmentsAreDetected(t *testing.T) {
	for statement, expectedCount := range map[string]int{
		"if s.count = 1; ok {}": 1, "if s.count++; ok {}": 1, "switch a, s[0] = 1, 2; {}": 1, "if count = s.count; ok {}": 0,
	} {
		if count := len(findHiddenAssignments(t, "", "package p; func f() { "+statement+" }")); count != expectedCount {
			t.Errorf("%q: %d findings, expected %d", statement, count, expectedCount)
		}
	}
}
