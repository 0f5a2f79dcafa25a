package api_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
)

func TestJoinDoesNotDependOnAnEarlierConnection(t *testing.T) {
	var usedAddresses sync.Map
	// A connection is silent after its first request, as after the loss of a NAT mapping.
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if _, isUsed := usedAddresses.LoadOrStore(request.RemoteAddr, true); isUsed {
			<-request.Context().Done()
		}
		_, _ = io.WriteString(w, "{}")
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	http.DefaultClient.Transport = server.Client().Transport
	defer func() { http.DefaultClient.Transport = nil }()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for index := range 2 {
		if _, err := (&api.Client{GatewayURL: server.URL}).Join(ctx, api.Request{}); err != nil {
			t.Fatalf("join %d: %v", index, err)
		}
	}
}

func TestJoinSkipsAProxyThatHasNoGateway(t *testing.T) {
	var gateways []*api.Client
	admitPerson := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "{}") }
	for _, handler := range []http.HandlerFunc{http.NotFound, admitPerson} {
		server := httptest.NewServer(handler)
		defer server.Close()
		gateways = append(gateways, &api.Client{GatewayURL: server.URL})
	}
	if _, gateway, err := api.JoinAny(t.Context(), gateways, api.Request{}); gateway != gateways[1] {
		t.Errorf("the gateway is %+v and the error is %v, expected the second gateway", gateway, err)
	}
}
