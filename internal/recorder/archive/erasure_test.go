package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"

	"zuhra.academy/classroom/internal/class"
	floordirectory "zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// newStudentObjects returns the grant, the voice and the view of user. Each has the ID of user in its data.
func newStudentObjects(id class.ID, user class.UserID, grant class.EventIndex) []recording.Object {
	event := class.Event{Index: grant, Stamp: getClassTime(1), Kind: class.EventGrant, Slot: 1, User: user}
	frame := wire.Frame{Stream: wire.StreamID{Slot: 1, Grant: grant}, Capture: getClassTime(2), Payload: []byte(user)}
	// Views have only strings and integers.
	views, _ := json.Marshal(recording.Views{"0/" + string(user): {User: user, Seconds: 5}})
	return []recording.Object{
		recording.NewObject(recording.Key{Class: id, Track: recording.TrackEvents},
			recording.EncodeEntries([]recording.Entry{{Index: grant, Stamp: event.Stamp, Event: &event}})),
		recording.NewObject(recording.Key{Class: id, Track: recording.GetTrack(frame.Stream)}, recording.EncodeFrames([]wire.Frame{frame})),
		recording.NewObject(recording.Key{Class: id, Track: recording.TrackViews}, views),
	}
}

func writeStudents(t *testing.T, store Store, id class.ID) {
	for _, object := range slices.Concat(newStudentObjects(id, "erased", 2), newStudentObjects(id, "others", 4)) {
		requireSuccess(t, store.WriteObject(t.Context(), object))
	}
}

func countObjectsWithText(t *testing.T, store Store, id class.ID, text string) int {
	objects, err := ReadClass(t.Context(), store, id)
	requireSuccess(t, err)
	return len(slices.DeleteFunc(objects, func(object recording.Object) bool { return !bytes.Contains(object.Data, []byte(text)) }))
}

// removalCases holds each kind of removal, with the objects that it leaves of the two students of writeStudents.
var removalCases = map[string]struct {
	removal                 recording.Removal
	erasedCount, otherCount int
}{
	"voice":     {recording.Removal{Revision: 1, ErasedUsers: []class.UserID{"erased"}}, 2, 3},
	"student":   {recording.Removal{Revision: 1, HiddenUsers: []class.UserID{"erased"}}, 0, 3},
	"recording": {recording.Removal{Revision: 1, IsRecordingDeleted: true}, 1, 1},
	"class":     {recording.Removal{IsClassDeleted: true}, 0, 0},
}

// faultyRemovalStore passes the reads and removals in the class classID to fault first, while that is set.
type faultyRemovalStore struct {
	Store
	onRead, onRemove atomic.Pointer[func(context.Context) error]
}

func injectFault(ctx context.Context, fault *func(context.Context) error, target string) error {
	if fault == nil || !strings.HasPrefix(target, recording.GetClassDirectory(classID)) {
		return nil
	}
	return (*fault)(ctx)
}

func (s *faultyRemovalStore) ReadObject(ctx context.Context, objectPath string) (recording.Object, error) {
	if err := injectFault(ctx, s.onRead.Load(), objectPath); err != nil {
		return recording.Object{}, err
	}
	return s.Store.ReadObject(ctx, objectPath)
}

func (s *faultyRemovalStore) RemoveAll(ctx context.Context, target string) error {
	if err := injectFault(ctx, s.onRemove.Load(), target); err != nil {
		return err
	}
	return s.Store.RemoveAll(ctx, target)
}

