package gateway

import (
	"context"
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
)

func TestScheduledStartBeyondTheYear9999BreaksNoList(t *testing.T) {
	f := newFixture(t)
	start := requireValue(time.Parse(time.RFC3339, "9999-12-31T23:59:59-05:00"))
	_, err := f.api.CreateClass(t.Context(), api.CreateClassRequest{Name: "distant", Schedule: api.Schedule{ScheduledStart: start}})
	if getErrorCode(err) != api.CodeInvalidRequest {
		t.Errorf("error = %v, expected %s", err, api.CodeInvalidRequest)
	}
	stored := directory.ClassRecord{Name: "stored", Schedule: directory.Schedule{StartUnixSeconds: start.Unix()}}
	requireValue(f.directory.CreateClass(t.Context(), stored))
	if classes, err := f.api.ListClasses(t.Context()); err != nil || len(classes) != 2 {
		t.Errorf("the list has %d classes and error %v, expected 2", len(classes), err)
	}
}

func TestReplyWithoutAnEncodingIsAnError(t *testing.T) {
	recorder := httptest.NewRecorder()
	handler := newFixture(t).encodeReply(func(context.Context, *http.Request) (any, error) { return math.NaN(), nil })
	handler(recorder, httptest.NewRequest(http.MethodGet, "/", nil))
	var refusal api.Error
	if err := json.Unmarshal(recorder.Body.Bytes(), &refusal); err != nil || recorder.Code != 500 || refusal.Code != api.CodeInternal {
		t.Errorf("status %d and body %q, expected 500 and an error", recorder.Code, recorder.Body)
	}
}
