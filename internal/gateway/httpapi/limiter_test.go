package httpapi

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestReportHoldsItsClassSlotUntilTheReplyIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewClassLimiter(1).LimitReplies(func(context.Context, *http.Request) (any, error) { return struct{}{}, nil })
		requestReport := func(className string, timeout time.Duration) (finishReply func(), err error) {
			replyContext, finishReply := context.WithCancel(t.Context())
			request := httptest.NewRequestWithContext(replyContext, http.MethodGet, "/", nil)
			request.SetPathValue("name", className)
			ctx, cancel := context.WithTimeout(replyContext, timeout)
			defer cancel()
			_, err = handler(ctx, request)
			return finishReply, err
		}
		finishReply := requireValue(requestReport("physics", time.Minute))
		requireValue(requestReport("algebra", time.Minute))
		if _, err := requestReport("physics", 20*time.Millisecond); !errors.Is(err, ErrBusy) {
			t.Errorf("error = %v while the first reply is unread, expected %v", err, ErrBusy)
		}
		finishReply()
		requireValue(requestReport("physics", time.Minute))
	})
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
