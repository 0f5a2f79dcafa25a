// Package api defines the gateway's HTTP API, of which joining a class is the main request, and a
// client for it. docs/api.md describes the API.
package api

import (
	"fmt"
)

// Paths of the API.
const (
	JoinPath    = "/v1/join"
	WHIPPath    = "/v1/whip"
	WHEPPath    = "/v1/whep"
	ClassesPath = "/v1/classes"
	HealthPath  = "/v1/health"
)

// Health is the reply to GET /v1/health.
type Health struct {
	Node   string `json:"node"`
	Region string `json:"region"`
	// DirectoryReachable reports whether the latest request to the class directory was answered.
	DirectoryReachable bool `json:"directory_reachable"`
	RelayCount         int  `json:"relay_count"`
	LiveRelayCount     int  `json:"live_relay_count"`
	// GatewayURLs lists the gateways that have a public URL, those of this region first.
	GatewayURLs []string `json:"gateway_urls,omitempty"`
}

// Values of Error.Code.
const (
	CodeInvalidRequest = "invalid_request"
	CodeInvalidToken   = "invalid_token"
	CodeForbidden      = "forbidden"
	CodeBanned         = "banned"
	CodeRemoved        = "removed"
	CodeWHEPRefused    = "whep_refused"
	CodeNotFound       = "not_found"
	CodeTooLarge       = "too_large"
	CodeRefused        = "refused"
	CodePageTaken      = "page_taken"
	CodeRateLimited    = "rate_limited"
	CodeUnavailable    = "unavailable"
	CodeInternal       = "internal"
)

// Error is the body of every reply whose status is not 2xx.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("%s (HTTP %d, %s)", e.Message, e.Status, e.Code) }
