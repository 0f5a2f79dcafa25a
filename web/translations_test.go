package web

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"
)

func loadTranslation(t testing.TB, name, content string) (handler, error) {
	directory := t.TempDir()
	if err := os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	h := loadAssets(fstest.MapFS{
		"dist/index.html":      {Data: []byte("<html>")},
		"dist/index.html.br":   {Data: []byte("without translations")},
		"dist/locales/en.json": {Data: []byte(`{"greeting": "Hello, {name}"}`)},
	})
	return h, h.addTranslations(directory)
}

func TestPageListsATranslationUnderItsVersion(t *testing.T) {
	h, err := loadTranslation(t, "pt_BR.json", "\ufeff"+`{"greeting": "Olá, {name}", "removed": ""}`)
	if err != nil {
		t.Fatal(err)
	}
	fetchPath := func(path string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", "br")
		h.ServeHTTP(response, request)
		return response
	}
	response := fetchPath("/" + regexp.MustCompile(`locales/pt-br.json\?v=\w+`).FindString(fetchPath("/").Body.String()))
	if !strings.Contains(response.Body.String(), "Olá") || !strings.Contains(response.Header().Get("Cache-Control"), "immutable") {
		t.Errorf("the translation is %q with headers %v, expected its text as immutable", response.Body, response.Header())
	}
}

func TestInvalidTranslationIsRefusedWithItsCause(t *testing.T) {
	for _, test := range []struct{ name, content, expected string }{
		{"urdu translation.json", `{}`, "language tag"},
		{"ur.json", `{"greeting": 1}`, "object of strings"},
		{"ur.json", `{"direction": "right"}`, `"ltr" or "rtl"`},
		{"ur.json", `{"greeting": "{naam}"}`, "{naam}"},
	} {
		_, err := loadTranslation(t, test.name, test.content)
		if err == nil || !strings.Contains(err.Error(), test.expected) || !strings.Contains(err.Error(), test.name) {
			t.Errorf("%s with %s: the error is %v, expected the file's name and %s", test.name, test.content, err, test.expected)
		}
	}
}
