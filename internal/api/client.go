package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// maxReplySize bounds the memory that a gateway can make a client allocate. It holds the attendance of the largest class.
const maxReplySize = 1 << 30

// Client calls one gateway. It is safe for concurrent use. A refusal is returned as an *Error.
type Client struct {
	// GatewayURL is the base URL, such as "http://127.0.0.1:8080".
	GatewayURL string
	// HTTPClient defaults to http.DefaultClient, with a new connection for each request.
	HTTPClient *http.Client
	// AdminToken authorizes every method but Join and GetHealth.
	AdminToken string
	// TeacherSession, if not 0, makes a change of a slide and EndClassByID fail once a newer session has taken over.
	TeacherSession uint64
	// IsTablet says that TeacherSession is a tablet's.
	IsTablet bool
}

// Join exchanges a token for a ticket and a list of nodes.
func (c *Client) Join(ctx context.Context, request Request) (*Reply, error) {
	var reply Reply
	if err := c.sendRequest(ctx, http.MethodPost, JoinPath, request, &reply); err != nil {
		return nil, err
	}
	return &reply, nil
}

// CreateClass creates a class, or returns the running class with that name.
func (c *Client) CreateClass(ctx context.Context, request CreateClassRequest) (created Class, err error) {
	err = c.sendRequest(ctx, http.MethodPost, ClassesPath, request, &created)
	return created, err
}

// ListClasses returns the running classes.
func (c *Client) ListClasses(ctx context.Context) ([]Class, error) {
	return c.FindClasses(ctx, ClassFilter{})
}

// EndClass ends the class with the name.
func (c *Client) EndClass(ctx context.Context, name string) error {
	return c.sendRequest(ctx, http.MethodDelete, ClassesPath+"/"+escapeSegment(name), nil, &struct{}{})
}

// GetHealth returns the gateway's view of the cluster.
func (c *Client) GetHealth(ctx context.Context) (health Health, err error) {
	err = c.sendRequest(ctx, http.MethodGet, HealthPath, nil, &health)
	return health, err
}

// escapeSegment keeps text one segment of a path. url.PathEscape alone leaves "." and "..", which name other paths.
func escapeSegment(text string) string {
	if text == "." || text == ".." {
		return strings.Repeat("%2E", len(text))
	}
	return url.PathEscape(text)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body, reply any) error {
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return err
		}
	}
	return c.sendBytes(ctx, method, path, "application/json", encoded.Bytes(), reply)
}

func (c *Client) sendBytes(ctx context.Context, method, path, contentType string, body []byte, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.GatewayURL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", contentType)
	if c.AdminToken != "" {
		request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	}
	httpClient := *cmp.Or(c.HTTPClient, http.DefaultClient)
	if shared, isPooled := cmp.Or(httpClient.Transport, http.DefaultTransport).(*http.Transport); isPooled && c.HTTPClient == nil {
		// A timeout leaves an HTTP/2 connection in the pool, so one that a NAT has dropped would fail every later request.
		// With request.Close instead, a server that refuses an upload early resets the connection before its reply is read.
		private := shared.Clone()
		defer private.CloseIdleConnections()
		httpClient.Transport = private
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err != nil {
		return fmt.Errorf("%s %s: read reply: %w", method, request.URL, err)
	}
	if response.StatusCode/100 != 2 {
		refusal := &Error{Status: response.StatusCode}
		if json.Unmarshal(data, refusal) != nil || refusal.Code == "" {
			return fmt.Errorf("%s %s: unexpected status %s", method, request.URL, response.Status)
		}
		return refusal
	}
	if file, isFile := reply.(*[]byte); isFile {
		*file = data
		return nil
	}
	if err := json.Unmarshal(data, reply); err != nil {
		return fmt.Errorf("%s %s: decode reply: %w", method, request.URL, err)
	}
	return nil
}
