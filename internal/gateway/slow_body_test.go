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
	"zuhra.academy/classroom/internal/link"
)

// delayedBody delays its first byte beyond every timeout for floor control.
type delayedBody struct{ io.Reader }

func (r delayedBody) Read(buffer []byte) (int, error) {
	time.Sleep(2 * uploadTimeout)
	return r.Reader.Read(buffer)
}

// quizDirectory accepts quizzes while the context of the call is live.
type quizDirectory struct{ *fakeDirectory }

func (quizDirectory) ReadFile(context.Context, link.ClassRoute, floor.FileID) ([]byte, error) {
	return nil, floorclient.ErrNoFile
}

func (quizDirectory) WriteQuizzes(ctx context.Context, _ link.ClassRoute, write floor.QuizzesWrite) (int, error) {
	return write.Upload.Size, ctx.Err()
}

func TestSlowBodyDoesNotUseUpTheTimeoutForFloorControl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, directory := startGatewayWithReport(t.Context(), floor.LifecycleReport{})
		g.config.Directory, g.uploads = quizDirectory{directory}, newUploadLimits()
		checkContext := func(ctx context.Context, _ []api.PreparedQuiz) (any, error) { return nil, ctx.Err() }
		for name, handler := range map[string]apiHandler{"JSON": decodeBody(checkContext), "quizzes": g.changeQuizzes} {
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
