package gateway

import (
	"context"
	"encoding/json"
	"net/http"

	"zuhra.academy/classroom/internal/api"
)

// unreadyHealth is an error that also has the fields of api.Health, from which a page takes its fallback gateways.
type unreadyHealth struct {
	api.Health
	api.Error
}

func (h unreadyHealth) WriteReply(w http.ResponseWriter) {
	w.WriteHeader(http.StatusServiceUnavailable)
	// Writing fails only if the client has gone.
	_ = json.NewEncoder(w).Encode(h)
}

// checkHealth fails while the gateway cannot admit people, so that a load balancer selects another.
func (g *Gateway) checkHealth(context.Context, *http.Request) (any, error) {
	var problem string
	switch {
	case !g.Store.IsReady():
		problem = "the gateway has not read the class directory since its start, and admits nobody"
	case g.config.Tokens.LacksKeySet():
		problem = "the gateway has fetched no key from jwks_url, and admits nobody with the sign-in's tokens"
	default:
		return g.getHealth(), nil
	}
	return unreadyHealth{g.getHealth(), api.Error{Code: api.CodeUnavailable, Message: problem}}, nil
}
