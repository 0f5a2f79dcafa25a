package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

const (
	// keySetRefreshInterval bounds how long a key that the provider has withdrawn is still accepted.
	keySetRefreshInterval = time.Minute
	// minFetchInterval bounds the requests that tokens with invented key IDs cause at the provider.
	minFetchInterval = time.Second
	keySetTimeout    = 3 * time.Second
	maxKeySetSize    = 1 << 20
)

// ErrKeySetUnavailable reports a token whose key is unknown while the provider does not answer. The token may be valid.
var ErrKeySetUnavailable = errors.New("the token's key is unknown, and the JWK Set could not be fetched")

// keySetClient reuses no connection, also after a redirect. A timeout leaves an HTTP/2 connection in the pool, so one that a
// firewall has dropped would fail every later fetch.
var keySetClient = &http.Client{Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true}}

// keySet is a copy of a provider's signing keys. The library parses them. Its own HTTP client refuses all but
// one of the tokens that wait for a fetch, and replaces the keys with whatever a reply holds.
type keySet struct {
	url    string
	logger *slog.Logger
	// storage is replaced as a whole.
	storage *jwkset.MemoryJWKSet
	wake    chan struct{}
	// hasHadKeys is set by the first fetch that yields a signing key.
	hasHadKeys atomic.Bool

	mutex sync.Mutex
	// next is the fetch that has not started yet.
	next *keySetFetch
}

type keySetFetch struct {
	done chan struct{}
	err  error
}

// startKeySet keeps the keys current until ctx is canceled.
func startKeySet(ctx context.Context, url string, logger *slog.Logger) *keySet {
	s := &keySet{url: url, logger: logger, storage: jwkset.NewMemoryStorage(), wake: make(chan struct{}, 1)}
	s.next = &keySetFetch{done: make(chan struct{})}
	s.runFetch(ctx)
	go s.refreshKeys(ctx)
	return s
}

func (s *keySet) refreshKeys(ctx context.Context) {
	var earliestFetch time.Time
	for ctx.Err() == nil {
		interval := keySetRefreshInterval
		if !s.hasHadKeys.Load() {
			// The gateway fails its health check meanwhile, so no token may arrive to cause a fetch.
			interval = minFetchInterval
		}
		select {
		case <-time.After(interval):
		case <-s.wake:
			time.Sleep(time.Until(earliestFetch))
		case <-ctx.Done():
		}
		earliestFetch = time.Now().Add(minFetchInterval)
		s.runFetch(ctx)
	}
}

func (s *keySet) runFetch(ctx context.Context) {
	s.mutex.Lock()
	fetch := s.next
	s.next = &keySetFetch{done: make(chan struct{})}
	s.mutex.Unlock()
	fetch.err = s.fetchKeys(ctx)
	if fetch.err != nil && ctx.Err() == nil {
		s.logger.Warn("cannot fetch the JWK Set; the previous keys stay in use", "url", s.url, "error", fetch.err)
	}
	close(fetch.done)
}

func (s *keySet) fetchKeys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keySetTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url, nil)
	if err != nil {
		return err
	}
	response, err := keySetClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %d, expected 200", response.StatusCode)
	}
	var published struct{ Keys []json.RawMessage }
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetSize)).Decode(&published); err != nil {
		return err
	}
	var keys []jwkset.JWK
	for index, encoded := range published.Keys {
		// RFC 7517, section 5, asks to ignore the keys that are not understood.
		key, err := parsePublicKey(encoded)
		if err != nil {
			s.logger.Warn("ignoring a key of the JWK Set", "index", index, "error", err)
		} else if isSigningKey(key.Marshal()) {
			keys = append(keys, key)
		}
	}
	// A list without a signing key withdraws every key. A reply without the list is a failure of the provider.
	if len(keys) == 0 && (published.Keys == nil || !s.hasHadKeys.Load()) {
		return fmt.Errorf("none of the reply's %d keys is a usable signing key", len(published.Keys))
	}
	defer s.hasHadKeys.Store(true)
	return s.storage.KeyReplaceAll(ctx, keys)
}

// parsePublicKey ignores the key's certificates and their thumbprints, which play no part in a verification.
func parsePublicKey(encoded json.RawMessage) (jwkset.JWK, error) {
	var members jwkset.JWKMarshal
	if err := json.Unmarshal(encoded, &members); err != nil {
		return jwkset.JWK{}, err
	}
	members.X5C, members.X5T, members.X5TS256, members.X5U = nil, "", "", ""
	return jwkset.NewJWKFromMarshal(members, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
}

func isSigningKey(key jwkset.JWKMarshal) bool {
	return (key.USE == "" || key.USE == jwkset.UseSig) && (len(key.KEYOPS) == 0 || slices.Contains(key.KEYOPS, jwkset.KeyOpsVerify))
}

// selectKeys returns every key that may have signed token. RFC 7517, section 4.5, lets keys share an ID.
func (s *keySet) selectKeys(token *jwt.Token) (any, error) {
	var selected jwt.VerificationKeySet
	keys, err := s.storage.KeyReadAll(context.Background())
	keyID, hasKeyID := token.Header["kid"]
	for _, key := range keys {
		members := key.Marshal()
		if (!hasKeyID || keyID == members.KID) && (members.ALG == "" || members.ALG.String() == token.Method.Alg()) {
			selected.Keys = append(selected.Keys, key.Key())
		}
	}
	if err == nil && len(selected.Keys) == 0 {
		err = fmt.Errorf("%w: the JWK Set has no key for algorithm %s and ID %.80v", jwkset.ErrKeyNotFound, token.Method.Alg(), keyID)
	}
	return selected, err
}

// verifyToken checks token. If no key fits, it waits for a fetch that starts after the call, which all such calls share.
func (s *keySet) verifyToken(ctx context.Context, token string, now time.Time, options []jwt.ParserOption) (Claims, error) {
	s.mutex.Lock()
	fetch := s.next
	s.mutex.Unlock()
	claims, err := parseToken(token, now, s.selectKeys, options...)
	if !isKeyMismatch(err) {
		return claims, err
	}
	select {
	case s.wake <- struct{}{}:
	default:
	}
	select {
	case <-fetch.done:
		err = fetch.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	claims, lookupErr := parseToken(token, now, s.selectKeys, options...)
	if isKeyMismatch(lookupErr) && err != nil {
		// The cause names the provider's address, so it is only logged.
		return Claims{}, fmt.Errorf("%w: %w", ErrKeySetUnavailable, lookupErr)
	}
	return claims, lookupErr
}
