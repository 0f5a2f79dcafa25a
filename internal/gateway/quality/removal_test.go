package quality

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/tombstone"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// reportMarker stores a record at gateway 1, and returns a text in it that no compression changes.
func (f *fixture) reportMarker(id class.ID, user class.UserID) string {
	marker := rand.Text()
	f.requireReport(1, newReporter(id, user, "10.1.0.1"), f.newReport(api.QualityMeasurement{Failure: marker}))
	return marker
}

// isOnDisk searches the files of gateway 1 for the middle of marker.
func (f *fixture) isOnDisk(marker string) bool {
	return slices.ContainsFunc(requireValue(filepath.Glob(filepath.Join(f.getStorePath(1), "*"))), func(path string) bool {
		// Pebble may have removed the file meanwhile.
		data, _ := os.ReadFile(path)
		return bytes.Contains(data, []byte(marker[4:len(marker)-4]))
	})
}

func TestErasureAndDeletionRemoveTheirRecordsFromEveryFile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	var removed, kept []string
	// The first records end in tables, and the others in the write-ahead log.
	for index := range 3 {
		f.setTime(eveningStart.Add(time.Duration(index) * 90 * time.Minute))
		removed = append(removed, f.reportMarker(1, "erased"), f.reportMarker(3, "other"))
		kept = append(kept, f.reportMarker(1, "other"), f.reportMarker(2, "erased"))
		if index < 2 {
			requireValue(0, f.getStore(1).database.Flush())
		}
	}
	if slices.ContainsFunc(removed, func(marker string) bool { return !f.isOnDisk(marker) }) {
		t.Fatal("the search misses a stored marker")
	}
	f.eraseStudent("erased", 1, 3)
	f.addTombstone(tombstone.Tombstone{Kind: tombstone.KindClassDeletion, Classes: []class.ID{3}})
	if unconfirmed := f.getService(2).ConfirmRemovals(t.Context()); len(unconfirmed) > 0 {
		t.Fatalf("the removals are unconfirmed: %q", unconfirmed)
	}
	// These reports were delayed.
	removed = append(removed, f.reportMarker(1, "erased"), f.reportMarker(3, "other"))
	waitUntil(t, "no file has a removed record", func() bool { return !slices.ContainsFunc(removed, f.isOnDisk) })
	if slices.ContainsFunc(kept, func(marker string) bool { return !f.isOnDisk(marker) }) {
		t.Error("a record of another student or of a running class is lost")
	}
	if classes := f.getService(2).FindClasses(t.Context(), "erased", ""); len(classes) != 1 || classes[0].ID != 2 {
		t.Errorf("the erased student is in %v, expected only the running class 2", classes)
	}
	if count := f.summarize(2).Total.RecordCount; count != 9 {
		t.Errorf("the sums have %d records, expected the 9 of the classes that are not deleted", count)
	}
}

func TestGatewayThatMissedAnErasureRevealsNothingAndAppliesItLater(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	marker := f.reportMarker(1, "erased")
	f.stopGateway(1)
	f.eraseStudent("erased", 1)
	if unconfirmed := f.getService(2).ConfirmRemovals(t.Context()); !slices.Equal(unconfirmed, []string{"gateway-1 does not answer"}) {
		t.Errorf("the unconfirmed gateways are %q, expected gateway-1", unconfirmed)
	}
	returned := f.startGateway(1)
	if records := f.readStudent(2, 1, "erased").Records; len(records) > 0 || !f.isOnDisk(marker) {
		t.Errorf("the records are %+v, expected none while gateway-1 still has one", records)
	}
	requireValue(0, returned.config.Tombstones.LoadTombstones(t.Context()))
	waitUntil(t, "no file has the record", func() bool { return !f.isOnDisk(marker) })
}

func TestReportThatPrecedesARestartedGatewaysTombstonesIsErasedToo(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.reportMarker(1, "erased")
	f.eraseStudent("erased", 1)
	f.getService(1).ConfirmRemovals(t.Context())
	f.stopGateway(1)
	f.startGateway(1)
	f.reportMarker(1, "erased")
	f.getService(1).ConfirmRemovals(t.Context())
	if classes := f.getService(1).FindClasses(t.Context(), "erased", ""); len(classes) > 0 {
		t.Errorf("the erased student has records in %v", classes)
	}
}

func TestNextProcessFinishesAPurge(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	marker := f.reportMarker(1, "erased")
	requireValue(0, f.getStore(1).database.Flush())
	f.stopGateway(1)
	f.eraseStudent("erased", 1)
	st := requireValue(openStore(f.getStorePath(1), f.getTime(), f.tombstones.ReadTombstones, nil))
	requireValue(0, st.applyTombstones())
	requireValue(0, st.database.Close())
	f.startGateway(1)
	waitUntil(t, "no file has the record", func() bool { return !f.isOnDisk(marker) })
}

