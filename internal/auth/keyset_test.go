package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// testProvider serves body after a delay that lets concurrent tokens wait for one fetch.
type testProvider struct {
	TokenVerifier
	body       atomic.Value
	fetchCount atomic.Int32
}

func formatKey(seed byte, members string) string {
	x := base64.RawURLEncoding.EncodeToString(newSigningKey(seed).Public().(ed25519.PublicKey))
	return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":"k%d","x":%q%s}`, seed, x, members)
}

func formatKeySet(keys ...string) string { return `{"keys":[` + strings.Join(keys, ",") + `]}` }

func startProvider(t *testing.T, keys ...string) *testProvider {
	p := &testProvider{}
	p.body.Store(formatKeySet(keys...))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		p.fetchCount.Add(1)
		time.Sleep(50 * time.Millisecond)
		fmt.Fprint(w, p.body.Load())
	}))
	t.Cleanup(server.Close)
	p.SetProvider(t.Context(), Provider{KeySetURL: server.URL, Audience: "classroom"}, slog.New(slog.DiscardHandler))
	return p
}

func (p *testProvider) verifyWithKey(t *testing.T, seed byte) error {
	_, err := p.Verify(t.Context(), signWithHeader(jwt.SigningMethodEdDSA, newSigningKey(seed), fmt.Sprint("k", seed), nil), testTime)
	return err
}

func TestTokensOfANewKeyShareOneFetch(t *testing.T) {
	t.Parallel()
	p := startProvider(t, formatKey(1, ""))
	p.body.Store(formatKeySet(formatKey(1, ""), formatKey(2, "")))
	var joins sync.WaitGroup
	for range 100 {
		joins.Go(func() {
			if err := p.verifyWithKey(t, 2); err != nil {
				t.Error(err)
			}
		})
	}
	joins.Wait()
	if count := p.fetchCount.Load(); count > 3 {
		t.Errorf("%d fetches, expected the first and at most two more", count)
	}
}

func TestReplyThatIsNoKeySetKeepsThePreviousKeys(t *testing.T) {
	t.Parallel()
	for _, body := range []string{`{"error":"maintenance"}`, `{"keys":null}`, "<html>"} {
		p := startProvider(t, formatKey(1, ""))
		p.body.Store(body)
		if err := p.verifyWithKey(t, 2); !errors.Is(err, ErrKeySetUnavailable) {
			t.Errorf("reply %s: an unknown key has error %v", body, err)
		}
		if err := p.verifyWithKey(t, 1); err != nil {
			t.Errorf("reply %s: the known key has error %v", body, err)
		}
	}
}

func TestSetWithoutSigningKeysWithdrawsEveryKey(t *testing.T) {
	t.Parallel()
	for _, body := range []string{formatKeySet(), formatKeySet(`{"kty":"RSA"}`), formatKeySet(formatKey(1, `,"use":"enc"`))} {
		p := startProvider(t, formatKey(1, ""))
		p.body.Store(body)
		// The unknown key causes the fetch.
		for _, seed := range []byte{2, 1} {
			if err := p.verifyWithKey(t, seed); err == nil || errors.Is(err, ErrKeySetUnavailable) {
				t.Errorf("reply %s: key %d has the error %v, expected a refusal", body, seed, err)
			}
		}
		if p.LacksKeySet() {
			t.Errorf("reply %s: LacksKeySet = true, which would stop the cluster's own tokens too", body)
		}
	}
}

func TestOnlyUsableSigningKeysVerifyTokens(t *testing.T) {
	t.Parallel()
	p := startProvider(
		t,
		`{"kty":"EC","kid":"a","crv":"secp256k1","x":"AQ","y":"AQ"}`,
		`{"kty":"RSA","kid":"b","e":"AQAB"}`,
		`7`,
		formatKey(
			1,
			`,"use":"sig"`,
		),
		formatKey(2, `,"key_ops":["verify"]`),
		formatKey(3, `,"use":"enc"`),
		formatKey(4, `,"key_ops":["wrapKey"]`),
	)
	for seed := byte(1); seed <= 4; seed++ {
		if err := p.verifyWithKey(t, seed); (err == nil) != (seed <= 2) || errors.Is(err, ErrKeySetUnavailable) {
			t.Errorf("key %d: error = %v", seed, err)
		}
	}
}

