package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"zuhra.academy/classroom/promises/cluster"
)

const httpTimeout = 10 * time.Second

// statusError is the status of an unsuccessful HTTP reply.
type statusError int

func (e statusError) Error() string { return fmt.Sprintf("status %d", int(e)) }

// getStatus returns the status in err, or 0.
func getStatus(err error) int {
	status, _ := errors.AsType[statusError](err)
	return int(status)
}

// callAPI sends an admin request to each gateway in turn until one accepts it, and decodes the JSON reply into reply.
func (w *Workload) callAPI(ctx context.Context, method, path string, body map[string]any, reply any) (err error) {
	var content []byte
	if body != nil {
		if content, err = json.Marshal(body); err != nil {
			return err
		}
	}
	for _, url := range w.GatewayURLs {
		if err = w.callGateway(ctx, method, url+path, content, reply); err == nil {
			break
		}
	}
	return err
}

func (w *Workload) callGateway(ctx context.Context, method, url string, content []byte, reply any) error {
	return w.callWithToken(ctx, w.AdminToken, method, url, content, reply)
}

// callWithToken decodes the JSON reply into reply, or copies it if reply is a *[]byte.
func (w *Workload) callWithToken(ctx context.Context, token, method, url string, content []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set("Content-Type", "application/json")
	response, err := w.newHTTPClient(cluster.CleanClients).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s %s: %w: %s", method, url, statusError(response.StatusCode), message)
	}
	if body, isBytes := reply.(*[]byte); isBytes {
		*body, err = io.ReadAll(response.Body)
		return err
	}
	return json.NewDecoder(response.Body).Decode(reply)
}

func (w *Workload) newHTTPClient(host cluster.Host) *http.Client {
	if !w.IsLocal {
		return &http.Client{Transport: w.Transport, Timeout: httpTimeout}
	}
	return &http.Client{Transport: hostTransport{w.Transport, host}, Timeout: httpTimeout}
}

// hostTransport replaces the nodes' addresses in a join reply with those of their links with host.
// Addresses that a client learns later from a node stay those of cluster.CleanClients.
type hostTransport struct {
	next http.RoundTripper
	host cluster.Host
}

func (t hostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	publicPrefix, hostPrefix := cluster.FormatAddressPrefix(cluster.CleanClients), cluster.FormatAddressPrefix(t.host)
	content = bytes.ReplaceAll(content, []byte(publicPrefix), []byte(hostPrefix))
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(content)), int64(len(content))
	return response, nil
}