func TestStudentCanReturnAfterAnErasureFromAFutureLesson(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.reportMarker(1, "u1")
	f.addTombstone(tombstone.Tombstone{
		Kind: tombstone.KindClassErasure, Classes: []class.ID{1}, Student: tombstone.ComputeDigest(tombstone.AllClasses, "u1"),
		Cutoff: &tombstone.Cutoff{},
	})
	f.getService(1).ConfirmRemovals(t.Context())
	f.setTime(eveningStart.Add(time.Minute))
	later := f.reportMarker(1, "u1")
	f.stopGateway(1)
	f.startGateway(1)
	f.eraseStudent("u2", 1)
	f.getService(1).ConfirmRemovals(t.Context())
	if records := f.readStudent(1, 1, "u1").Records; len(records) != 1 || records[0].Failure != later {
		t.Errorf("the records are %+v, expected only the one after the erasure", records)
	}
}

func TestRetentionAndAShortDiskRemoveTheOldestDays(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	service, markers := f.getService(1), []string{}
	for _, day := range []int{0, 1, 14, 15} {
		f.setTime(eveningStart.AddDate(0, 0, day))
		markers = append(markers, f.reportMarker(1, "u1"))
		service.AddUsage(1, Usage{SentBytes: 1})
	}
	requireRemaining := func(expectedCount int64, expectedGap string, expectedErr error) {
		t.Helper()
		err := service.removeExpiredData(t.Context(), f.getStore(1))
		if (err == nil) != (expectedErr == nil) {
			t.Errorf("error = %v, expected %v", err, expectedErr)
		}
		summary := f.summarize(1)
		if summary.Total.RecordCount != expectedCount || !strings.Contains(strings.Join(summary.Gaps, ""), expectedGap) {
			t.Errorf("%d records remain with the gaps %q, expected %d and %s", summary.Total.RecordCount, summary.Gaps,
				expectedCount, expectedGap)
		}
		waitUntil(t, "no file has an expired record", func() bool {
			return !slices.ContainsFunc(markers[:4-expectedCount], f.isOnDisk)
		})
	}
	requireRemaining(3, "before 2027-01-07T00:00:00Z", nil)
	f.freeSize.Store(0)
	requireRemaining(2, "before 2027-01-08T00:00:00Z", nil)
	requireRemaining(1, "before 2027-01-21T00:00:00Z", nil)
	requireRemaining(1, "before 2027-01-21T00:00:00Z", errDiskFull)
	if _, _, err := service.AddReport(t.Context(), newReporter(1, "u2", "10.1.0.1"), f.newReport(api.QualityMeasurement{})); err == nil ||
		service.GetStats() != (Stats{StoredReports: 4, UnstoredReports: 1}) {
		t.Errorf("on a full disk, a report has the error %v and the counters are %+v", err, service.GetStats())
	}
	f.freeSize.Store(1 << 50)
	requireValue(0, service.flushUsage(f.getStore(1)))
	f.setTime(eveningStart.AddDate(0, 0, 402))
	requireRemaining(0, "before 2027-01-22T00:00:00Z", nil)
	if usage := service.GetUsage(t.Context(), eveningStart, f.getTime()); usage.Total.SentBytes != 2 || len(usage.Gaps) != 1 {
		t.Errorf("the usage is %+v, expected the 2 bytes of the last 400 days and a gap", usage)
	}
}

func TestDamagedStoreIsReportedAndThenReplaced(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 1)
	f.reportMarker(1, "u1")
	requireValue(0, f.getStore(1).database.Flush())
	f.stopGateway(1)
	for _, path := range requireValue(filepath.Glob(filepath.Join(f.getStorePath(1), "*.sst"))) {
		data := requireValue(os.ReadFile(path))
		data[20] ^= 1
		requireValue(0, os.WriteFile(path, data, 0o600))
	}
	f.setTime(eveningStart.Add(time.Minute))
	f.startGateway(1)
	if summary := f.summarize(1); len(summary.Gaps) != 1 {
		t.Errorf("the gaps are %q, expected one", summary.Gaps)
	}
	f.stopGateway(1)
	f.startGateway(1)
	f.reportMarker(1, "u1")
	summary := f.summarize(1)
	if summary.Total.RecordCount != 1 || !strings.Contains(strings.Join(summary.Gaps, ""), "may be missing") {
		t.Errorf("the store has %d records and the gaps %q, expected the new record and a gap", summary.Total.RecordCount, summary.Gaps)
	}
}

func TestFatalErrorOfTheStoreEndsOnlyItsRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2)
	st := f.getStore(1)
	go func() {
		st.writeMutex.Lock()
		databaseLogger{st}.Fatalf("no space left on device")
	}()
	waitUntil(t, "the gateway has a problem", func() bool {
		return strings.Contains(strings.Join(f.getService(1).ListProblems(), ""), "until it restarts: no space left")
	})
	f.requireReport(2, newReporter(1, "u1", "10.1.0.1"), f.newReport(api.QualityMeasurement{}))
	if summary := f.summarize(1); summary.Total.RecordCount != 1 || !strings.Contains(strings.Join(summary.Gaps, ""), "no space left") {
		t.Errorf("the summary has %d records and the gaps %q, expected the record of gateway-2 and a gap",
			summary.Total.RecordCount, summary.Gaps)
	}
}
