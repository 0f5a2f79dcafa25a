package main

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestNoExampleBindsTheDebugPortToEveryAddress(t *testing.T) {
	openBinding := regexp.MustCompile(`debug[-_]address.{0,60}(0\.0\.0\.0|\[::\]):\d+`)
	for _, pattern := range []string{"../../deploy/*", "../../docs/*.md"} {
		for _, path := range requireValue(filepath.Glob(pattern)) {
			if match := openBinding.Find(requireValue(os.ReadFile(path))); match != nil {
				t.Errorf("%s has %q, expected a loopback or private address", path, match)
			}
		}
	}
}
