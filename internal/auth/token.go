// Package auth holds the three credentials of the system: the tokens that people present to a
// gateway, the tickets that admit a connection to a media node, and the certificates of nodes.
package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/credential"
)

// Role is the role that a token grants.
type Role = credential.Role

// Roles of a token.
const (
	RoleStudent     = credential.RoleStudent
	RoleTeacher     = credential.RoleTeacher
	RoleModerator   = credential.RoleModerator
	RoleIntegration = credential.RoleIntegration
	RoleAdmin       = credential.RoleAdmin
	RoleTablet      = credential.RoleTablet
)

// clockSkewTolerance is how far the issuer's wall clock may differ from a gateway's.
const clockSkewTolerance = 30 * time.Second

// Claims is the content of a token.
type Claims struct {
	// Class is the class's name. It is empty for a role that manages all classes, and in a renewed session token.
	Class string
	// Course replaces Class in a token for all classes of a course. A gateway sets Class once it has selected one of them.
	Course string
	Role   Role
	User   class.UserID
	// Name is the display name. TokenVerifier defaults it to User and truncates it to class.MaxNameSize.
	Name   string
	Expiry time.Time
	// SessionClass is set in a session token, which is valid only for requests about the class with this ID.
	SessionClass class.ID
}

type jwtClaims struct {
	jwt.RegisteredClaims
	// User shadows RegisteredClaims.Subject.
	User   subject `json:"sub"`
	Class  string  `json:"class,omitempty"`
	Course string  `json:"course,omitempty"`
	Role   Role    `json:"role"`
	Name   string  `json:"name,omitempty"`

	SessionClass class.ID `json:"classroom_session_class,omitempty"`
}

// UnmarshalJSON matches claim names exactly, as RFC 7519 requires. The default decoder would take "Role" for "role".
func (c *jwtClaims) UnmarshalJSON(data []byte) error {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(data, &members); err != nil {
		return err
	}
	for name, target := range map[string]any{
		"iss": &c.Issuer, "aud": &c.Audience, "exp": &c.ExpiresAt, "nbf": &c.NotBefore,
		"sub": &c.User, "class": &c.Class, "role": &c.Role, "name": &c.Name, "classroom_session_class": &c.SessionClass,
	} {
		if value, isPresent := members[name]; isPresent {
			if err := json.Unmarshal(value, target); err != nil {
				return fmt.Errorf("claim %q: %w", name, err)
			}
		}
	}
	// A sign-in may use this claim for its own purposes beside "class", which then decides alone.
	if value, isPresent := members["course"]; isPresent && c.Class == "" && json.Unmarshal(value, &c.Course) != nil {
		return fmt.Errorf(`claim "course" is %.40s, expected a string`, value)
	}
	return nil
}

// subject is the claim "sub". RFC 7519 makes it a string, but sign-ins also send a database's integer key.
type subject string

// UnmarshalJSON keeps the digits of an integer, which a float64 would round.
func (s *subject) UnmarshalJSON(data []byte) error {
	if strings.Trim(string(data), "0123456789") == "" {
		*s = subject(data)
	} else if json.Unmarshal(data, (*string)(s)) != nil {
		return fmt.Errorf(`claim "sub" (user ID) is %.40s, expected a string or an unsigned integer`, data)
	}
	return nil
}

func (c *Claims) validate() error {
	if !c.Role.ManagesClasses() && c.Role.GetLinkRole() == 0 || c.Role == RoleTablet && c.SessionClass == 0 {
		return fmt.Errorf(`claim "role" is %q, expected student, teacher, moderator, integration or admin`, c.Role)
	}
	if !c.Role.ManagesClasses() && c.Class == "" && c.Course == "" && c.SessionClass == 0 {
		return fmt.Errorf(`claim "class" is required for role %s, unless the token has "course"`, c.Role)
	}
	if c.Role.ManagesClasses() && (c.Class != "" || c.Course != "" || c.SessionClass != 0) {
		return fmt.Errorf(`role %s applies to all classes, so its token must have neither "class" nor "course"`, c.Role)
	}
	// Truncating a user ID could merge two people, so an over-long one is refused.
	if len(c.User) == 0 || len(c.User) > class.MaxUserIDSize {
		return fmt.Errorf(`claim "sub" (user ID) has %d bytes, expected 1 to %d`, len(c.User), class.MaxUserIDSize)
	}
	return nil
}

// AllowsCourse is false if c names a course other than course.
func (c *Claims) AllowsCourse(course string) bool { return c.Course == "" || c.Course == course }

var plainTokenHeader = encodeTokenHeader(`{"alg":"EdDSA","typ":"JWT"}`)

// SignToken returns claims as a JWT signed with EdDSA.
func SignToken(key ed25519.PrivateKey, claims Claims) (string, error) {
	return signToken(jwt.SigningMethodEdDSA, key, plainTokenHeader, claims)
}

// signToken takes the header in its encoded form, which is the same for all tokens of one kind.
func signToken(method jwt.SigningMethod, key any, header string, claims Claims) (string, error) {
	if err := claims.validate(); err != nil {
		return "", err
	}
	if claims.Expiry.IsZero() {
		return "", errors.New(`claim "exp" is required`)
	}
	payload, err := json.Marshal(jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(claims.Expiry)},
		User:             subject(claims.User),
		Class:            claims.Class,
		Course:           claims.Course,
		Role:             claims.Role,
		Name:             TruncateName(claims.Name),
		SessionClass:     claims.SessionClass,
	})
	if err != nil {
		return "", err
	}
	signed := header + base64.RawURLEncoding.EncodeToString(payload)
	signature, err := method.Sign(signed, key)
	if err != nil {
		return "", err
	}
	return signed + "." + base64.RawURLEncoding.EncodeToString(signature), nil
}

// encodeTokenHeader returns the start of a token with the given JSON header, up to and including its first dot.
func encodeTokenHeader(header string) string {
	return base64.RawURLEncoding.EncodeToString([]byte(header)) + "."
}

// TruncateName shortens name to at most class.MaxNameSize bytes, at a rune boundary.
func TruncateName(name string) string {
	if len(name) <= class.MaxNameSize {
		return name
	}
	end := class.MaxNameSize
	for end > 0 && !utf8.RuneStart(name[end]) {
		end--
	}
	return name[:end]
}
