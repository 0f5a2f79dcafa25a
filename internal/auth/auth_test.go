package auth

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"regexp"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

var testTime = time.Unix(1_800_000_000, 0)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newSigningKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newSealer(seed byte) *TicketSealer {
	return requireValue(NewTicketSealer(bytes.Repeat([]byte{seed}, TicketKeySize)))
}

func verifyToken(key ed25519.PublicKey, token string, now time.Time) (Claims, error) {
	var verifier TokenVerifier
	verifier.SetKeys(key)
	return verifier.Verify(context.Background(), token, now)
}

func TestTokenRoundTripTruncatesNameAtRuneBoundary(t *testing.T) {
	key := newSigningKey(1)
	claims := Claims{Class: "physics", Role: RoleTeacher, User: "u1", Name: "a" + strings.Repeat("ز", 120), Expiry: testTime.Add(time.Hour)}
	verified, err := verifyToken(key.Public().(ed25519.PublicKey), requireValue(SignToken(key, claims)), testTime)
	claims.Name = "a" + strings.Repeat("ز", 99)
	if err != nil || verified != claims || !utf8.ValidString(verified.Name) {
		t.Errorf("claims = %+v, %v, expected %+v", verified, err, claims)
	}
}

func TestVerifyTokenRefusesInvalidTokens(t *testing.T) {
	key := newSigningKey(1)
	publicKey := key.Public().(ed25519.PublicKey)
	signClaims := func(method jwt.SigningMethod, key any, name string, value any) string {
		claims := jwt.MapClaims{"class": "physics", "role": "student", "sub": "u1", "exp": testTime.Unix() + 60, name: value}
		if value == nil {
			delete(claims, name)
		}
		return requireValue(jwt.NewWithClaims(method, claims).SignedString(key))
	}
	changeClaim := func(name string, value any) string { return signClaims(jwt.SigningMethodEdDSA, key, name, value) }
	if claims, err := verifyToken(publicKey, changeClaim("name", nil), testTime); err != nil || claims.Name != "u1" {
		t.Fatalf("valid token without a name: claims = %+v, error = %v", claims, err)
	}
	if claims, err := verifyToken(publicKey, changeClaim("sub", uint64(1<<63+1)), testTime); err != nil ||
		claims.User != "9223372036854775809" {
		t.Errorf("numeric sub: claims = %+v, error = %v", claims, err)
	}
	for _, test := range []struct{ name, token, expected string }{
		{"not a JWT", "abc", "malformed"},
		{"other key", signClaims(jwt.SigningMethodEdDSA, newSigningKey(2), "name", nil), "signature is invalid"},
		{"unsigned", signClaims(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "name", nil), "signing method"},
		{"HMAC with the public key", signClaims(jwt.SigningMethodHS256, []byte(publicKey), "name", nil), "signing method"},
		{"expired", changeClaim("exp", testTime.Unix()-60), "expired"},
		{"no expiry", changeClaim("exp", nil), "exp claim is required"},
		{"unknown role", changeClaim("role", "node"), `"role" is "node"`},
		{"no class", changeClaim("class", nil), `"class" is required`},
		{"no user", changeClaim("sub", nil), "has 0 bytes"},
		{"long user", changeClaim("sub", strings.Repeat("x", 256)), "has 256 bytes"},
		{"fractional user", changeClaim("sub", 1.5), "is 1.5, expected a string"},
	} {
		if _, err := verifyToken(publicKey, test.token, testTime); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error = %v, expected it to contain %q", test.name, err, test.expected)
		}
	}
}

func newLargestTicket() Ticket {
	return Ticket{
		Identity: link.Identity{
			Class: link.ClassRoute{ID: 1<<32 - 1, Shard: 7, Cores: link.Cores{65535, 2}, StartUnixSeconds: 1_799_999_000},
			Role:  link.RoleStudent, Node: 9, Session: 1<<64 - 1,
			User: class.UserID(strings.Repeat("u", link.MaxTicketPersonSize-60)), Name: strings.Repeat("n", 60),
		},
		Expiry:      testTime.Add(time.Hour),
		Certificate: GetFingerprint([]byte("certificate")).GetPrefix(),
	}
}

