package web

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
)

func requestAsset(t *testing.T, h http.Handler, target string, header http.Header) *httptest.ResponseRecorder {
	t.Helper()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, http.NoBody)
	request.Header = header
	response := httptest.NewRecorder()
	h.ServeHTTP(response, request)
	return response
}

func TestHandlerSelectsAssetAndEncoding(t *testing.T) {
	h := loadAssets(fstest.MapFS{
		"dist/.gitignore":        {Data: []byte("*")},
		"dist/index.html":        {Data: []byte("page")},
		"dist/classroom.wasm":    {Data: []byte("identity")},
		"dist/classroom.wasm.br": {Data: []byte("br")},
		"dist/classroom.wasm.gz": {Data: []byte("gzip")},
	})
	for _, test := range []struct{ target, accepted, body, encoding, contentType string }{
		{"/", "br", "page", "", "text/html; charset=utf-8"},
		{"/classroom.wasm", "", "identity", "", "application/wasm"},
		{"/classroom.wasm", "gzip, deflate, br", "br", "br", "application/wasm"},
		{"/classroom.wasm", "gzip, br;q=0", "gzip", "gzip", "application/wasm"},
	} {
		response := requestAsset(t, h, test.target, http.Header{"Accept-Encoding": {test.accepted}})
		header := response.Header()
		if response.Body.String() != test.body || header.Get("Content-Encoding") != test.encoding ||
			header.Get("Content-Type") != test.contentType {
			t.Errorf("body = %q, header = %v, expected %+v", response.Body, header, test)
		}
		cached := http.Header{"Accept-Encoding": {test.accepted}, "If-None-Match": {header.Get("ETag")}}
		if code := requestAsset(t, h, test.target, cached).Code; code != http.StatusNotModified {
			t.Errorf("revalidation of %s: status = %d, expected 304", test.target, code)
		}
	}
	for _, target := range []string{"/.gitignore", "/classroom.wasm.br", "/missing.js"} {
		if reply := requestAsset(t, h, target, nil); reply.Code != http.StatusNotFound || !strings.Contains(reply.Body.String(), "link") {
			t.Errorf("GET %s: status = %d and body = %q, expected 404 with advice", target, reply.Code, reply.Body)
		}
	}
}

func TestHandlerRestoresAnEncodedFragment(t *testing.T) {
	if location := requestAsset(t, handler{}, "/%23token=a.b", nil).Header().Get("Location"); location != "/#token=a.b" {
		t.Errorf("Location = %q, expected /#token=a.b", location)
	}
}

func TestHandlerReportsMissingBuild(t *testing.T) {
	h := loadAssets(fstest.MapFS{"dist/.gitignore": {Data: []byte("*")}})
	if code := requestAsset(t, h, "/", nil).Code; code != http.StatusServiceUnavailable {
		t.Errorf("status = %d, expected 503", code)
	}
}

func TestHandlerCachesOnlyTheRequestedVersion(t *testing.T) {
	h := loadAssets(fstest.MapFS{"dist/page.js": {Data: []byte("abc")}, "dist/page.js.br": {Data: []byte("br")}})
	for target, expected := range map[string]string{
		"/page.js?v=ba7816bf8f01cfea414140de5dae2223": "public, max-age=31536000, immutable",
		"/page.js?v=ba7816bf8f0100000000000000000000": "no-cache",
		"/page.js": "no-cache",
	} {
		if value := requestAsset(t, h, target, http.Header{"Accept-Encoding": {"br"}}).Header().Get("Cache-Control"); value != expected {
			t.Errorf("GET %s: Cache-Control = %q, expected %q", target, value, expected)
		}
	}
}
