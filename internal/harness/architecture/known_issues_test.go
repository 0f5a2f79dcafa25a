package architecture

import (
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

var (
	knownIssuePattern      = regexp.MustCompile(`(?m)^\*\*(K\d+)\.`)
	expectedFailurePattern = regexp.MustCompile(`[eE]xpectFailure\(`)
	quotedBugPattern       = regexp.MustCompile(`"(K\d+)"`)
)

func TestKnownIssuesAreTheExpectedFailures(t *testing.T) {
	listed, marked := make(map[string]bool), make(map[string]bool)
	for _, text := range readDocuments(t, moduleRoot+"/docs/known-issues.md") {
		for _, match := range knownIssuePattern.FindAllStringSubmatch(text, -1) {
			listed[match[1]] = true
		}
	}
	for _, directory := range listDirectories(t) {
		paths, err := filepath.Glob(filepath.Join(moduleRoot, directory, "*[._]test.*"))
		if err != nil {
			t.Fatal(err)
		}
		for _, path := range paths {
			if text := readDocuments(t, path)[path]; expectedFailurePattern.MatchString(text) {
				for _, match := range quotedBugPattern.FindAllStringSubmatch(text, -1) {
					marked[match[1]] = true
				}
			}
		}
	}
	if !maps.Equal(listed, marked) {
		t.Errorf("docs/known-issues.md lists %v, but tests expect failures of %v",
			slices.Sorted(maps.Keys(listed)), slices.Sorted(maps.Keys(marked)))
	}
}
