package httpapi

import (
	"fmt"
	"net/http"

	"zuhra.academy/classroom/internal/api"
)

// NewUnavailableError returns the 503 error for a request that floor control has not answered.
func NewUnavailableError(cause error) error {
	return NewError(http.StatusServiceUnavailable, api.CodeUnavailable, "floor control did not answer; repeat the request: %s", cause)
}

// NewError returns an *api.Error with a formatted message.
func NewError(status int, code, format string, arguments ...any) error {
	return &api.Error{Status: status, Code: code, Message: fmt.Sprintf(format, arguments...)}
}
