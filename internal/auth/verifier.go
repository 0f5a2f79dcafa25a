package auth

import (
	"cmp"
	"context"
	"crypto"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/class"
)

// signingMethods are all asymmetric, so a public key is never used as a shared secret.
var signingMethods = []string{"EdDSA", "ES256", "ES384", "RS256", "PS256"}

// Provider is a sign-in service whose keys are in a JWK Set, or are set by SetForeignKeys. The zero value is none.
type Provider struct {
	KeySetURL string `yaml:"jwks_url,omitempty"`
	// Audience keeps the provider's tokens for other services out, so none is accepted without it. Issuer is optional.
	Audience string `yaml:"audience,omitempty"`
	Issuer   string `yaml:"issuer,omitempty"`
}

// TokenVerifier checks tokens against configured public keys and a provider's key set. The zero value
// accepts no token. Verify is safe for concurrent use, also with one goroutine that calls the setters.
type TokenVerifier struct {
	// Tickets, if set before the first Verify, makes the tokens of its SignToken valid too.
	Tickets *TicketSealer

	keys, foreignKeys atomic.Pointer[jwt.VerificationKeySet]
	provider          atomic.Pointer[providerKeys]
}

type providerKeys struct {
	Provider
	// keys is nil without a KeySetURL.
	keys *keySet
	stop context.CancelFunc
}

// SetKeys replaces the cluster's own public keys. Their tokens serve nothing else, and so need no audience.
func (v *TokenVerifier) SetKeys(keys ...crypto.PublicKey) { v.keys.Store(listKeys(keys)) }

// SetForeignKeys replaces the provider's configured keys, which are Ed25519, ECDSA or RSA keys.
func (v *TokenVerifier) SetForeignKeys(keys ...crypto.PublicKey) { v.foreignKeys.Store(listKeys(keys)) }

func listKeys(keys []crypto.PublicKey) *jwt.VerificationKeySet {
	set := &jwt.VerificationKeySet{}
	for _, key := range keys {
		set.Keys = append(set.Keys, key)
	}
	return set
}

// SetProvider fetches the provider's keys, and keeps them current until ctx is canceled or the provider's
// URL changes. A failed fetch is logged and leaves the previous keys in use.
func (v *TokenVerifier) SetProvider(ctx context.Context, provider Provider, logger *slog.Logger) {
	previous := v.provider.Load()
	if previous != nil && previous.Provider == provider {
		return
	}
	if previous != nil && previous.KeySetURL == provider.KeySetURL {
		v.provider.Store(&providerKeys{Provider: provider, keys: previous.keys, stop: previous.stop})
		return
	}
	ctx, stop := context.WithCancel(ctx)
	next := &providerKeys{Provider: provider, stop: stop}
	if provider.KeySetURL != "" {
		next.keys = startKeySet(ctx, provider.KeySetURL, logger)
	}
	if v.provider.Store(next); previous != nil {
		previous.stop()
	}
}

// LacksKeySet reports whether the provider has a KeySetURL of which no fetch has succeeded.
func (v *TokenVerifier) LacksKeySet() bool {
	provider := v.provider.Load()
	return provider != nil && provider.keys != nil && !provider.keys.hasHadKeys.Load()
}

// Verify checks the algorithm, signature, expiry and claims of token and, unless the cluster has signed it, its
// audience and issuer.
func (v *TokenVerifier) Verify(ctx context.Context, token string, now time.Time) (Claims, error) {
	if v.Tickets != nil && strings.HasPrefix(token, sessionTokenHeader) {
		return parseToken(token, now, v.Tickets.getSessionKeys, jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Name}))
	}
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
	if provider == nil || provider.Audience == "" {
		return claims, err
	}
	options := []jwt.ParserOption{jwt.WithAudience(provider.Audience), jwt.WithIssuer(provider.Issuer)}
	if keys := v.foreignKeys.Load(); isKeyMismatch(err) && keys != nil && len(keys.Keys) > 0 {
		claims, err = parseToken(token, now, func(*jwt.Token) (any, error) { return *keys, nil }, options...)
	}
	if isKeyMismatch(err) && provider.keys != nil {
		claims, err = provider.keys.verifyToken(ctx, token, now, options)
	}
	return claims, err
}

func isKeyMismatch(err error) bool {
	return errors.Is(err, jwt.ErrTokenSignatureInvalid) || errors.Is(err, jwt.ErrTokenUnverifiable)
}

// parseToken applies options after its defaults.
func parseToken(token string, now time.Time, getKey jwt.Keyfunc, options ...jwt.ParserOption) (Claims, error) {
	var parsed jwtClaims
	options = append([]jwt.ParserOption{
		jwt.WithValidMethods(signingMethods), jwt.WithExpirationRequired(), jwt.WithLeeway(clockSkewTolerance),
		jwt.WithTimeFunc(func() time.Time { return now }),
	}, options...)
	if _, err := jwt.ParseWithClaims(token, &parsed, getKey, options...); err != nil {
		return Claims{}, err
	}
	return parsed.convertClaims()
}

// convertClaims requires ExpiresAt.
func (c *jwtClaims) convertClaims() (Claims, error) {
	claims := Claims{
		Class:  c.Class,
		Role:   c.Role,
		User:   class.UserID(c.User),
		Name:   TruncateName(cmp.Or(c.Name, string(c.User))),
		Course: c.Course,
		Expiry: c.ExpiresAt.Time,

		SessionClass: c.SessionClass,
	}
	if err := claims.validate(); err != nil {
		return Claims{}, err
	}
	return claims, nil
}
