package api_test

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
)

// scriptedTransport answers as the request's host name says.
type scriptedTransport struct{}

func (scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	respond := func(status int, body string) (*http.Response, error) {
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
	}
	switch request.URL.Host {
	case "silent":
		<-request.Context().Done()
		return nil, request.Context().Err()
	case "closed":
		return nil, errors.New("connection refused")
	case "unavailable":
		return respond(http.StatusServiceUnavailable, `{"code": "unavailable"}`)
	case "forbidden":
		return respond(http.StatusForbidden, `{"code": "forbidden"}`)
	case "slow":
		time.Sleep(time.Second)
	}
	return respond(http.StatusOK, `{"ticket": "`+request.URL.Host+`"}`)
}

func TestJoinAsksTheNextGatewayWhenOneFailsOrIsSlow(t *testing.T) {
	for hosts, expected := range map[string]struct {
		ticket, code string
		duration     time.Duration
	}{
		"live silent":             {ticket: "live"},
		"silent live":             {ticket: "live", duration: 300 * time.Millisecond},
		"silent silent live":      {ticket: "live", duration: 900 * time.Millisecond},
		"closed unavailable live": {ticket: "live"},
		"slow silent":             {ticket: "slow", duration: time.Second},
		"forbidden live":          {code: api.CodeForbidden},
		"closed unavailable":      {code: api.CodeUnavailable},
	} {
		synctest.Test(t, func(t *testing.T) {
			var gateways []*api.Client
			for host := range strings.FieldsSeq(hosts) {
				gateways = append(gateways, &api.Client{
					GatewayURL: "http://" + host, HTTPClient: &http.Client{Transport: scriptedTransport{}},
				})
			}
			start := time.Now()
			reply, gateway, err := api.JoinAny(t.Context(), gateways, api.Request{})
			if duration := time.Since(start); duration != expected.duration {
				t.Errorf("%s: duration = %v, expected %v", hosts, duration, expected.duration)
			}
			if refusal, isRefusal := errors.AsType[*api.Error](err); expected.code != "" && (!isRefusal || refusal.Code != expected.code) {
				t.Errorf("%s: error = %v, expected the code %q", hosts, err, expected.code)
			}
			if expected.ticket != "" && (err != nil || reply.Ticket != expected.ticket || gateway.GatewayURL != "http://"+expected.ticket) {
				t.Errorf("%s: reply = %+v and error = %v, expected that of %q", hosts, reply, err, expected.ticket)
			}
		})
	}
}
