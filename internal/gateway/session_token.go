package gateway

import (
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
)

// issueSessionToken returns the token with which a person who has joined class id makes HTTP requests about it. A ticket
// keeps the person in the class after the token of the join has expired.
func (g *Gateway) issueSessionToken(claims auth.Claims, id class.ID) (string, error) {
	claims.Course, claims.SessionClass, claims.Expiry = "", id, time.Now().Add(auth.SessionTokenLifetime)
	return g.config.Tickets.SignToken(claims)
}

// checkSessionClass keeps a session token from every other class. Each handler checks that "id" belongs to the path's name.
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
