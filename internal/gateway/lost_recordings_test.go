package gateway

import (
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/floor/directory"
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
			}
		})
	}
}
