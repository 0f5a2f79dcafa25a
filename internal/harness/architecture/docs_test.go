package architecture

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// People read the README and each guide from start to end, so their lengths are limited.
const (
	maxReadmeWordCount = 700
	maxGuideWordCount  = 4000
)

// referencePages are for look-up, and have no word limit. Every other page in docs/ is a guide.
var referencePages = []string{
	"api.md", "glossary.md", "guarantees.md", "known-issues.md", "limits.md", "performance.md", "protocol.md", "targets.md", "transport.md",
}

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	linkPattern        = regexp.MustCompile(`\]\(([^)#:\s]*)(?:#([^)]*))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
	sourcePathPattern  = regexp.MustCompile("(?:`(\\w+)`\\s(?:in|of)\\s)?`([a-z][a-z-]*/[a-z_/-]+\\.(?:go|ts))`")
)

// readDocuments returns the text of the Markdown files that match pattern, by path.
func readDocuments(t *testing.T, pattern string) map[string]string {
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("%s matches no file: %v", pattern, err)
	}
	documents := make(map[string]string)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		documents[path] = string(text)
	}
	return documents
}

func hasAnchor(document, anchor string) bool {
	headings := headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(document, ""), -1)
	return slices.ContainsFunc(headings, func(heading []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-") == anchor
	})
}

func TestEveryLinkInTheArchiveResolves(t *testing.T) {
	outputDirectory := t.TempDir()
	command := exec.CommandContext(t.Context(), "make", "-C", moduleRoot, "dist-files", "DIST="+outputDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("make dist-files: %v\n%s", err, output)
	}
	documents := readDocuments(t, outputDirectory+"/classroom/*.md")
	maps.Copy(documents, readDocuments(t, outputDirectory+"/classroom/*/*.md"))
	maps.Copy(documents, readDocuments(t, outputDirectory+"/classroom/journal/*/*.md"))
	for path, text := range documents {
		for _, link := range linkPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1) {
			target, anchor := path, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(path), link[1])
			}
			if _, err := os.Stat(target); err != nil || anchor != "" && !hasAnchor(documents[target], anchor) {
				t.Errorf("%s: the link %s has no target", strings.TrimPrefix(path, outputDirectory+"/classroom/"), link[0][1:])
			}
		}
	}
}

func TestReadmeAndGuidesAreShort(t *testing.T) {
	for pattern, maxWordCount := range map[string]int{"/README.md": maxReadmeWordCount, "/docs/*.md": maxGuideWordCount} {
		for path, text := range readDocuments(t, moduleRoot+pattern) {
			if wordCount := len(strings.Fields(text)); wordCount > maxWordCount && !slices.Contains(referencePages, filepath.Base(path)) {
				t.Errorf("%s has %d words, expected at most %d", path, wordCount, maxWordCount)
			}
		}
	}
}

func TestManualNamesExistingSources(t *testing.T) {
	for path, text := range readDocuments(t, moduleRoot+"/docs/*.md") {
		for _, source := range sourcePathPattern.FindAllStringSubmatch(text, -1) {
			code, err := os.ReadFile(filepath.Join(moduleRoot, "internal", source[2]))
			if err != nil {
				code, err = os.ReadFile(filepath.Join(moduleRoot, source[2]))
			}
			if err != nil || !strings.Contains(string(code), source[1]) {
				t.Errorf("%s names %s, which does not exist", path, source[0])
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for directory, pattern := range map[string]string{moduleRoot + "/docs/": "*.md", moduleRoot + "/journal/": "*/*.md"} {
		index := readDocuments(t, directory+"README.md")[directory+"README.md"]
		for path := range readDocuments(t, directory+pattern) {
			if name := strings.TrimPrefix(path, directory); name != "README.md" && !strings.Contains(index, "]("+name+")") {
				t.Errorf("%sREADME.md has no link to %s", directory, name)
			}
		}
	}
}
