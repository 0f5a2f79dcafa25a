package gateway

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
)

func (g *Gateway) verifyBearer(ctx context.Context, request *http.Request) (auth.Claims, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Claims{}, newError(http.StatusUnauthorized, api.CodeInvalidToken, `expected the header "Authorization: Bearer TOKEN"`)
	}
	claims, err := g.verifyToken(ctx, token)
	if err != nil {
		return claims, err
	}
	return claims, checkSessionClass(&claims, request)
}

// requireAdmin guards the operations on nodes.
func (g *Gateway) requireAdmin(handler apiHandler) apiHandler {
	return g.requireRole(handler, auth.RoleAdmin)
}

// requireManager guards the operations on classes that no person of a class may call.
func (g *Gateway) requireManager(handler apiHandler) apiHandler {
	return g.requireRole(handler, auth.RoleIntegration)
}

// requireRole admits role, and auth.RoleAdmin.
func (g *Gateway) requireRole(handler apiHandler, role auth.Role) apiHandler {
	expected := strings.Join(slices.Compact([]string{string(auth.RoleAdmin), string(role)}), " or ")
	return func(ctx context.Context, request *http.Request) (any, error) {
		claims, err := g.verifyBearer(ctx, request)
		if err != nil {
			return nil, err
		}
		if claims.Role != auth.RoleAdmin && claims.Role != role {
			return nil, newError(http.StatusForbidden, api.CodeForbidden, "token has role %s, expected %s", claims.Role, expected)
		}
		return handler(attachActor(ctx, &claims), request)
	}
}

// requireClassRole admits an admin, and whoever has one of roles in the class that the path names.
func (g *Gateway) requireClassRole(handler apiHandler, roles ...auth.Role) apiHandler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		claims, err := g.verifyBearer(ctx, request)
		if err != nil {
			return nil, err
		}
		if name := request.PathValue("name"); !claims.Role.ManagesClasses() &&
			(!slices.Contains(roles, claims.Role) || claims.Course == "" && !claims.AllowsClassName(name)) {
			return nil, newError(http.StatusForbidden, api.CodeForbidden,
				"token has role %s in class %q, expected %s or one of %s in class %q", claims.Role, claims.Class,
				auth.RoleAdmin, roles, name)
		}
		if claims.Course != "" && !claims.Role.ManagesClasses() {
			if err := g.pinCourseClass(ctx, &claims, request); err != nil {
				return nil, err
			}
		}
		return handler(attachActor(ctx, &claims), request)
	}
}
