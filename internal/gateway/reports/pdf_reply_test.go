package reports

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
	s := New(nil, nil, os.DevNull)
	small, err := s.newPDFReply(directory.ClassRecord{}, []byte("%PDF"))
	if err != nil {
		t.Fatal(err)
	}
	response := httptest.NewRecorder()
	if small.WriteReply(response); response.Body.String() != "%PDF" {
		t.Errorf("the body is %q", response.Body)
	}
	large := make([]byte, maxPDFMemorySize)
	_, err = s.newPDFReply(directory.ClassRecord{}, large)
	if refusal, isRefusal := errors.AsType[*api.Error](err); !isRefusal || refusal.Status != http.StatusServiceUnavailable {
		t.Errorf("a PDF beyond maxPDFMemorySize got %v, expected status 503", err)
	}
	if err := small.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := s.newPDFReply(directory.ClassRecord{}, large); err != nil {
		t.Errorf("a closed reply keeps its memory: %v", err)
	}
}
