package gateway

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor"
	floorclient "zuhra.academy/classroom/internal/floor/client"
	"zuhra.academy/classroom/internal/gateway/gatewaytest"
	"zuhra.academy/classroom/internal/gateway/httpapi"
	"zuhra.academy/classroom/internal/gateway/materials"
	"zuhra.academy/classroom/internal/link"
)

// delayedBody delays its first byte beyond every timeout for floor control.
type delayedBody struct{ io.Reader }

func (r delayedBody) Read(buffer []byte) (int, error) {
	time.Sleep(2 * materials.UploadTimeout)
	return r.Reader.Read(buffer)
}

// quizDirectory accepts quizzes while the context of the call is live.
type quizDirectory struct{ *gatewaytest.Directory }

func (quizDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return nil, floorclient.ErrNoFile
}

func (quizDirectory) WriteQuizzes(ctx context.Context, _ link.ClassRoute, write floor.QuizzesWrite) (int, error) {
	return write.Upload.Size, ctx.Err()
}

func TestSlowBodyDoesNotUseUpTheTimeoutForFloorControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGatewayWithDirectory(quizDirectory{&gatewaytest.Directory{Classes: map[string]api.Class{"physics": {Name: "physics",
			ID: 1}}}})
		go g.Store.Classes.Run(t.Context())
		checkContext := func(ctx context.Context, _ []api.PreparedQuiz) (any, error) { return nil, ctx.Err() }
		for name, handler := range map[string]httpapi.Handler{"JSON": httpapi.DecodeBody(checkContext),
			"quizzes": g.Materials.ChangeQuizzes} {
			body, response := delayedBody{strings.NewReader(`[]`)}, httptest.NewRecorder()
			if name == "quizzes" {
				body.Reader = strings.NewReader(`[{"text": "A", "correct": 1}]`)
			}
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", body)
			request.SetPathValue("name", "physics")
			if g.encodeReply(handler)(response, request); response.Code != http.StatusOK {
				t.Errorf("%s: the status is %d, expected 200: %s", name, response.Code, response.Body)
			}
		}
	})
}