func TestEveryPublishedSigningKeyVerifiesTokens(t *testing.T) {
	t.Parallel()
	key := newSigningKey(1)
	certificate := requireValue(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key))
	hexadecimalThumbprint := fmt.Sprintf(`,"alg":"EdDSA","x5c":[%q],"x5t":"QUJDRA"`, base64.StdEncoding.EncodeToString(certificate))
	for name, keys := range map[string][]string{
		"nonstandard thumbprint": {formatKey(2, ""), formatKey(1, hexadecimalThumbprint)},
		"shared key ID":          {strings.Replace(formatKey(2, ""), `"k2"`, `"k1"`, 1), formatKey(1, "")},
	} {
		if err := startProvider(t, keys...).verifyWithKey(t, 1); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestChangeOfIssuerKeepsTheKeysDuringAnOutage(t *testing.T) {
	t.Parallel()
	p := startProvider(t, formatKey(1, ""))
	p.body.Store("<html>")
	changed := p.provider.Load().Provider
	changed.Issuer = "academy"
	p.SetProvider(t.Context(), changed, slog.New(slog.DiscardHandler))
	if err := p.verifyWithKey(t, 1); err != nil {
		t.Error(err)
	}
}

func TestNewKeyIsFetchedWithoutANewKeyID(t *testing.T) {
	t.Parallel()
	p := startProvider(t, formatKey(1, ""))
	p.body.Store(formatKeySet(formatKey(2, "")))
	claims := jwt.MapClaims{"role": "admin", "sub": "u1", "exp": testTime.Unix() + 60, "aud": "classroom"}
	token := requireValue(jwt.NewWithClaims(jwt.SigningMethodEdDSA, claims).SignedString(newSigningKey(2)))
	if _, err := p.Verify(t.Context(), token, testTime); err != nil {
		t.Error(err)
	}
}

func TestEachFetchHasItsOwnConnection(t *testing.T) {
	t.Parallel()
	var clientAddresses sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if _, isReused := clientAddresses.LoadOrStore(request.RemoteAddr, true); !isReused {
			fmt.Fprint(w, formatKeySet(formatKey(1, "")))
		}
	}))
	defer server.Close()
	redirector := httptest.NewServer(http.RedirectHandler(server.URL, http.StatusFound))
	defer redirector.Close()
	for name, url := range map[string]string{"direct": server.URL, "redirected": redirector.URL} {
		if err := startKeySet(t.Context(), url, slog.New(slog.DiscardHandler)).fetchKeys(t.Context()); err != nil {
			t.Errorf("the second %s fetch, from a provider that serves a connection once: %v", name, err)
		}
	}
}

func TestClaimNamesAreCaseSensitive(t *testing.T) {
	var verifier TokenVerifier
	verifier.SetKeys(newSigningKey(1).Public())
	verifyPayload := func(format string) (Claims, error) {
		encode := base64.RawURLEncoding.EncodeToString
		signed := encode([]byte(`{"alg":"EdDSA"}`)) + "." + encode(fmt.Appendf(nil, format, testTime.Unix()+60))
		return verifier.Verify(t.Context(), signed+"."+encode(ed25519.Sign(newSigningKey(1), []byte(signed))), testTime)
	}
	claims, err := verifyPayload(`{"exp":%d,"role":"student","class":"a","sub":"u1","Role":"admin","CLASS":"b","Sub":"u2","Name":[]}`)
	expected := Claims{Class: "a", Role: RoleStudent, User: "u1", Name: "u1", Expiry: claims.Expiry}
	if err != nil || claims != expected {
		t.Errorf("claims = %+v with error %v, expected %+v", claims, err, expected)
	}
	if _, err := verifyPayload(`{"exp":1,"EXP":%d,"role":"student","class":"a","sub":"u1"}`); !errors.Is(err, jwt.ErrTokenExpired) {
		t.Errorf("an expired token with a claim EXP has error %v", err)
	}
}

func TestForeignKeyNeedsAudienceAndIssuer(t *testing.T) {
	var verifier TokenVerifier
	verifier.SetKeys(newSigningKey(1).Public())
	verifier.SetForeignKeys(newSigningKey(2).Public())
	checkToken := func(seed byte, changes jwt.MapClaims, expected string) {
		t.Helper()
		_, err := verifier.Verify(t.Context(), signWithHeader(jwt.SigningMethodEdDSA, newSigningKey(seed), "", changes), testTime)
		if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("key %d with claims %v: error = %v, expected %q", seed, changes, err, expected)
		}
	}
	checkToken(2, nil, "signature is invalid")
	verifier.SetProvider(t.Context(), Provider{Audience: "classroom", Issuer: "academy"}, nil)
	checkToken(2, nil, "")
	checkToken(2, jwt.MapClaims{"aud": "billing", "role": "admin"}, "audience")
	checkToken(2, jwt.MapClaims{"aud": nil}, "aud")
	checkToken(2, jwt.MapClaims{"iss": "other"}, "issuer")
	checkToken(1, jwt.MapClaims{"aud": nil, "iss": nil}, "")
}

func TestFailedFirstFetchIsRetriedWithoutAToken(t *testing.T) {
	t.Parallel()
	p := startProvider(t)
	p.body.Store(formatKeySet(formatKey(1, "")))
	for deadline := time.Now().Add(10 * time.Second); p.LacksKeySet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("LacksKeySet = true 10 s after the provider's recovery")
		}
	}
	time.Sleep(2 * minFetchInterval)
	if count := p.fetchCount.Load(); count != 2 {
		t.Errorf("%d fetches, expected 2", count)
	}
}
