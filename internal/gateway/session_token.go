package gateway

import (
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

// issueSessionToken returns the token with which a person who has joined class id makes HTTP requests about it. A ticket
// keeps the person in the class after the token of the join has expired.
func (g *Gateway) issueSessionToken(claims auth.Claims, id class.ID) (string, error) {
	claims.Course, claims.SessionClass, claims.Expiry = "", id, time.Now().Add(auth.SessionTokenLifetime)
	return g.config.Tickets.SignToken(claims)
}
