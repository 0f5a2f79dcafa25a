// Package tokens verifies people's tokens, and issues those that the gateway signs itself.
package tokens

import (
	"context"
	"errors"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/enrolment"
	"zuhra.academy/classroom/internal/gateway/httpapi"
)

const (
	defaultTokenLifetime = 12 * time.Hour
	maxTokenLifetime     = 7 * 24 * time.Hour
)

// Service is safe for concurrent use.
type Service struct {
	// Tickets has the keys that seal tickets and sign the gateway's own tokens.
	Tickets  *auth.TicketSealer
	verifier *auth.TokenVerifier
	clock    *enrolment.Clock
}

// New returns a service that dates its tokens by clock.
func New(verifier *auth.TokenVerifier, tickets *auth.TicketSealer, clock *enrolment.Clock) *Service {
	return &Service{Tickets: tickets, verifier: verifier, clock: clock}
}

// IssueSessionToken returns the token with which a person who has joined class id makes HTTP requests about it. A ticket
// keeps the person in the class after the token of the join has expired.
func (s *Service) IssueSessionToken(claims auth.Claims, id class.ID) (string, error) {
	claims.Course, claims.SessionClass, claims.Expiry = "", id, s.clock.GetTime().Add(auth.SessionTokenLifetime)
	return s.Tickets.SignToken(claims)
}

// getTokenTime returns the time against which the expiry of token is checked. Nodes date session tokens by the agreed time, like
// tickets. The issuer of any other token uses its own clock.
func (s *Service) getTokenTime(token string) time.Time {
	if s.clock.GetLocalError() != 0 && auth.IsSessionToken(token) {
		return s.clock.GetTime()
	}
	return time.Now()
}

// VerifyToken returns the claims of a valid token, or the API's error.
func (s *Service) VerifyToken(ctx context.Context, token string) (auth.Claims, error) {
	claims, err := s.verifier.Verify(ctx, token, s.getTokenTime(token))
	if errors.Is(err, auth.ErrKeySetUnavailable) {
		return claims, httpapi.NewError(http.StatusServiceUnavailable, api.CodeUnavailable,
			"%s; repeat the request", auth.ErrKeySetUnavailable)
	} else if err != nil {
		return claims, httpapi.NewError(http.StatusUnauthorized, api.CodeInvalidToken, "invalid token: %s", err)
	}
	return claims, nil
}

// IssueToken signs a token for a person of one class or one course.
func (s *Service) IssueToken(_ context.Context, request api.TokenRequest) (api.TokenReply, error) {
	if request.LifetimeSeconds < 0 || request.LifetimeSeconds > int(maxTokenLifetime.Seconds()) {
		return api.TokenReply{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`field "lifetime_seconds" is %d, expected 1 to %.0f`, request.LifetimeSeconds, maxTokenLifetime.Seconds())
	}
	lifetime := time.Duration(request.LifetimeSeconds) * time.Second
	if lifetime == 0 {
		lifetime = defaultTokenLifetime
	}
	if request.Class != "" && request.Course != "" {
		return api.TokenReply{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest,
			`expected either field "class" or field "course"`)
	}
	token, err := s.Tickets.SignToken(auth.Claims{
		Class: request.Class, Course: request.Course, Role: request.Role, User: request.User, Name: request.Name,
		Expiry: s.clock.GetTime().Add(lifetime),
	})
	if err != nil {
		return api.TokenReply{}, httpapi.NewError(http.StatusBadRequest, api.CodeInvalidRequest, "%s", err)
	}
	return api.TokenReply{Token: token}, nil
}
