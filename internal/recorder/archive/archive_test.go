package archive

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

const classID class.ID = 7

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// newObjects returns objects in the order of ReadClass.
func newObjects(id class.ID, count uint32) (objects []recording.Object) {
	for number := range count {
		key := recording.Key{Class: id, Track: recording.TrackAudio, Number: 3 * number}
		objects = append(objects, recording.NewObject(key, []byte{1, 2, byte(number)}))
	}
	slices.SortFunc(objects, func(a, b recording.Object) int { return strings.Compare(a.Path, b.Path) })
	return objects
}

// fillableStore is a DirectoryStore on a disk that can be full.
type fillableStore struct {
	DirectoryStore
	isFull atomic.Bool
}

func (s *fillableStore) WriteObject(ctx context.Context, object recording.Object) error {
	if s.isFull.Load() {
		return syscall.ENOSPC
	}
	return s.DirectoryStore.WriteObject(ctx, object)
}

// lossyMesh drops a fifth of the messages of one archive.
type lossyMesh struct {
	self   link.Address
	pair   *[2]*Archive
	random *rand.Rand
}

func (m lossyMesh) Send(to link.Address, data []byte) {
	if m.random.IntN(5) > 0 {
		m.pair[to.Node].HandleMessage(m.self, data)
	}
}

func newArchive(store Store, mesh link.Mesh, peers ...link.Address) *Archive {
	return New(Config{
		Store: store, IsShared: mesh == nil, Mesh: mesh, GetPeers: func() []link.Address { return peers }, Interval: 20 * time.Millisecond,
		Logger: slog.New(slog.DiscardHandler),
	})
}

func runArchive(t *testing.T, a *Archive) {
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	a.SetClassState(classID, false)
	group.Go(func() { _ = a.Run(t.Context()) })
}

func startPair(t *testing.T) (pair *[2]*Archive, stores [2]*fillableStore) {
	pair = &[2]*Archive{}
	for index := range pair {
		stores[index] = &fillableStore{DirectoryStore: NewDirectoryStore(t.TempDir())}
		mesh := lossyMesh{link.Address{Node: link.NodeID(index)}, pair, rand.New(rand.NewPCG(uint64(index), 0))}
		pair[index] = newArchive(stores[index], mesh, link.Address{Node: link.NodeID(1 - index)})
	}
	for _, a := range pair {
		runArchive(t, a)
	}
	return pair, stores
}

func waitUntilSaved(t *testing.T, expected []recording.Object, archives ...*Archive) {
	t.Helper()
	for _, a := range archives {
		waitUntil(t, "the store has the expected objects", func() bool {
			objects, err := ReadClass(t.Context(), a.config.Store, classID)
			return err == nil && reflect.DeepEqual(objects, expected) && len(a.GetStatus().UnsavedSince) == 0
		})
	}
}

func TestArchivesFillGapsRepairDamageAndDelete(t *testing.T) {
	pair, stores := startPair(t)
	objects := newObjects(classID, 30)
	for index, object := range objects {
		pair[index%2].AddObject(classID, object)
	}
	waitUntilSaved(t, objects, pair[:]...)

	requireSuccess(t, os.Truncate(stores[0].resolvePath(objects[0].Path), 1))
	requireSuccess(t, os.WriteFile(stores[1].resolvePath(objects[1].Path), []byte{9, 9, 9}, 0o600))
	requireSuccess(t, os.Remove(stores[0].resolvePath(objects[20].Path)))
	waitUntilSaved(t, objects, pair[:]...)
	requireSuccess(t, os.Rename(stores[1].resolvePath("7"), stores[1].resolvePath("lost")))
	waitUntilSaved(t, objects, pair[:]...)

	// The second archive still offers the class.
	pair[0].SetClassState(classID, true)
	pair[0].AddObject(classID, objects[0])
	waitUntilSaved(t, nil, pair[0])
	pair[1].SetClassState(classID, true)
	waitUntilSaved(t, nil, pair[:]...)
}

