package web

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	translationNamePattern = regexp.MustCompile(`^[a-z]{2,3}(-[a-z0-9]{2,8})*\.json$`)
	placeholderPattern     = regexp.MustCompile(`\{\w+\}`)
)

// addTranslations serves each JSON file of directory below /locales/, and lists their versioned URLs in the page. A student's
// browser then fetches its language together with the page's script.
func (h handler) addTranslations(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return fmt.Errorf("read the translations: %w", err)
	}
	var english map[string]string
	// A binary without the browser client has no English strings to compare with.
	_ = json.Unmarshal(h.assets["/locales/en.json"].content, &english)
	var urls []string
	for _, entry := range entries {
		name, path := strings.ReplaceAll(strings.ToLower(entry.Name()), "_", "-"), filepath.Join(directory, entry.Name())
		if !strings.HasSuffix(name, ".json") {
			continue
		}
		if !translationNamePattern.MatchString(name) {
			return fmt.Errorf("translation %s: expected a language tag as its name, such as ur.json or pt-BR.json", path)
		}
		content, err := readTranslation(path, english)
		if err != nil {
			return fmt.Errorf("translation %s: %w", path, err)
		}
		url := "/locales/" + name
		h.replaceAsset(url, content)
		urls = append(urls, url[1:]+"?v="+h.assets[url].etag[1:1+versionSize])
	}
	if page, exists := h.assets["/index.html"]; exists {
		tag := `<html data-translations="` + strings.Join(urls, " ") + `"`
		h.replaceAsset("/index.html", bytes.Replace(page.content, []byte("<html"), []byte(tag), 1))
	}
	return nil
}

// readTranslation returns the file as compact JSON. Missing and unknown keys are allowed, so that a file outlasts a release.
func readTranslation(path string, english map[string]string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var translation map[string]string
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &translation); err != nil {
		return nil, fmt.Errorf("expected a JSON object of strings: %w", err)
	}
	if direction, isSet := translation["direction"]; isSet && direction != "ltr" && direction != "rtl" {
		return nil, fmt.Errorf(`"direction" is %q, expected "ltr" or "rtl"`, direction)
	}
	for key, original := range english {
		expected := placeholderPattern.FindAllString(original, -1)
		for _, placeholder := range placeholderPattern.FindAllString(translation[key], -1) {
			if !slices.Contains(expected, placeholder) {
				return nil, fmt.Errorf("%q has the placeholder %s, expected only %v", key, placeholder, expected)
			}
		}
	}
	return json.Marshal(translation)
}
