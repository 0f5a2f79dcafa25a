package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/harness/knownbug"
)

func TestDownloadOfAnEarlierReleaseSurvivesTheErasureOfAViewer(t *testing.T) {
	g := newGatewayWithRecording(t, erasedClass{}, directory.MilestoneSettled)
	stores, _ := g.config.Directory.(*erasureStores)
	stores.classes[0].record.Recording = directory.RecordingSettings{Revision: 1, HiddenUsers: []class.UserID{"viewer"}}
	checkDownload := func(query string) bool {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1&erased_voice_count=0"+query, nil)
		status, _ := requireValue(g.Recordings.NewDownloadHandler()(t.Context(), request)).(api.DownloadStatus)
		return status.IsCurrent
	}
	if !checkDownload("&erased_name_count=0") {
		t.Fatal("is_current is false with erased_name_count=0, expected true")
	}
	var err error
	if !checkDownload("") {
		err = errors.New("is_current is false without erased_name_count, expected true")
	}
	knownbug.ExpectFailure(t, "K391", err)
}