func stallUntilCanceled(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func startFaultyArchive(t *testing.T) (*Archive, *faultyRemovalStore) {
	store := &faultyRemovalStore{Store: DirectoryStore{vfs.NewMem(), "/"}}
	a := newArchive(store, nil)
	a.config.Interval = time.Second
	t.Cleanup(func() { a.catalog.StopAllGoroutines() })
	runArchive(t, a)
	return a, store
}

func TestRemovalIsPendingUntilTheStoreConfirmsItAndBlocksNoOtherClass(t *testing.T) {
	const otherID = classID + 1
	faults := map[string]func(context.Context) error{
		"refused": func(context.Context) error { return fs.ErrPermission }, "stalled": stallUntilCanceled,
	}
	for name, c := range removalCases {
		for faultName, fault := range faults {
			t.Run(name+"/"+faultName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					a, store := startFaultyArchive(t)
					writeStudents(t, store, classID)
					writeStudents(t, store, otherID)
					store.onRemove.Store(&fault)
					isRemoved := func(id class.ID, delay time.Duration) bool {
						_, _ = a.answerRemoval(id, &c.removal)
						time.Sleep(delay)
						isRemoved, _ := a.answerRemoval(id, &c.removal)
						return isRemoved
					}
					if isRemoved(classID, 2*time.Second) || !isRemoved(otherID, 2*time.Second) || isRemoved(classID, storeTimeout) {
						t.Fatalf("pending removals = %+v, expected only class %d", a.ListPendingRemovals(), classID)
					}
					if pending := a.ListPendingRemovals(); len(pending) != 1 || pending[classID].Err == nil {
						t.Errorf("pending removals = %+v, expected an error for class %d", pending, classID)
					}
					store.onRemove.Store(nil)
					if !isRemoved(classID, 2*storeTimeout) {
						t.Fatalf("pending removals = %+v after the fault, expected none", a.ListPendingRemovals())
					}
					erasedCount := countObjectsWithText(t, store, classID, "erased")
					otherCount := countObjectsWithText(t, store, classID, "others")
					if erasedCount != c.erasedCount || otherCount != c.otherCount {
						t.Errorf("the students have %d and %d objects, expected %d and %d",
							erasedCount, otherCount, c.erasedCount, c.otherCount)
					}
				})
			})
		}
	}
}

func TestUnreadableObjectFailsTheSearchAndTheErasure(t *testing.T) {
	for _, fault := range []func(context.Context) error{stallUntilCanceled, func(context.Context) error { return fs.ErrNotExist }} {
		synctest.Test(t, func(t *testing.T) {
			a, store := startFaultyArchive(t)
			writeStudents(t, store, classID)
			store.onRead.Store(&fault)
			ctx, cancel := context.WithTimeout(t.Context(), storeTimeout)
			defer cancel()
			if _, err := a.searchClass(ctx, classID, "erased"); err == nil {
				t.Error("the search succeeds without reading an object")
			}
			a.SetRecordingSettings(classID, floordirectory.RecordingSettings{Revision: 1, HiddenUsers: []class.UserID{"erased"}})
			time.Sleep(2 * storeTimeout)
			if a.ListPendingRemovals()[classID].Err == nil {
				t.Error("the erasure has no error")
			}
			store.onRead.Store(nil)
			time.Sleep(2 * storeTimeout)
			if count := countObjectsWithText(t, store, classID, "erased"); count > 0 || len(a.ListPendingRemovals()) > 0 {
				t.Errorf("%d objects remain after the fault, with the pending removals %+v", count, a.ListPendingRemovals())
			}
		})
	}
}

func TestSearchFindsEachKindOfData(t *testing.T) {
	objects := newStudentObjects(classID, "erased", 2)
	for name, c := range map[string]struct {
		stored   []recording.Object
		expected recording.Findings
	}{
		"other student":       {newStudentObjects(classID, "others", 4), recording.Findings{}},
		"event":               {objects[:1], recording.Findings{IsInContent: true, IsBeyondExclusions: true}},
		"voice without grant": {objects[1:2], recording.Findings{HasUnknownSpeaker: true}},
		"view":                {objects[2:], recording.Findings{IsInViews: true}},
	} {
		store := NewDirectoryStore(t.TempDir())
		for _, object := range c.stored {
			requireSuccess(t, store.WriteObject(t.Context(), object))
		}
		if found, err := newArchive(store, nil).searchClass(t.Context(), classID, "erased"); err != nil || found != c.expected {
			t.Errorf("%s: findings = %+v, %v, expected %+v", name, found, err, c.expected)
		}
	}
}

