package gateway

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	floorclient "zuhra.academy/classroom/internal/floor/client"
)

// sessionTokenLifetime outlasts the preparation of a class, the class, and the downloads after it.
const sessionTokenLifetime = 24 * time.Hour

// issueSessionToken returns the token with which a person who has joined class id makes HTTP requests about it. A ticket
// keeps the person in the class after the token of the join has expired.
func (g *Gateway) issueSessionToken(claims auth.Claims, id class.ID) (string, error) {
	claims.SessionClass, claims.Expiry = id, time.Now().Add(sessionTokenLifetime)
	return g.config.Tickets.SignToken(claims)
}

// verifyTokenOrTicket also accepts a session token that has expired, or whose key is retired, if its holder's ticket follows it.
func (g *Gateway) verifyTokenOrTicket(ctx context.Context, bearer string) (auth.Claims, error) {
	token, _, hasTicket := strings.Cut(bearer, auth.TicketSeparator)
	if claims, err := g.verifyToken(ctx, token); err == nil || !hasTicket {
		return claims, err
	}
	claims, err := g.config.Tickets.VerifyByTicket(bearer, time.Now())
	if err != nil {
		return claims, newError(http.StatusUnauthorized, api.CodeInvalidToken, "invalid session token: %s", err)
	}
	if running, isListed := g.classes.getSnapshot().classes[claims.Class]; isListed && running.ID == claims.SessionClass {
		return claims, nil
	}
	switch _, err := g.config.Directory.LookupClass(ctx, claims.Class, claims.SessionClass); {
	case errors.Is(err, floorclient.ErrClassNotFound) || errors.Is(err, floorclient.ErrClassName):
		return auth.Claims{}, newError(http.StatusUnauthorized, api.CodeInvalidToken,
			"invalid session token: no class has the name %q and the ticket's ID %d", claims.Class, claims.SessionClass)
	case err != nil:
		return auth.Claims{}, newUnavailableError(err)
	}
	return claims, nil
}

// checkSessionClass keeps a session token from every other class with the same name.
func checkSessionClass(claims *auth.Claims, request *http.Request) error {
	if claims.SessionClass == 0 {
		return nil
	}
	id, err := parseParameter(request, "id", 32, "the ID of a class")
	if err == nil && class.ID(id) != claims.SessionClass {
		return newError(http.StatusForbidden, api.CodeForbidden, `parameter "id" is %d, expected %d for this session token`, id,
			claims.SessionClass)
	}
	return err
}
