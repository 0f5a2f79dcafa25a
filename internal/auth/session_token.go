package auth

import (
	"time"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/link"
)

// SessionTokenLifetime outlasts the preparation of a class, the class, and the downloads after it.
const SessionTokenLifetime = 24 * time.Hour

// RenewSessionToken returns a new session token for a connected teacher or moderator, and "" for any other role. A media node
// does not know the class's name, so the token has only Claims.SessionClass.
func (s *TicketSealer) RenewSessionToken(identity *link.Identity, now time.Time) (string, error) {
	for _, role := range []Role{RoleTeacher, RoleModerator} {
		if role.GetLinkRole() == identity.Role {
			expiry := now.Add(SessionTokenLifetime)
			return s.SignToken(Claims{Role: role, User: identity.User, SessionClass: identity.Class.ID, Expiry: expiry})
		}
	}
	return "", nil
}

// AllowsClassName reports whether c names the class name or, as a renewed session token does, only a class's ID.
func (c *Claims) AllowsClassName(name string) bool {
	return c.Class == name || c.Class == "" && c.SessionClass != 0
}

// IsSessionToken reports whether token has Claims.SessionClass. It verifies nothing.
func IsSessionToken(token string) bool {
	var unverified jwtClaims
	_, _, err := jwt.NewParser().ParseUnverified(token, &unverified)
	return err == nil && unverified.SessionClass != 0
}