func TestLargestTicketIsValidICEUsername(t *testing.T) {
	sealer, ticket := newSealer(1), newLargestTicket()
	sealed := requireValue(sealer.Seal(ticket))
	iceCharacters := regexp.MustCompile(`^[A-Za-z0-9+/]{22,255}$`)
	password := sealer.GetICEPassword(sealed)
	if !iceCharacters.MatchString(sealed) || !iceCharacters.MatchString(password) {
		t.Errorf("ticket %q or password %q does not match %s", sealed, password, iceCharacters)
	}
	opened, err := sealer.Open(sealed, testTime)
	if err != nil || opened != ticket {
		t.Errorf("Open = %+v, %v, expected %+v", opened, err, ticket)
	}
	if opened.Certificate != GetFingerprint([]byte("certificate")).GetPrefix() ||
		opened.Certificate == GetFingerprint([]byte("other")).GetPrefix() {
		t.Error("the ticket does not distinguish the holder's certificate from another")
	}
	if password == newSealer(2).GetICEPassword(sealed) || password == sealer.GetICEPassword(requireValue(sealer.Seal(ticket))) {
		t.Error("the ICE password does not depend on both the key and the ticket")
	}
	oversized := ticket
	oversized.Identity.User += "u"
	opened = requireValue(sealer.Open(requireValue(sealer.Seal(oversized)), testTime))
	if identity := opened.Identity; !identity.IsDigest || identity.User != oversized.Identity.GetDigest() || identity.Name != "" {
		t.Errorf("identity = %+v, expected the digest of a user ID and a name that do not fit", identity)
	}
	oversized.Identity.User = class.UserID(strings.Repeat("u", class.MaxUserIDSize+1))
	if _, err := sealer.Seal(oversized); err == nil {
		t.Error("Seal accepted a user ID of 256 bytes")
	}
}

func TestOpenRefusesModifiedForeignAndExpiredTickets(t *testing.T) {
	sealer, ticket := newSealer(1), newLargestTicket()
	sealed := requireValue(sealer.Seal(ticket))
	invalid := []string{requireValue(newSealer(2).Seal(ticket)), sealed + "\n"}
	for index := range sealed {
		modified := []byte(sealed)
		modified[index] ^= 1
		invalid = append(invalid, sealed[:index], string(modified))
	}
	for _, text := range invalid {
		if _, err := sealer.Open(text, testTime); !errors.Is(err, ErrTicketInvalid) {
			t.Errorf("Open(%q): error = %v, expected ErrTicketInvalid", text, err)
		}
	}
	if _, err := sealer.Open(sealed, ticket.Expiry); !errors.Is(err, ErrTicketExpired) {
		t.Errorf("Open at the expiry: error = %v, expected ErrTicketExpired", err)
	}
}

func FuzzOpenTicket(f *testing.F) {
	sealer, ticket := newSealer(1), newLargestTicket()
	f.Add(requireValue(sealer.Seal(ticket)))
	f.Fuzz(func(t *testing.T, sealed string) {
		if opened, err := sealer.Open(sealed, testTime); err == nil && opened != ticket {
			t.Errorf("Open returned a ticket that was never sealed: %+v", opened)
		}
	})
}

func TestVerifyNodeCertificate(t *testing.T) {
	authority := requireValue(NewAuthority(testTime))
	pool := x509.NewCertPool()
	pool.AddCert(authority.Leaf)
	der := requireValue(NewNodeCertificate(authority, 65535, testTime)).Leaf.Raw
	if node, err := VerifyNodeCertificate(pool, der, testTime); node != 65535 || err != nil {
		t.Errorf("VerifyNodeCertificate = %d, %v, expected 65535", node, err)
	}
	if len(der) > 400 {
		t.Errorf("certificate has %d bytes, expected at most 400 so that a DTLS flight fits in one datagram", len(der))
	}
	for name, der := range map[string][]byte{
		"other authority": requireValue(NewNodeCertificate(requireValue(NewAuthority(testTime)), 1, testTime)).Leaf.Raw,
		"client":          requireValue(NewClientCertificate(testTime)).Leaf.Raw,
		"authority":       authority.Leaf.Raw,
		"truncated":       der[:100],
	} {
		if node, err := VerifyNodeCertificate(pool, der, testTime); err == nil {
			t.Errorf("%s: certificate was accepted as node %d", name, node)
		}
	}
}

func TestFingerprintSpellings(t *testing.T) {
	expected := GetFingerprint([]byte("certificate"))
	text := expected.String()
	for _, spelling := range []string{text, strings.ToLower(text), "sha-256 " + text, strings.ReplaceAll(text, ":", "")} {
		var parsed Fingerprint
		if err := parsed.UnmarshalText([]byte(spelling)); err != nil || parsed != expected {
			t.Errorf("UnmarshalText(%q) = %s, %v", spelling, parsed, err)
		}
	}
	if new(Fingerprint).UnmarshalText([]byte(text[3:])) == nil {
		t.Error("UnmarshalText accepted 31 bytes")
	}
}
