package auth

import (
	"context"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// VerifyExpired is Verify at the token's expiry, if that precedes now.
func (v *TokenVerifier) VerifyExpired(ctx context.Context, token string, now time.Time) (Claims, error) {
	var unverified jwtClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &unverified); err != nil {
		return Claims{}, err
	}
	if unverified.ExpiresAt == nil || !unverified.ExpiresAt.Before(now) {
		return Claims{}, errors.New("the token has not expired")
	}
	return v.Verify(ctx, token, unverified.ExpiresAt.Time)
}
