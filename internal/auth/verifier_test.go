package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

func signWithHeader(method jwt.SigningMethod, key any, keyID string, changes jwt.MapClaims) string {
	claims := jwt.MapClaims{
		"class": "physics", "role": "student", "sub": "u1", "exp": testTime.Unix() + 60, "aud": "classroom", "iss": "academy",
	}
	for name, value := range changes {
		claims[name] = value
	}
	token := jwt.NewWithClaims(method, claims)
	token.Header["kid"] = keyID
	return requireValue(token.SignedString(key))
}

func TestProviderKeysAreRotatedAndOutliveItsOutage(t *testing.T) {
	oldKey, newKey := requireValue(rsa.GenerateKey(rand.Reader, 2048)), requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	var published atomic.Pointer[[]byte]
	publishKey := func(keyID string, key any) {
		marshaled := requireValue(jwkset.NewJWKFromKey(key, jwkset.JWKOptions{Metadata: jwkset.JWKMetadataOptions{KID: keyID}})).Marshal()
		published.Store(new(requireValue(json.Marshal(jwkset.JWKSMarshal{Keys: []jwkset.JWKMarshal{marshaled}}))))
	}
	publishKey("old", oldKey.Public())
	provider := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(*published.Load()) }))
	defer provider.Close()
	var verifier TokenVerifier
	verifier.SetKeys(newSigningKey(1).Public())
	verifier.SetProvider(t.Context(), Provider{KeySetURL: provider.URL, Audience: "classroom", Issuer: "academy"},
		slog.New(slog.DiscardHandler))
	checkToken := func(name, token, expected string) {
		t.Helper()
		if _, err := verifier.Verify(t.Context(), token, testTime); (err == nil) != (expected == "") ||
			err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %q", name, err, expected)
		}
	}
	oldToken, newToken := signWithHeader(jwt.SigningMethodRS256, oldKey, "old", nil),
		signWithHeader(jwt.SigningMethodES256, newKey, "new", nil)
	checkToken("provider's key", oldToken, "")
	checkToken("configured key", signWithHeader(jwt.SigningMethodEdDSA, newSigningKey(1), "", jwt.MapClaims{"aud": "any"}), "")
	checkToken("token for another service",
		signWithHeader(jwt.SigningMethodRS256, oldKey, "old", jwt.MapClaims{"aud": "payroll"}), "audience")
	checkToken("token of another issuer", signWithHeader(jwt.SigningMethodRS256, oldKey, "old", jwt.MapClaims{"iss": "other"}), "issuer")
	checkToken("expired token", signWithHeader(jwt.SigningMethodRS256, oldKey, "old", jwt.MapClaims{"exp": testTime.Unix() - 60}),
		"expired")
	checkToken("other key under the provider's ID", signWithHeader(jwt.SigningMethodES256, newKey, "old", nil), "signature is invalid")

	publishKey("new", newKey.Public())
	checkToken("rotated key", newToken, "")
	provider.Close()
	checkToken("withdrawn key", oldToken, "key not found")
	checkToken("rotated key during an outage", newToken, "")
}

func TestGatewayTokensCannotHaveRoleAdmin(t *testing.T) {
	sealer := newSealer(1)
	verifier := TokenVerifier{Tickets: sealer}
	verifier.SetKeys(newSigningKey(1).Public())
	claims := Claims{Class: "physics", Role: RoleModerator, User: "u1", Name: "Zuhra", Expiry: testTime.Add(time.Hour)}
	if verified, err := verifier.Verify(t.Context(), requireValue(sealer.SignToken(claims)), testTime); err != nil || verified != claims {
		t.Errorf("claims = %+v, error = %v", verified, err)
	}
	if _, err := verifier.Verify(t.Context(), requireValue(newSealer(2).SignToken(claims)), testTime); err == nil {
		t.Error("a token of another cluster was accepted")
	}
	// A relay has the ticket key, and so could sign anything with the derived key.
	for _, keyID := range []string{gatewayKeyID, ""} {
		admin := signWithHeader(jwt.SigningMethodEdDSA, (*sealer.keys.Load())[0].signingKey, keyID, jwt.MapClaims{"role": "admin"})
		if _, err := verifier.Verify(t.Context(), admin, testTime); err == nil {
			t.Errorf("an admin token with key ID %q was accepted", keyID)
		}
	}
}

