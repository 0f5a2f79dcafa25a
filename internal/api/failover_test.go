package api_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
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
	case "epoch1", "epoch2":
		return respond(http.StatusOK, fmt.Sprintf(`{"ticket": %q, "provisional": true, "class": {"log_epoch": %s}}`,
			request.URL.Host, strings.TrimPrefix(request.URL.Host, "epoch")))
	case "healthy":
		return respond(http.StatusOK, `{"directory_reachable": true}`)
	case "proxy":
		return respond(http.StatusBadGateway, "")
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
		"epoch1 live":             {ticket: "live"},
		"epoch1 silent live":      {ticket: "live", duration: 300 * time.Millisecond},
		"epoch1 epoch2 epoch1":    {ticket: "epoch2"},
		"epoch1 closed":           {ticket: "epoch1"},
		"epoch1 silent":           {ticket: "epoch1", duration: time.Second},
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

func TestRejoinRefusesAProvisionalReplyOfTheRolledBackEpoch(t *testing.T) {
	gateways := []*api.Client{{GatewayURL: "http://epoch1", HTTPClient: &http.Client{Transport: scriptedTransport{}}}}
	for rolledBackEpoch, expectsReply := range map[uint32]bool{0: true, 1: false} {
		if reply, _, err := api.RejoinAny(t.Context(), gateways, api.Request{}, &rolledBackEpoch); (err == nil) != expectsReply {
			t.Errorf("rolledBackEpoch %d: reply = %+v and error = %v", rolledBackEpoch, reply, err)
		}
	}
}

func TestSelectGatewayPrefersOneThatAnswersToADeadOne(t *testing.T) {
	for hosts, expectedIndex := range map[string]int{
		"closed unavailable": 1, "silent proxy isolated": 2, "unavailable isolated healthy": 2, "slow isolated": 0, "closed silent": 0,
	} {
		synctest.Test(t, func(t *testing.T) {
			var gateways []*api.Client
			for host := range strings.FieldsSeq(hosts) {
				gateways = append(gateways, &api.Client{
					GatewayURL: "http://" + host, HTTPClient: &http.Client{Transport: scriptedTransport{}},
				})
			}
			if index := slices.Index(gateways, api.SelectGateway(t.Context(), gateways)); index != expectedIndex {
				t.Errorf("%s: index = %d, expected %d", hosts, index, expectedIndex)
			}
		})
	}
}
