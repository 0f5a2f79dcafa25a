package auth

import (
	"cmp"
	"crypto/hmac"
	"errors"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
)

// TicketSeparator joins a session token, its holder's newest ticket and that ticket's ICE password to one bearer token. Media nodes
// renew only the ticket, so it is what outlasts a rotation of the key.
const TicketSeparator = "~"

// VerifyByTicket returns the claims of the session token in bearer if the ticket in bearer confirms them. A ticket has only its
// class's ID, so the caller must check that Claims.Class names the class Claims.SessionClass.
func (s *TicketSealer) VerifyByTicket(bearer string, now time.Time) (Claims, error) {
	token, credentials, _ := strings.Cut(bearer, TicketSeparator)
	sealed, password, _ := strings.Cut(credentials, TicketSeparator)
	ticket, err := s.Open(sealed, now)
	if err != nil {
		return Claims{}, err
	}
	if !hmac.Equal([]byte(password), []byte(s.GetICEPassword(sealed))) {
		return Claims{}, errors.New("the ICE password is not that of the ticket")
	}
	var parsed jwtClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &parsed); err != nil {
		return Claims{}, err
	}
	claimed := link.Identity{User: class.UserID(parsed.User), Name: cmp.Or(parsed.Name, string(parsed.User))}
	holder := &ticket.Identity
	digest := holder.User
	if !holder.IsDigest {
		digest = holder.GetDigest()
	}
	hasSessionToken := holder.Role == link.RoleTeacher || holder.Role == link.RoleModerator
	if !hasSessionToken || parsed.Role.GetLinkRole() != holder.Role || claimed.GetDigest() != digest {
		return Claims{}, errors.New("the ticket is not that of the session token's teacher or moderator")
	}
	return Claims{
		Class: parsed.Class, Role: parsed.Role, User: claimed.User, Name: claimed.Name,
		Expiry: ticket.Expiry, SessionClass: holder.Class.ID,
	}, nil
}
