package gateway

import (
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func TestIssuedTokenExpiresByTheAgreedTime(t *testing.T) {
	for _, localError := range []time.Duration{3 * time.Hour, -3 * time.Hour} {
		f, agreedTime := newFixture(t), time.Now().Add(-localError)
		f.config.Clock.SetAgreedTime(uint32(agreedTime.Unix()))
		request := api.TokenRequest{Class: "maths", Role: auth.RoleStudent, User: "u1", LifetimeSeconds: 600}
		var claims jwt.RegisteredClaims
		if _, _, err := jwt.NewParser().ParseUnverified(requireValue(f.Tokens.IssueToken(t.Context(), request)).Token,
			&claims); err != nil {
			t.Fatal(err)
		}
		if lifetime := claims.ExpiresAt.Sub(agreedTime); (lifetime - 10*time.Minute).Abs() > time.Minute {
			t.Errorf("with the local clock %v ahead, the token lasts %v, expected 10m", localError, lifetime)
		}
	}
}
