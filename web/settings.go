package web

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"
)

// minAccentLuminance gives the accent color WCAG's contrast of 4.5 on the page's lightest surface.
const minAccentLuminance = 0.36

// Settings are the values of the cluster file that change the page. The caller has validated them, and each may be empty.
type Settings struct {
	// AssetBaseURL is that of a cache from which the page takes its assets.
	AssetBaseURL string
	// AllowedOrigins, separated by spaces, are the only other sites that may embed the page.
	AllowedOrigins string
	LogoURL        string
	// Color is the accent color, as #RRGGBB.
	Color string
}

// page is index.html for some settings.
type page struct {
	settings Settings
	// assets holds at least "/index.html" and its compressed variants.
	assets map[string]asset
	policy string
}

func (h handler) getPage() *page {
	settings := h.getSettings()
	if last := h.lastPage.Load(); last != nil && last.settings == settings {
		return last
	}
	built := &page{settings: settings, assets: h.assets, policy: settings.buildPolicy(h.scriptDigest)}
	if settings != (Settings{}) {
		built.assets = map[string]asset{}
		content := bytes.Replace(h.assets["/index.html"].content, []byte("<html"), []byte("<html"+settings.formatAttributes()), 1)
		handler{assets: built.assets}.replaceAsset("/index.html", content)
	}
	h.lastPage.Store(built)
	return built
}

// buildPolicy returns a Content-Security-Policy that keeps the page to its own origin and its inline script. It does not
// restrict WebRTC. A CDN is no source of scripts: the page verifies what it fetches there, and runs that from a blob.
func (s Settings) buildPolicy(scriptDigest string) string {
	var blobSource string
	if s.AssetBaseURL != "" {
		blobSource = " blob:"
	}
	logoSource, _, _ := strings.Cut(s.LogoURL, "?")
	policy := fmt.Sprintf("default-src 'self'; script-src 'self' 'wasm-unsafe-eval' 'sha256-%s'%s; style-src 'self'%[2]s; "+
		"img-src %s; font-src 'self' data:; media-src blob:; manifest-src 'self' blob:; base-uri 'none'",
		scriptDigest, blobSource, strings.TrimSpace("'self' data: blob: "+logoSource))
	return policy + strings.TrimSpace("; frame-ancestors 'self' "+s.AllowedOrigins)
}

// formatAttributes returns the attributes of the html element from which the page's scripts read the settings.
func (s Settings) formatAttributes() string {
	var attributes strings.Builder
	addAttribute := func(name, setting, value string) {
		if setting != "" {
			attributes.WriteString(" data-" + name + `="` + html.EscapeString(value) + `"`)
		}
	}
	addAttribute("asset-base", s.AssetBaseURL, strings.TrimSuffix(s.AssetBaseURL, "/")+"/")
	addAttribute("allowed-origins", s.AllowedOrigins, s.AllowedOrigins)
	addAttribute("logo", s.LogoURL, s.LogoURL)
	addAttribute("color", s.Color, lightenColor(s.Color))
	return attributes.String()
}

// lightenColor mixes color with as much white as minAccentLuminance needs.
func lightenColor(color string) string {
	var red, green, blue int
	if _, err := fmt.Sscanf(color, "#%02x%02x%02x", &red, &green, &blue); err != nil {
		return ""
	}
	for percent := 0; ; percent++ {
		mix := func(channel int) int { return channel + (math.MaxUint8-channel)*percent/100 }
		if 0.2126*linearizeChannel(mix(red))+0.7152*linearizeChannel(mix(green))+0.0722*linearizeChannel(mix(blue)) >= minAccentLuminance {
			return fmt.Sprintf("#%02x%02x%02x", mix(red), mix(green), mix(blue))
		}
	}
}

// linearizeChannel returns the intensity of an sRGB value, without the standard's linear segment near black.
func linearizeChannel(value int) float64 {
	return math.Pow((float64(value)/math.MaxUint8+0.055)/1.055, 2.4)
}
