package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/gateway/replay"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

func TestRecordingOfALostClassCanBePlayed(t *testing.T) {
	stored := recording.Summaries{0: {Segments: map[uint32]recording.SegmentSummary{7: {Flags: recording.HasAudio}}}}
	for expected, summaries := range map[api.RecordingState]recording.Summaries{api.RecordingUnpublished: stored, "": nil} {
		lost := erasedClass{record: directory.ClassRecord{Name: "lost-1", Ended: true}, summaries: summaries}
		runLedgerTest(t, lost, func(t *testing.T, c *ledgerCluster) {
			go c.gateways[0].adoptLostRecordings(t.Context())
			c.logEpoch.Add(1)
			time.Sleep(lostRecordingInterval + time.Second)
			record := requireValue(c.gateways[0].lookUpRecord(t.Context(), "lost-1", 1))
			if err := checkRecordingExists(&record); getRecordingState(&record) != expected || (err == nil) != (expected != "") {
				t.Errorf("the state is %q and the error %v, expected the state %q", getRecordingState(&record), err, expected)
			} else if err != nil && !strings.Contains(err.Error(), "lost its settings") {
				t.Errorf("the error %q does not name the lost settings", err)
			}
		})
	}
}

func newGatewayWithRecording(t *testing.T, stored erasedClass, milestones directory.Milestones) *Gateway {
	stored.record = directory.ClassRecord{
		Route: link.ClassRoute{ID: 1}, Ended: true, Milestones: milestones, Schedule: directory.Schedule{IsRecorded: true},
	}
	stores := &erasureStores{classes: []erasedClass{stored}}
	stores.recorders = replay.NewRecorders(stores, func() []link.NodeID { return []link.NodeID{ledgerRecorderID} })
	library := replay.NewLibrary(stores.recorders, nil)
	return &Gateway{
		config: Config{Directory: stores}, notes: newReadCache(maxNotesCacheSize), erasures: erasureLedger{directory: t.TempDir()},
		getLibrary: func() *replay.Library { return library },
	}
}

func TestRecordingThatNoRecorderHasIsNotListedAsPublished(t *testing.T) {
	g := newGatewayWithRecording(t, erasedClass{}, directory.MilestoneRecordingReady)
	ctx := context.WithValue(t.Context(), claimsKey{}, auth.Claims{Role: auth.RoleAdmin})
	reply := requireValue(g.listEndedClasses(ctx, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)))
	page, _ := reply.(api.EndedClassPage)
	if len(page.Classes) != 1 {
		t.Fatalf("reply = %+v, expected one class", reply)
	}
	var err error
	if page.Classes[0].Recording == api.RecordingPublished {
		err = errors.New("the recording is listed as published")
	}
	knownbug.ExpectFailure(t, "K353", err)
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
		_, err := g.getManifest(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1", nil))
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

// The recorder's summaries stand for its second capture of the restored class, from the cores' audio and floor control's events.
func TestDeletedRecordingIsRefusedAlthoughARestoreRecordsItAgain(t *testing.T) {
	content := recording.Summaries{0: {Segments: map[uint32]recording.SegmentSummary{7: {Flags: recording.HasAudio}}}}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?id=1", nil)
	checkRefusal := func(g *Gateway) error {
		_, err := g.getManifest(t.Context(), request)
		if refusal, isRefused := errors.AsType[*api.Error](err); isRefused && refusal.Status == http.StatusNotFound {
			return nil
		}
		requireValue(0, err)
		return errors.New("the deleted recording has a manifest")
	}
	original := newGatewayWithRecording(t, erasedClass{summaries: content}, 0)
	original.classes = newClassCache(original.config.Directory)
	requireValue(original.deleteRecording(t.Context(), request))
	requireValue(0, checkRefusal(original))
	restored := newGatewayWithRecording(t, erasedClass{summaries: content}, 0)
	restored.erasures.directory = original.erasures.directory
	knownbug.ExpectFailure(t, "K383", checkRefusal(restored))
}
