package gateway

import (
	"context"
	"net/http"
	"strings"

	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// handleSlashUser routes the user ID "/" for a pattern with {user}. http.ServeMux takes the segment %2F for a trailing slash, which
// no wildcard matches.
func (g *Gateway) handleSlashUser(mux *http.ServeMux, pattern string, handler httpapi.Handler) {
	prefix, suffix, hasUser := strings.Cut(pattern, "{user}")
	if !hasUser {
		return
	}
	mux.Handle(prefix+"%2F"+suffix, g.encodeReply(func(ctx context.Context, request *http.Request) (any, error) {
		if strings.HasSuffix(request.URL.EscapedPath(), "/") {
			return refuseUnknownOperation(ctx, request)
		}
		request.SetPathValue("user", "/")
		return handler(ctx, request)
	}))
}
