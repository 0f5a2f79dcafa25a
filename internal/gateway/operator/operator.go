// Package operator serves the operator's page. It is static, and reads GET /v1/status with the admin
// token that the operator gives it.
package operator

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

// Path is where a gateway serves the page.
const Path = "/operator/"

//go:embed page
var files embed.FS

// NewHandler returns the handler of Path and the files below it.
func NewHandler() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, request, files, path.Join("page", strings.TrimPrefix(request.URL.Path, Path)))
	})
}
