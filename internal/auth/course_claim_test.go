package auth

import (
	"crypto/ed25519"
	"encoding/json"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func TestClaimCourseCountsOnlyWithoutAClass(t *testing.T) {
	for payload, expected := range map[string]string{
		`{"course":"maths"}`: "maths", `{"class":"a","course":"maths"}`: "", `{"class":"a","course":{"id":7}}`: "",
		`{"Course":"maths"}`: "",
	} {
		var claims jwtClaims
		if err := json.Unmarshal([]byte(payload), &claims); err != nil || claims.Course != expected {
			t.Errorf("%s has the course %q and the error %v, expected %q", payload, claims.Course, err, expected)
		}
	}
}

func TestRoleOfAllClassesTakesNoScope(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	var verifier TokenVerifier
	verifier.SetKeys(public)
	for _, role := range []Role{RoleAdmin, RoleIntegration} {
		for name, value := range map[string]any{"class": "a", "course": "maths", "classroom_session_class": 7, "name": "Zuhra"} {
			claims := jwt.MapClaims{"sub": "u", "role": role, "exp": time.Now().Add(time.Hour).Unix(), name: value}
			token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(private)
			if _, err := verifier.Verify(t.Context(), token, time.Now()); (err == nil) != (name == "name") {
				t.Errorf("role %s with the claim %q has the error %v", role, name, err)
			}
		}
	}
}
