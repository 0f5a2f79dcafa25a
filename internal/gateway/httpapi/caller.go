package httpapi

import (
	"context"
	"net/http"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor"
)

type actorKey struct{}

// AttachActor is WithActor for the person that claims names.
func AttachActor(ctx context.Context, claims *auth.Claims) context.Context {
	return WithActor(ctx, floor.Actor{User: claims.User, Role: string(claims.Role)})
}

// GetActor returns the person whose request ctx belongs to, or zero for the gateway's own work.
func GetActor(ctx context.Context) floor.Actor {
	actor, _ := ctx.Value(actorKey{}).(floor.Actor)
	return actor
}

// WithActor returns ctx with the actor that the audit record of a change names.
func WithActor(ctx context.Context, actor floor.Actor) context.Context {
	return context.WithValue(ctx, actorKey{}, actor)
}

type claimsKey struct{}

// GetClaims returns the claims that requirePermission has accepted for the request of ctx.
func GetClaims(ctx context.Context) auth.Claims {
	claims, _ := ctx.Value(claimsKey{}).(auth.Claims)
	return claims
}

// WithClaims returns ctx with the claims of the request's verified token.
func WithClaims(ctx context.Context, claims auth.Claims) context.Context {
	return context.WithValue(ctx, claimsKey{}, claims)
}

// CheckCourse returns a 403 error if claims names a course that described is not in.
func CheckCourse(claims *auth.Claims, described api.Class) error {
	if !claims.AllowsCourse(described.Course) {
		return NewError(http.StatusForbidden, api.CodeForbidden, "class %q is not in the token's course %q", described.Name, claims.Course)
	}
	return nil
}
