// Package architecture holds the tests of the whole source tree: import directions, style and documents.
package architecture

import (
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	modulePrefix = "zuhra.academy/classroom/"
	moduleRoot   = "../../.."
)

// Packages are named by their directory, without "internal/". Each name includes its subdirectories.
var (
	// Roles talk only through messages.
	roles = []string{"core", "relay", "floor/replica", "gateway", "recorder"}
	// logicPackages run in the simulator, so they have no goroutine, socket, file or global randomness.
	logicPackages = []string{
		"api/status", "class", "codec", "core", "fanout", "floor", "-floor/replica", "link", "participant", "placement", "relay",
		"recorder", "-recorder/archive", "recording", "membership", "selection", "stamping", "stream", "timeline", "view", "wire",
	}
	ioPackages = []string{
		"net", "os", "sync", "syscall", "context", "crypto/rand", "golang.org/x/sys", "golang.org/x/net", "golang.org/x/sync",
	}
	// driverPackages do I/O on behalf of logic.
	driverPackages = []string{"transport", "node", "floor/replica", "gateway", "bridge", "config", "auth", "dev/cluster", "client",
		"recorder/archive"}
	productionPackages = []string{"cmd/classroom", "cmd/classroom-wasm", "client"}
)

// importGraph maps each package of the module to its direct imports, tests excluded.
type importGraph map[string][]string

func shortenPath(path string) string {
	if relative, isLocal := strings.CutPrefix(path, modulePrefix); isLocal {
		return strings.TrimPrefix(relative, "internal/")
	}
	return path
}

// listDirectories returns the module's source directories, relative to moduleRoot.
func listDirectories(t *testing.T) (directories []string) {
	err := fs.WalkDir(os.DirFS(moduleRoot), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.IsDir() || path == "." {
			return err
		}
		if name := entry.Name(); name[0] == '.' || slices.Contains([]string{"node_modules", "testdata", "journal"}, name) {
			return fs.SkipDir
		}
		directories = append(directories, path)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return directories
}

func loadImportGraph(t *testing.T) importGraph {
	context := build.Default
	context.UseAllFiles = true
	graph := make(importGraph)
	for _, directory := range listDirectories(t) {
		// A directory without Go files gives an error and no imports.
		imported, _ := context.ImportDir(filepath.Join(moduleRoot, directory), 0)
		name := shortenPath(modulePrefix + directory)
		for _, importPath := range imported.Imports {
			graph[name] = append(graph[name], shortenPath(importPath))
		}
	}
	return graph
}

// matchesPrefix reports whether name is one of prefixes or lies below one. A prefix after "-" is an exception.
func matchesPrefix(name string, prefixes []string) (isMatch bool) {
	for _, prefix := range prefixes {
		if directory, isException := strings.CutPrefix(prefix, "-"); name == directory || strings.HasPrefix(name, directory+"/") {
			isMatch = !isException
		}
	}
	return isMatch
}

// findChain returns a chain of imports through the module's packages from start to a forbidden package.
func (g importGraph) findChain(start string, forbidden []string, visited map[string]bool) []string {
	for _, next := range g[start] {
		if matchesPrefix(next, forbidden) {
			return []string{start, next}
		}
		if !visited[next] {
			visited[next] = true
			if chain := g.findChain(next, forbidden, visited); chain != nil {
				return append([]string{start}, chain...)
			}
		}
	}
	return nil
}

func (g importGraph) findViolations() (violations []string) {
	forbidImports := func(rule string, packages, forbidden []string) {
		for _, name := range slices.Sorted(maps.Keys(g)) {
			if chain := g.findChain(name, forbidden, make(map[string]bool)); chain != nil && matchesPrefix(name, packages) {
				violations = append(violations, rule+": "+strings.Join(chain, " -> "))
			}
		}
	}
	for _, role := range roles {
		others := slices.DeleteFunc(slices.Clone(roles), func(other string) bool { return other == role })
		forbidImports("a role imports another", []string{role}, others)
	}
	forbidImports("a client imports a server role", []string{"client", "cmd/classroom-wasm"}, roles)
	forbidImports("the browser imports the control plane", []string{"cmd/classroom-wasm"}, []string{"floor", "placement"})
	forbidImports("the browser imports a server", []string{"cmd/classroom-wasm"}, []string{"fanout", "-fanout/feed", "transport"})
	forbidImports("the formats of the API import a client", []string{"api", "-api/dial"}, []string{"participant", "stream", "transport"})
	forbidImports("the formats of the API import a server", []string{"api", "-api/dial"}, []string{"auth", "config", "floor"})
	forbidImports("logic imports I/O", logicPackages, slices.Concat(ioPackages, driverPackages))
	forbidImports("production code imports the test harness", productionPackages, []string{"harness"})
	return violations
}

func TestImportDirections(t *testing.T) {
	graph := loadImportGraph(t)
	for _, name := range slices.Concat(roles, logicPackages, driverPackages, productionPackages) {
		if graph[strings.TrimPrefix(name, "-")] == nil {
			t.Errorf("the rules name package %s, which does not exist", name)
		}
	}
	for _, violation := range graph.findViolations() {
		t.Error(violation)
	}
}

func TestEachRuleDetectsAViolation(t *testing.T) {
	for expected, graph := range map[string]importGraph{
		"a role imports another: relay -> helper -> core":                    {"relay": {"helper"}, "helper": {"core"}},
		"a client imports a server role: client -> gateway":                  {"client": {"gateway"}},
		"the browser imports the control plane: cmd/classroom-wasm -> floor": {"cmd/classroom-wasm": {"floor"}},
		"the browser imports a server: cmd/classroom-wasm -> fanout":         {"cmd/classroom-wasm": {"fanout/feed", "fanout"}},
		"logic imports I/O: stream/erasure -> sync/atomic":                   {"stream/erasure": {"slices", "sync/atomic"}},
		"production code imports the test harness: client -> harness/sim":    {"client": {"harness/sim"}},
	} {
		if violations := graph.findViolations(); !slices.Equal(violations, []string{expected}) {
			t.Errorf("violations = %q, expected %q", violations, expected)
		}
	}
}
