package gateway

import (
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

// issueSessionToken returns the token with which a person who has joined class id makes HTTP requests about it. A ticket
// keeps the person in the class after the token of the join has expired.
func (g *Gateway) issueSessionToken(claims auth.Claims, id class.ID) (string, error) {
	claims.Course, claims.SessionClass, claims.Expiry = "", id, g.config.Clock.GetTime().Add(auth.SessionTokenLifetime)
	return g.config.Tickets.SignToken(claims)
}

// getTokenTime returns the time against which the expiry of token is checked. Nodes date session tokens by the agreed time, like
// tickets. The issuer of any other token uses its own clock.
func (g *Gateway) getTokenTime(token string) time.Time {
	if g.config.Clock.GetLocalError() != 0 && auth.IsSessionToken(token) {
		return g.config.Clock.GetTime()
	}
	return time.Now()
}
