package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
)

func TestPDFsStayWithinBoundedMemoryIfTheDiskRefusesThem(t *testing.T) {
	g := &Gateway{config: Config{SpoolDirectory: os.DevNull}, exports: newExportLimits()}
	small, err := g.newPDFReply(directory.ClassRecord{}, []byte("%PDF"))
	if err != nil {
		t.Fatal(err)
	}
	response := httptest.NewRecorder()
	if small.writeReply(response); response.Body.String() != "%PDF" {
		t.Errorf("the body is %q", response.Body)
	}
	large := make([]byte, maxPDFMemorySize)
	_, err = g.newPDFReply(directory.ClassRecord{}, large)
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("a PDF beyond maxPDFMemorySize got %v, expected status 503", err)
	}
	if err := small.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := g.newPDFReply(directory.ClassRecord{}, large); err != nil {
		t.Errorf("a closed reply keeps its memory: %v", err)
	}
}
