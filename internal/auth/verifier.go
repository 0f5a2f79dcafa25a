package auth

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"

	"zuhra.academy/classroom/internal/class"
)

const (
	// keySetRefreshInterval bounds how long a key that the provider has withdrawn is still accepted.
	keySetRefreshInterval = time.Minute
	// unknownKeyInterval bounds the requests that tokens with invented key IDs cause at the provider.
	unknownKeyInterval = time.Second
	keySetTimeout      = 3 * time.Second
)

// signingMethods are all asymmetric, so a public key is never used as a shared secret.
var signingMethods = []string{"EdDSA", "ES256", "ES384", "RS256", "PS256"}

// Provider is a sign-in service that publishes its keys as a JWK Set. The zero value is none.
type Provider struct {
	KeySetURL string `yaml:"jwks_url,omitempty"`
	// Audience keeps the provider's tokens for other services out. Issuer is optional.
	Audience string `yaml:"audience,omitempty"`
	Issuer   string `yaml:"issuer,omitempty"`
}

// TokenVerifier checks tokens against configured public keys and a provider's key set. The zero value
// accepts no token. Verify is safe for concurrent use, also with one goroutine that calls the setters.
type TokenVerifier struct {
	// Tickets, if set before the first Verify, makes the tokens of its SignToken valid too.
	Tickets *TicketSealer

	keys     atomic.Pointer[jwt.VerificationKeySet]
	provider atomic.Pointer[providerKeys]
}

type providerKeys struct {
	Provider
	keys keyfunc.Keyfunc
	stop context.CancelFunc
}

// SetKeys replaces the public keys, which are Ed25519, ECDSA or RSA keys.
func (v *TokenVerifier) SetKeys(keys ...crypto.PublicKey) {
	set := &jwt.VerificationKeySet{}
	for _, key := range keys {
		set.Keys = append(set.Keys, key)
	}
	v.keys.Store(set)
}

// SetProvider fetches the provider's keys, and keeps them current until ctx is canceled or the provider
// changes. A failed fetch is logged and leaves the previous keys in use.
func (v *TokenVerifier) SetProvider(ctx context.Context, provider Provider, logger *slog.Logger) error {
	previous := v.provider.Load()
	if previous != nil && previous.Provider == provider {
		return nil
	}
	var next *providerKeys
	if provider.KeySetURL != "" {
		ctx, stop := context.WithCancel(ctx)
		keys, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{provider.KeySetURL}, keyfunc.Override{
			HTTPTimeout: keySetTimeout, RateLimitWaitMax: keySetTimeout, RefreshInterval: keySetRefreshInterval,
			RefreshUnknownKID: rate.NewLimiter(rate.Every(unknownKeyInterval), 1),
			RefreshErrorHandlerFunc: func(url string) func(context.Context, error) {
				return func(_ context.Context, err error) { logger.Warn("cannot fetch the JWK Set", "url", url, "error", err) }
			},
		})
		if err != nil {
			stop()
			return fmt.Errorf("use JWK Set %s: %w", provider.KeySetURL, err)
		}
		next = &providerKeys{Provider: provider, keys: keys, stop: stop}
	}
	if v.provider.Store(next); previous != nil {
		previous.stop()
	}
	return nil
}

// Verify checks the algorithm, signature, expiry and claims of token.
func (v *TokenVerifier) Verify(ctx context.Context, token string, now time.Time) (Claims, error) {
	claims, err := parseToken(token, now, func(parsed *jwt.Token) (any, error) {
		if parsed.Header["kid"] == gatewayKeyID && v.Tickets != nil {
			return v.Tickets.getTokenKeys(parsed)
		}
		if keys := v.keys.Load(); keys != nil {
			return *keys, nil
		}
		return nil, errors.New("no public key is configured")
	})
	provider := v.provider.Load()
	if provider == nil || !errors.Is(err, jwt.ErrTokenSignatureInvalid) && !errors.Is(err, jwt.ErrTokenUnverifiable) {
		return claims, err
	}
	return parseToken(token, now, provider.keys.KeyfuncCtx(ctx), jwt.WithAudience(provider.Audience), jwt.WithIssuer(provider.Issuer))
}

func parseToken(token string, now time.Time, getKey jwt.Keyfunc, options ...jwt.ParserOption) (Claims, error) {
	var parsed jwtClaims
	options = append(options, jwt.WithValidMethods(signingMethods), jwt.WithExpirationRequired(),
		jwt.WithLeeway(clockSkewTolerance), jwt.WithTimeFunc(func() time.Time { return now }))
	if _, err := jwt.ParseWithClaims(token, &parsed, getKey, options...); err != nil {
		return Claims{}, err
	}
	claims := Claims{Class: parsed.Class, Role: parsed.Role, User: class.UserID(parsed.Subject), Name: TruncateName(parsed.Name), Expiry: parsed.ExpiresAt.Time}
	if claims.Name == "" {
		claims.Name = parsed.Subject
	}
	if err := claims.validate(); err != nil {
		return Claims{}, err
	}
	return claims, nil
}
