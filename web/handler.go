// Package web serves the browser client from assets that `make web-build` compiles into dist.
package web

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/hex"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// dist always holds a .gitignore, so the package compiles before the assets are built.
//
//go:embed all:dist
var embedded embed.FS

// contentTypes lists the extensions that are served. It is explicit because the host's MIME table
// varies, and browsers refuse scripts and WebAssembly of another type.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".wasm": "application/wasm",
	".ts":   "text/plain; charset=utf-8",
	".json": "application/json",
	".svg":  "image/svg+xml",
	// The page is installable.
	// The data files of PDF.js.
	".bcmap": "application/octet-stream",
	".icc":   "application/vnd.iccprofile",
	".pfb":   "application/octet-stream",
	".ttf":   "font/ttf",
}

// encodings lists the precompressed variants, smallest first. Browsers accept br only over HTTPS and
// on localhost.
var encodings = []struct{ name, suffix string }{{"br", ".br"}, {"gzip", ".gz"}}

// versionSize is the number of hexadecimal digits of an asset's SHA-256 digest that build/main.ts puts in
// the query parameter "v".
const versionSize = 32

// asset is one file of dist.
type asset struct {
	content []byte
	etag    string
}

type handler struct {
	// assets is keyed by URL path.
	assets map[string]asset
	// scriptDigest is that of the page's inline script, in base64.
	scriptDigest string
	getSettings  func() Settings
	// lastPage caches the page of the most recent settings.
	lastPage *atomic.Pointer[page]
}

// NewHandler returns a handler of the page at "/" and of its assets. It answers 503 if the binary was
// built without them. Directives that the caller has put in Content-Security-Policy precede its own.
// Unless translationDirectory is empty, the page is also offered in the languages of its files.
// getSettings is called for each request, so that a reload of the cluster file takes effect.
func NewHandler(translationDirectory string, getSettings func() Settings) (http.Handler, error) {
	loaded := loadAssets(embedded)
	loaded.getSettings = getSettings
	if translationDirectory == "" {
		return loaded, nil
	}
	return loaded, loaded.addTranslations(translationDirectory)
}

func newAsset(content []byte) asset {
	digest := sha256.Sum256(content)
	return asset{content: content, etag: `"` + hex.EncodeToString(digest[:versionSize/2]) + `"`}
}

// replaceAsset sets the content at the URL path name, and its compressed variant.
func (h handler) replaceAsset(name string, content []byte) {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	// A bytes.Buffer cannot fail.
	_, _ = writer.Write(content)
	_ = writer.Close()
	h.assets[name], h.assets[name+".gz"] = newAsset(content), newAsset(compressed.Bytes())
	delete(h.assets, name+".br")
}

func loadAssets(files fs.FS) handler {
	assets := map[string]asset{}
	// An embedded file system cannot fail to read what it lists.
	_ = fs.WalkDir(files, "dist", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			content, _ := fs.ReadFile(files, name)
			assets[strings.TrimPrefix(name, "dist")] = newAsset(content)
		}
		return err
	})
	_, script, _ := bytes.Cut(assets["/index.html"].content, []byte("<script>"))
	script, _, _ = bytes.Cut(script, []byte("</script>"))
	digest := sha256.Sum256(script)
	return handler{
		assets: assets, scriptDigest: base64.StdEncoding.EncodeToString(digest[:]),
		getSettings: func() Settings { return Settings{} }, lastPage: &atomic.Pointer[page]{},
	}
}

func (h handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := r.URL.Path
	// Some messengers encode the "#" of a join link, which makes its fragment a part of the path.
	if fragment, isEncoded := strings.CutPrefix(name, "/#"); isEncoded {
		http.Redirect(w, r, (&url.URL{Path: "/", Fragment: fragment}).String(), http.StatusFound)
		return
	}
	if name == "/" {
		name = "/index.html"
	}
	selected, exists := h.assets[name]
	if !exists && name == "/index.html" {
		http.Error(w, "this binary was built without the browser client: build it with `make build`", http.StatusServiceUnavailable)
		return
	}
	contentType, isServed := contentTypes[path.Ext(name)]
	if !exists || !isServed {
		http.Error(w, "There is no page at this address. Open the whole link that your academy sent you.", http.StatusNotFound)
		return
	}
	header, assets, page := w.Header(), h.assets, h.getPage()
	if name == "/index.html" {
		assets, selected = page.assets, page.assets[name]
	}
	accepted := strings.Split(strings.ReplaceAll(r.Header.Get("Accept-Encoding"), " ", ""), ",")
	for _, encoding := range encodings {
		if variant, ok := assets[name+encoding.suffix]; ok && slices.Contains(accepted, encoding.name) {
			selected = variant
			header.Set("Content-Encoding", encoding.name)
			break
		}
	}
	header.Set("Content-Type", contentType)
	header.Set("Content-Security-Policy", header.Get("Content-Security-Policy")+page.policy)
	header.Set("X-Content-Type-Options", "nosniff")
	// Other origins load the assets: a site that imports the library, a page through a CDN, and the page of a dead gateway.
	if name != "/index.html" {
		header.Set("Access-Control-Allow-Origin", "*")
	}
	header.Set("Vary", "Accept-Encoding")
	// A gateway of another release must not store its content under this version's URL.
	if version := r.URL.Query().Get("v"); len(version) == versionSize && strings.HasPrefix(h.assets[name].etag, `"`+version) {
		header.Set("Cache-Control", "public, max-age=31536000, immutable")
	} else {
		header.Set("Cache-Control", "no-cache")
	}
	header.Set("ETag", selected.etag)
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(selected.content))
}
