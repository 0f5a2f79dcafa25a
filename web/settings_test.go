package web

import (
	"strings"
	"testing"
)

func TestOnlyAllowedOriginsCanFrameThePage(t *testing.T) {
	for origins, expected := range map[string]string{"": "'self'", "https://learn.example.org": "'self' https://learn.example.org"} {
		if policy := (Settings{AllowedOrigins: origins}).buildPolicy(""); !strings.HasSuffix(policy, "; frame-ancestors "+expected) {
			t.Errorf("policy = %q, expected frame-ancestors %s", policy, expected)
		}
	}
}
