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

func (h unreadyHealth) writeReply(w http.ResponseWriter) {
	w.WriteHeader(http.StatusServiceUnavailable)
	// Writing fails only if the client has gone.
	_ = json.NewEncoder(w).Encode(h)
}

// checkHealth fails while the gateway admits nobody, so that a load balancer selects another.
func (g *Gateway) checkHealth(context.Context, *http.Request) (any, error) {
	if g.IsReady() {
		return g.getHealth(), nil
	}
	return unreadyHealth{g.getHealth(), api.Error{
		Code: api.CodeUnavailable, Message: "the gateway has not read the class directory since its start, and admits nobody",
	}}, nil
}
