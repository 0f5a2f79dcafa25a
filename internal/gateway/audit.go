package gateway

import (
	"context"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor"
)

type actorKey struct{}

func attachActor(ctx context.Context, claims *auth.Claims) context.Context {
	return context.WithValue(ctx, actorKey{}, floor.Actor{User: claims.User, Role: string(claims.Role)})
}

// GetActor returns the person whose request ctx belongs to, or zero for the gateway's own work.
func GetActor(ctx context.Context) floor.Actor {
	actor, _ := ctx.Value(actorKey{}).(floor.Actor)
	return actor
}
