package config

import (
	"fmt"
	"regexp"
)

// maxAllowedOriginCount keeps the page's headers within the 4 KB that proxies accept by default.
const maxAllowedOriginCount = 32

// The values that these patterns admit need no escaping in a Content-Security-Policy.
var (
	allowedOriginPattern = regexp.MustCompile(`(?i)^https?://[a-z0-9.-]+(:[0-9]{1,5})?/?$`)
	logoURLPattern       = regexp.MustCompile(`(?i)^https?://[a-z0-9.-]+(:[0-9]{1,5})?/[\w./~%@+-]+(\?[\w.~%=&+-]*)?$`)
	colorPattern         = regexp.MustCompile(`(?i)^#[0-9a-f]{6}$`)
)

// Branding gives the page the academy's look. Each field is optional.
type Branding struct {
	LogoURL string `yaml:"logo_url,omitempty"`
	// Color is the accent color, as #RRGGBB.
	Color string `yaml:"color,omitempty"`
}

func (c *Cluster) validateEmbedding() error {
	if count := len(c.AllowedOrigins); count > maxAllowedOriginCount {
		return newFieldError("allowed_origins", "", "has %d origins, expected at most %d", count, maxAllowedOriginCount)
	}
	for index, origin := range c.AllowedOrigins {
		if !allowedOriginPattern.MatchString(origin) {
			path := fmt.Sprintf("allowed_origins[%d]", index)
			return newFieldError(path, origin, "expected an origin without a path or a wildcard, such as https://learn.example.org")
		}
	}
	if logoURL := c.Branding.LogoURL; logoURL != "" && !logoURLPattern.MatchString(logoURL) {
		return newFieldError("branding.logo_url", logoURL, "expected a percent-encoded URL such as https://example.org/logo.svg")
	}
	if color := c.Branding.Color; color != "" && !colorPattern.MatchString(color) {
		return newFieldError("branding.color", color, `expected six hexadecimal digits in quotes, such as "#1d5fd6"`)
	}
	return nil
}