func TestErasureWithARevisionFromBeforeARestoreIsApplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, store := startFaultyArchive(t)
		writeStudents(t, store, classID)
		for _, user := range []class.UserID{"erased", "others"} {
			a.SetRecordingSettings(classID, floordirectory.RecordingSettings{Revision: 1, HiddenUsers: []class.UserID{user}})
			time.Sleep(2 * time.Second)
			if count := countObjectsWithText(t, store, classID, string(user)); count > 0 {
				t.Errorf("student %q still has %d objects", user, count)
			}
		}
	})
}

func TestViewOfAnErasedStudentDoesNotFailItsBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, store := startFaultyArchive(t)
		a.SetRecordingSettings(classID, floordirectory.RecordingSettings{Revision: 1, HiddenUsers: []class.UserID{"erased"}})
		batch, err := json.Marshal(recording.Views{"0/erased": {User: "erased", Seconds: 5}, "0/others": {User: "others", Seconds: 5}})
		requireSuccess(t, err)
		object := recording.NewObject(recording.Key{Class: classID, Track: recording.TrackViews}, batch)
		_, err = a.answerQuery(t.Context(), &recording.Query{Kind: recording.QueryWrite, Object: object})
		requireSuccess(t, err)
		if countObjectsWithText(t, store, classID, "erased") != 0 || countObjectsWithText(t, store, classID, "others") != 1 {
			t.Error("the store does not have exactly the other student's view")
		}
	})
}

func TestReplacedCaptionsAreRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, store := startFaultyArchive(t)
		uploadCaptions := func(revision uint32, text string) string {
			object := recording.NewObject(recording.Key{Class: classID, Track: recording.TrackCaptions, Number: revision}, []byte(text))
			_, err := a.answerQuery(t.Context(), &recording.Query{Kind: recording.QueryWrite, Object: object})
			requireSuccess(t, err)
			return object.Path
		}
		requireTexts := func(expected ...string) {
			t.Helper()
			time.Sleep(time.Minute)
			stored := slices.DeleteFunc([]string{"format 1", "first", "second", "restored"}, func(text string) bool {
				return countObjectsWithText(t, store, classID, text) == 0
			})
			if !slices.Equal(stored, expected) {
				t.Fatalf("the store has the captions %q, expected %q", stored, expected)
			}
		}
		commitCaptions := func(revision uint32, path string) {
			a.SetRecordingSettings(classID, floordirectory.RecordingSettings{Revision: revision, CaptionsPath: path})
		}
		commitCaptions(1, uploadCaptions(0, "format 1"))
		requireTexts("format 1")
		first, second := uploadCaptions(2, "first"), uploadCaptions(3, "second")
		commitCaptions(2, first)
		requireTexts("first", "second")
		// A gateway's removal has no path of captions.
		_, _ = a.answerRemoval(classID, &recording.Removal{Revision: 3, HiddenUsers: []class.UserID{"erased"}})
		requireTexts("first", "second")
		commitCaptions(3, second)
		requireTexts("second")
		// A restored record names removed captions, and later changes pass the revision of their successor.
		commitCaptions(5, first)
		requireTexts("second")
		commitCaptions(9, "")
		requireTexts()
		uploadCaptions(2, "restored")
		_, _ = a.answerRemoval(classID, &recording.Removal{Revision: 9, HiddenUsers: []class.UserID{"other"}})
		requireTexts("restored")
	})
}

func TestCopyFromBeforeABucketKeepsErasuresPendingAndIsDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		earlier := DirectoryStore{vfs.NewMem(), "/"}
		a := newArchive(DirectoryStore{vfs.NewMem(), "/"}, nil)
		a.config.Interval, a.config.EarlierStore = time.Second, &earlier
		t.Cleanup(func() { a.catalog.StopAllGoroutines() })
		runArchive(t, a)
		writeStudents(t, earlier, classID)
		if _, err := a.searchClass(t.Context(), classID, "erased"); err == nil {
			t.Error("a search succeeds although it has not read the earlier copy")
		}
		for _, removal := range []recording.Removal{{Revision: 1, IsRecordingDeleted: true}, {IsClassDeleted: true}} {
			_, _ = a.answerRemoval(classID, &removal)
			time.Sleep(time.Minute)
			isRemoved, _ := a.answerRemoval(classID, &removal)
			hasCopy := countObjectsWithText(t, earlier, classID, "erased") > 0
			if isRemoved == hasCopy || isRemoved != removal.IsClassDeleted {
				t.Errorf("%+v: isRemoved = %v and hasCopy = %v", removal, isRemoved, hasCopy)
			}
		}
	})
}

