// Package httpapi holds what the handlers of all the gateway's packages share: errors, parameters, the caller's identity, replies and
// limits on concurrent requests. Package gateway routes requests to those handlers, and authorizes them first.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/api"
)

const (
	// DirectoryTimeout bounds the wait of an HTTP request for floor control.
	DirectoryTimeout = 5 * time.Second
	// TransferUnit is the number of bytes of a body that a client must send in each BodyTimeout, or it loses its connection.
	TransferUnit = 32 << 10
	// BodyTimeout outlasts the stalls of a phone at 40% loss.
	BodyTimeout = 10 * time.Second
)

// MaxBodySize is many times the size of a join request with a long token.
const MaxBodySize = 16 << 10

// Handler returns the value to send as JSON, or an error, usually a *api.Error.
type Handler func(ctx context.Context, request *http.Request) (any, error)

// DecodeBody returns a handler that passes the request's JSON body to handle. It refuses unknown fields.
func DecodeBody[Body, Reply any](handle func(context.Context, Body) (Reply, error)) Handler {
	return func(ctx context.Context, request *http.Request) (any, error) {
		data, err := io.ReadAll(request.Body)
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
			return nil, NewError(http.StatusRequestEntityTooLarge, api.CodeTooLarge, "request body exceeds %d bytes", MaxBodySize)
		}
		var body Body
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		if err == nil {
			err = decoder.Decode(&body)
		}
		if err == nil && len(bytes.TrimSpace(data[decoder.InputOffset():])) > 0 {
			err = errors.New("data follows the JSON object")
		}
		if err != nil {
			return nil, NewError(http.StatusBadRequest, api.CodeInvalidRequest, "invalid JSON request body: %s", err)
		}
		ctx, cancel := RestartTimeout(ctx, request)
		defer cancel()
		return handle(ctx, body)
	}
}

// RestartTimeout returns ctx with the whole timeout of request from now. A handler calls it after reading the body, whose only limit
// is its pace.
func RestartTimeout(ctx context.Context, request *http.Request) (context.Context, context.CancelFunc) {
	scope, _ := ctx.Value(replyKey{}).(replyScope)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cmp.Or(scope.timeout, DirectoryTimeout))
	context.AfterFunc(request.Context(), cancel)
	return ctx, cancel
}

// FileWriter is a reply that writes its own headers and body in place of JSON.
type FileWriter interface {
	WriteReply(w http.ResponseWriter)
}

type replyKey struct{}

type replyScope struct {
	ctx     context.Context
	timeout time.Duration
}

// WithReply returns ctx with the timeout of the request's operation, and with replyContext, which ends once the reply has been written.
func WithReply(ctx, replyContext context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, replyKey{}, replyScope{replyContext, timeout})
}

// GetReplyContext returns the context that WithReply has stored, if ctx belongs to a request.
func GetReplyContext(ctx context.Context) (replyContext context.Context, exists bool) {
	scope, exists := ctx.Value(replyKey{}).(replyScope)
	return scope.ctx, exists
}

// EncodedReply is a reply whose bytes many requests share.
type EncodedReply struct {
	ContentType  string
	IsCompressed bool
	Data         []byte
}

// WriteReply implements FileWriter.
func (r EncodedReply) WriteReply(w http.ResponseWriter) {
	w.Header().Set("Content-Type", r.ContentType)
	w.Header().Add("Vary", "Accept-Encoding")
	if r.IsCompressed {
		w.Header().Set("Content-Encoding", "gzip")
	}
	// Writing fails only if the client has gone.
	_, _ = w.Write(r.Data)
}
