package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/store"
)

func (g *Gateway) verifyBearer(ctx context.Context, request *http.Request) (auth.Claims, error) {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return auth.Claims{}, httpapi.NewError(http.StatusUnauthorized, api.CodeInvalidToken,
			`expected the header "Authorization: Bearer TOKEN"`)
	}
	return g.Tokens.VerifyToken(ctx, token)
}

// requirePermission calls handler only for the callers that permissions lists for pattern.
func (g *Gateway) requirePermission(pattern string, handler httpapi.Handler) httpapi.Handler {
	permitted := permissions[pattern]
	if permitted == anyCaller {
		return handler
	}
	return func(ctx context.Context, request *http.Request) (any, error) {
		claims, err := g.verifyBearer(ctx, request)
		if err != nil {
			return nil, err
		}
		kinds, suffix := linkKinds, ""
		if claims.SessionClass != 0 {
			kinds, suffix = sessionKinds, " in a token that is no session token"
		}
		if permitted&kinds[claims.Role] == 0 {
			return nil, httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "token has role %s, expected %s%s", claims.Role,
				permitted.describeRoles(), suffix)
		}
		// The actor precedes the check, whose reads count as the student's.
		ctx = httpapi.AttachActor(ctx, &claims)
		if !claims.Role.ManagesClasses() && strings.Contains(pattern, " "+classPath) {
			if err := g.checkClassScope(ctx, &claims, request); err != nil {
				return nil, err
			}
		}
		return handler(httpapi.WithClaims(ctx, claims), request)
	}
}

// checkClassScope returns a 403 error unless a person's token covers the class of request. Where the decision depends on the class's
// record, the request then has its ID in the parameter "id", so that the handler cannot reach another class with the same name.
func (g *Gateway) checkClassScope(ctx context.Context, claims *auth.Claims, request *http.Request) error {
	parameter, err := httpapi.ParseParameter(request, "id", 32, "the ID of a class")
	name, id := request.PathValue("name"), class.ID(parameter)
	switch {
	case claims.Course == "" && !claims.AllowsClassName(name):
		return httpapi.NewError(http.StatusForbidden, api.CodeForbidden, "token has role %s in class %q, expected class %q", claims.Role,
			claims.Class, name)
	case err != nil:
		return err
	case claims.SessionClass != 0 && id != claims.SessionClass:
		return httpapi.NewError(http.StatusForbidden, api.CodeForbidden, `parameter "id" is %d, expected %d for this session token`, id,
			claims.SessionClass)
	case claims.SessionClass != 0 || claims.Course == "" && id == 0:
		return nil
	}
	// A whole audience shares cached reads. The other listed requests concern only a running class, and work without the directory.
	usesCache := claims.Role == auth.RoleStudent || request.Pattern == "GET "+classPath || request.Pattern == "GET "+encoderPath ||
		id != 0 && strings.HasSuffix(request.Pattern, slidePath)
	requested, err := g.resolveClass(ctx, name, id, usesCache)
	if err != nil {
		return err
	}
	if claims.Course != "" {
		query := request.URL.Query()
		query.Set("id", fmt.Sprint(requested.ID))
		request.URL.RawQuery, claims.Class = query.Encode(), name
		return httpapi.CheckCourse(claims, requested)
	}
	newest, err := g.resolveClass(ctx, name, 0, usesCache)
	if err == nil && newest.Course != requested.Course && usesCache {
		// The cached class can be the predecessor of the requested one.
		var record directory.ClassRecord
		record, err = g.Store.LookUpRecord(ctx, name, 0)
		newest = store.ConvertRecord(record)
	}
	if err == nil && newest.Course != requested.Course {
		return httpapi.NewError(http.StatusForbidden, api.CodeForbidden,
			"class %q with ID %d is in another course than the newest class with that name, so it needs a token of its course", name, id)
	}
	return err
}

// resolveClass returns the class with name and id, which may have ended. An id of 0 selects the newest.
func (g *Gateway) resolveClass(ctx context.Context, name string, id class.ID, usesCache bool) (api.Class, error) {
	findRecord := g.Store.LookUpRecord
	if usesCache {
		if running, isRunning := g.Store.Classes.GetSnapshot().Classes[name]; isRunning && (id == 0 || id == running.ID) {
			return running, nil
		}
		findRecord = g.Store.LoadRecord
	}
	record, err := findRecord(ctx, name, id)
	return store.ConvertRecord(record), err
}