func TestDirectoriesThatAMoveHasEmptiedAreNoCopy(t *testing.T) {
	earlier := DirectoryStore{vfs.NewMem(), "/"}
	a := &Archive{config: Config{EarlierStore: &earlier}}
	object := newAudio(0)
	requireSuccess(t, earlier.WriteObject(t.Context(), object))
	if a.checkNoUnmovedCopy(t.Context(), classID) == nil {
		t.Error("a file in EarlierStore does not count as a copy")
	}
	requireSuccess(t, earlier.RemoveAll(t.Context(), object.Path))
	requireSuccess(t, a.checkNoUnmovedCopy(t.Context(), classID))
}

func countVersionsWithText(t *testing.T, store *BucketStore, id class.ID, text string) (count int) {
	options := minio.ListObjectsOptions{Prefix: recording.GetClassDirectory(id) + "/", Recursive: true, WithVersions: true}
	for info := range store.client.ListObjectsIter(t.Context(), store.bucket, options) {
		if requireSuccess(t, info.Err); info.IsDeleteMarker {
			continue
		}
		reader, err := store.client.GetObject(t.Context(), store.bucket, info.Key, minio.GetObjectOptions{VersionID: info.VersionID})
		requireSuccess(t, err)
		data, err := io.ReadAll(reader)
		if requireSuccess(t, errors.Join(err, reader.Close())); bytes.Contains(data, []byte(text)) {
			count++
		}
	}
	return count
}

func TestRemovalsLeaveNoVersionInABucket(t *testing.T) {
	store, err := OpenBucket(startSeaweedFS(t), "us-east-1", "recordings")
	requireSuccess(t, err)
	waitUntil(t, "the bucket exists", func() bool {
		return store.client.MakeBucket(t.Context(), store.bucket, minio.MakeBucketOptions{}) == nil
	})
	requireSuccess(t, store.client.EnableVersioning(t.Context(), store.bucket))
	a, id := newArchive(store, nil), classID
	runArchive(t, a)
	for name, c := range removalCases {
		id++
		// Both recorders write each object.
		writeStudents(t, store, id)
		writeStudents(t, store, id)
		waitUntil(t, "the removal is confirmed", func() bool {
			isRemoved, _ := a.answerRemoval(id, &c.removal)
			return isRemoved
		})
		erasedCount, otherCount := countVersionsWithText(t, store, id, "erased"), countObjectsWithText(t, store, id, "others")
		if erasedCount != c.erasedCount || otherCount != c.otherCount {
			t.Errorf("%s: the students have %d versions and %d objects, expected %d and %d", name, erasedCount, otherCount, c.erasedCount,
				c.otherCount)
		}
	}
}

func TestSearchTellsAnExclusionFromOtherEvents(t *testing.T) {
	for kind, isExpected := range map[class.EventKind]bool{class.EventBan: false, class.EventInvite: true} {
		synctest.Test(t, func(t *testing.T) {
			a, _ := startFaultyArchive(t)
			event := &class.Event{Index: 9, Stamp: 1, Kind: kind, User: "returning"}
			if !kind.IsExclusion() {
				event.Slot, event.Name = 1, "Name"
			}
			key := recording.Key{Class: classID, LogEpoch: 5, Track: recording.TrackEvents}
			a.AddObject(classID, recording.NewObject(key, recording.EncodeEntries([]recording.Entry{{Stamp: 1, Event: event}})))
			found, err := a.searchClass(t.Context(), classID, "returning")
			if !found.IsInContent || found.IsBeyondExclusions != isExpected {
				t.Errorf("an event of kind %d has the findings %+v and the error %v", kind, found, err)
			}
		})
	}
}