func TestHMACAuthenticatesOnlySessionTokensOfAWholeTicketKey(t *testing.T) {
	sealer := newSealer(1)
	key := &(*sealer.keys.Load())[0]
	relaySealer := requireValue(NewTicketSealer(key.relayKey))
	session := Claims{Class: "physics", Role: RoleStudent, User: "u1", Name: "Zuhra", Expiry: testTime.Add(time.Hour), SessionClass: 7}
	joining, expired := session, session
	joining.SessionClass, expired.Expiry = 0, testTime.Add(-time.Hour)
	signHMAC := func(key []byte, header string, claims Claims) string {
		return requireValue(signToken(jwt.SigningMethodHS256, key, header, claims))
	}
	issued := requireValue(sealer.SignToken(session))
	for name, test := range map[string]struct {
		token   string
		sealer  *TicketSealer
		isValid bool
	}{
		"issued":            {issued, sealer, true},
		"signed with EdDSA": {requireValue(signToken(jwt.SigningMethodEdDSA, key.signingKey, gatewayTokenHeader, session)), sealer, true},
		"another cluster":   {issued, newSealer(2), false},
		"expired":           {requireValue(sealer.SignToken(expired)), sealer, false},
		"no session":        {signHMAC(key.sessionKey, sessionTokenHeader, joining), sealer, false},
		"a relay's key":     {signHMAC(key.passwordKey, sessionTokenHeader, session), sealer, false},
		"an empty key":      {signHMAC([]byte{}, sessionTokenHeader, session), relaySealer, false},
		"a public key": {
			signHMAC(key.verifyingKey, encodeTokenHeader(`{"alg":"HS256","kid":"`+gatewayKeyID+`"}`), session), sealer, false,
		},
	} {
		claims, err := (&TokenVerifier{Tickets: test.sealer}).Verify(t.Context(), test.token, testTime)
		if (err == nil) != test.isValid || test.isValid && claims != session {
			t.Errorf("%s: claims = %+v and error = %v, expected validity %v", name, claims, err, test.isValid)
		}
	}
	if !strings.HasPrefix(issued, sessionTokenHeader) {
		t.Errorf("the session token %s lacks the header %s", issued, sessionTokenHeader)
	}
}

func TestTicketsOfAnyListedKeyOpenWithTheirOwnPassword(t *testing.T) {
	first, second := bytes.Repeat([]byte{1}, TicketKeySize), bytes.Repeat([]byte{2}, TicketKeySize)
	sealer := newSealer(1)
	sealed := requireValue(sealer.Seal(newLargestTicket()))
	password := sealer.GetICEPassword(sealed)
	sealer.AdoptKeys(requireValue(NewTicketSealer(second, first)))
	if _, err := sealer.Open(sealed, testTime); err != nil || sealer.GetICEPassword(sealed) != password {
		t.Errorf("after the rotation: error = %v, or the password has changed", err)
	}
	renewed := requireValue(sealer.Seal(newLargestTicket()))
	sealer.AdoptKeys(newSealer(2))
	if _, err := sealer.Open(sealed, testTime); !errors.Is(err, ErrTicketInvalid) {
		t.Errorf("ticket of a retired key: error = %v", err)
	}
	requireValue(sealer.Open(renewed, testTime))
	if _, err := NewTicketSealer(first, first); !errors.Is(err, ErrTicketKeyID) {
		t.Errorf("two keys with one ID: error = %v", err)
	}
}

func FuzzVerifyToken(f *testing.F) {
	valid := signWithHeader(jwt.SigningMethodEdDSA, newSigningKey(1), "", nil)
	f.Add(valid)
	f.Add(signWithHeader(jwt.SigningMethodEdDSA, newSigningKey(2), gatewayKeyID, nil))
	verifier := TokenVerifier{Tickets: newSealer(1)}
	verifier.SetKeys(newSigningKey(1).Public())
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := verifier.Verify(t.Context(), token, testTime); err == nil &&
			!strings.HasPrefix(token, valid[:strings.LastIndex(valid, ".")+1]) {
			t.Errorf("token %q was accepted without having been signed", token)
		}
	})
}

func FuzzUnmarshalFingerprint(f *testing.F) {
	f.Add("sha-256 " + Fingerprint{1, 2, 3}.String())
	f.Fuzz(func(t *testing.T, text string) {
		var parsed, again Fingerprint
		if parsed.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(parsed.String())) != nil || again != parsed) {
			t.Errorf("%q does not survive a round trip", text)
		}
	})
}
