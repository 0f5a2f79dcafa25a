package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/recordings"
	"zuhra.academy/classroom/internal/gateway/store"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

func TestRecordingOfALostClassCanBePlayed(t *testing.T) {
	stored := recording.Summaries{0: {Segments: map[uint32]recording.SegmentSummary{7: {Flags: recording.HasAudio}}}}
	for expected, summaries := range map[api.RecordingState]recording.Summaries{api.RecordingUnpublished: stored, "": nil} {
		lost := erasedClass{record: directory.ClassRecord{Name: "lost-1", Ended: true}, summaries: summaries}
		_, g := startErasureStores(lost)
		g.Store.GetConfirmedEpoch = func(uint8) (link.LogEpoch, bool) { return 1, true }
		// The library's caches have goroutines that outlive the test, so they start outside the bubble.
		g.Recordings.GetLibrary()
		synctest.Test(t, func(t *testing.T) {
			go g.Recordings.AdoptLostRecordings(t.Context())
			time.Sleep(recordings.LostRecordingInterval + time.Second)
			record := requireValue(g.Store.LookUpRecord(t.Context(), "lost-1", 1))
			if err := recordings.CheckRecordingExists(&record); store.GetRecordingState(&record) != expected ||
				(err == nil) != (expected != "") {
				t.Errorf("the state is %q and the error %v, expected the state %q", store.GetRecordingState(&record), err, expected)
			} else if err != nil && !strings.Contains(err.Error(), "lost its settings") {
				t.Errorf("the error %q does not name the lost settings", err)
			}
		})
	}
}

func newGatewayWithRecording(t *testing.T, stored erasedClass, milestones directory.Milestones) *Gateway {
	t.Helper()
	stored.record = directory.ClassRecord{Ended: true, Milestones: milestones, Schedule: directory.Schedule{IsRecorded: true}}
	_, g := startErasureStores(stored)
	return g
}

func TestManifestOfAReadyRecordingIsNeverEmpty(t *testing.T) {
	content := recording.Summaries{0: {Segments: map[uint32]recording.SegmentSummary{7: {Flags: recording.HasAudio}}}}
	for name, test := range map[string]struct {
		milestones     directory.Milestones
		stored         erasedClass
		expectedStatus int
	}{
		"stored":                   {directory.MilestoneRecordingReady, erasedClass{summaries: content}, http.StatusOK},
		"deleted after the backup": {directory.MilestoneRecordingReady, erasedClass{}, http.StatusNotFound},
		"failing recorder":         {directory.MilestoneRecordingReady, erasedClass{searchError: "EIO"}, http.StatusServiceUnavailable},
		"never had content":        {directory.MilestoneSettled, erasedClass{}, http.StatusOK},
	} {
		g := newGatewayWithRecording(t, test.stored, test.milestones)
		_, err := g.Recordings.GetManifest(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1", nil))
		status := http.StatusOK
		if refusal, isRefused := errors.AsType[*api.Error](err); isRefused {
			status = refusal.Status
		} else if err != nil {
			t.Fatal(err)
		}
		if status != test.expectedStatus {
			t.Errorf("%s: status = %d with the error %v, expected %d", name, status, err, test.expectedStatus)
		}
	}
}