func TestObjectIsUnsavedWhileOneDiskIsFull(t *testing.T) {
	pair, stores := startPair(t)
	objects := newObjects(classID, 2)
	stores[1].isFull.Store(true)
	for index, a := range pair {
		a.AddObject(classID, objects[index])
	}
	waitUntil(t, "writes have failed for several rounds", func() bool { return pair[1].GetStatus().FailedWrites > 20 })
	waitUntil(t, "both report the class as unsaved", func() bool {
		return pair[1].GetStatus().WriteError != nil && len(pair[0].GetStatus().UnsavedSince)+len(pair[1].GetStatus().UnsavedSince) == 2
	})
	stores[1].isFull.Store(false)
	waitUntilSaved(t, objects, pair[:]...)
}

func TestSummariesReportObjectsThatAreOnlyInMemory(t *testing.T) {
	store := &fillableStore{DirectoryStore: NewDirectoryStore(t.TempDir())}
	store.isFull.Store(true)
	a := newArchive(store, nil)
	runArchive(t, a)
	hasUnstoredObjects := func(id class.ID) bool {
		return a.buildReply(t.Context(), &recording.Query{Kind: recording.QuerySummaries, Class: id}).HasUnstoredObjects
	}
	copied := recording.NewObject(recording.Key{Class: classID, Track: recording.TrackCaptions}, []byte{1})
	requireSuccess(t, a.answerMessage(t.Context(), link.Address{}, &message{Object: &copied}))
	if !a.isQueued(copied.Path) || hasUnstoredObjects(classID) {
		t.Error("the copy of an object that a peer stores is not queued, or sets HasUnstoredObjects")
	}
	a.AddObject(classID, recording.NewObject(recording.Key{Class: classID, Track: recording.GetLayerTrack(1)}, []byte{1}))
	if !hasUnstoredObjects(classID) || hasUnstoredObjects(classID+1) {
		t.Errorf("HasUnstoredObjects is %v, and %v for another class, expected true and false",
			hasUnstoredObjects(classID), hasUnstoredObjects(classID+1))
	}
	store.isFull.Store(false)
	waitUntil(t, "HasUnstoredObjects is false", func() bool { return !hasUnstoredObjects(classID) })
}

func TestObjectSurvivesARestartWithAFullDisk(t *testing.T) {
	store := &fillableStore{DirectoryStore: NewDirectoryStore(t.TempDir())}
	store.isFull.Store(true)
	a, object := newArchive(store, nil), recording.NewObject(recording.Key{Class: classID, Track: recording.GetLayerTrack(1)}, []byte{1})
	if !a.AddObject(classID, object) {
		t.Fatal("the archive has refused the object")
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_ = a.Run(ctx)
	store.isFull.Store(false)
	paths, _, err := newArchive(store, nil).readClassCatalog(t.Context(), classID, false)
	requireSuccess(t, err)
	if !slices.Contains(paths, object.Path) {
		err = fmt.Errorf("the restarted archive has the objects %q, expected %q", paths, object.Path)
	}
	knownbug.ExpectFailure(t, "K103", err)
}

// The power loss comes before each operation of the file system in turn, and keeps none or a random half of the unsynced changes.
func TestPowerLossKeepsEveryWrittenObjectAndNamesNoPartialOne(t *testing.T) {
	const root = "/data/recorder-1"
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var written []recording.Object
	checkPowerLoss := func(errorfs.Op) error {
		for _, percent := range []int{0, 50} {
			restarted := DirectoryStore{files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), root}
			requireSuccess(t, restarted.prepareRoot())
			objects, err := ReadClass(t.Context(), restarted, classID)
			requireSuccess(t, err)
			for _, object := range objects {
				_, err := object.VerifyContent()
				requireSuccess(t, err)
			}
			for _, expected := range written {
				if !slices.ContainsFunc(objects, func(object recording.Object) bool { return object.Path == expected.Path }) {
					t.Fatalf("object %s is lost with %d%% of the unsynced changes kept", expected.Path, percent)
				}
			}
		}
		return nil
	}
	store := DirectoryStore{errorfs.Wrap(files, errorfs.InjectorFunc(checkPowerLoss)), root}
	requireSuccess(t, store.prepareRoot())
	for _, object := range newObjects(classID, 10) {
		requireSuccess(t, store.WriteObject(t.Context(), object))
		written = append(written, object)
	}
	requireSuccess(t, checkPowerLoss(errorfs.Op{}))
}
