package api

import "net/http"

// SetHeaders sets the headers that HTTP expects with e.Status.
func (e *Error) SetHeaders(header http.Header) {
	switch e.Status {
	case http.StatusUnauthorized:
		header.Set("WWW-Authenticate", `Bearer realm="classroom"`)
	case http.StatusServiceUnavailable, http.StatusTooManyRequests:
		header.Set("Retry-After", "1")
	}
}
