package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

type storeFault string

const (
	faultError   storeFault = "error"
	faultStall   storeFault = "stall"
	faultAbsence storeFault = "absence"
	// With faultTruncation, a read has half the data and no error, a list has half the paths, and a change loses its response.
	faultTruncation storeFault = "truncation"
)

// faultyStore is a Store in memory. getFault takes the method's name and its path, and returns "" for a call that succeeds.
type faultyStore struct {
	mutex    sync.Mutex
	objects  map[string][]byte
	getFault func(method, target string) storeFault
}

func newFaultyStore(objects ...recording.Object) *faultyStore {
	s := &faultyStore{objects: map[string][]byte{}}
	for _, object := range objects {
		s.objects[object.Path] = object.Data
	}
	return s
}

// setFaults accepts nil.
func (s *faultyStore) setFaults(getFault func(method, target string) storeFault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.getFault = getFault
}

func (s *faultyStore) listPaths() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

func (s *faultyStore) runCall(ctx context.Context, method, target string, access func(isTruncated bool) error) error {
	s.mutex.Lock()
	var fault storeFault
	if s.getFault != nil {
		fault = s.getFault(method, target)
	}
	if fault == faultStall {
		s.mutex.Unlock()
		<-ctx.Done()
		return ctx.Err()
	}
	defer s.mutex.Unlock()
	if err := map[storeFault]error{faultError: syscall.EIO, faultAbsence: fs.ErrNotExist}[fault]; err != nil {
		return err
	}
	if err := access(fault == faultTruncation); err != nil || fault == "" || method == "read" {
		return err
	}
	return io.ErrUnexpectedEOF
}

func (s *faultyStore) WriteObject(ctx context.Context, object recording.Object) error {
	return s.runCall(ctx, "write", object.Path, func(bool) error {
		s.objects[object.Path] = object.Data
		return nil
	})
}

func (s *faultyStore) ReadObject(ctx context.Context, objectPath string) (object recording.Object, err error) {
	err = s.runCall(ctx, "read", objectPath, func(isTruncated bool) error {
		if object = (recording.Object{Path: objectPath, Data: s.objects[objectPath]}); object.Data == nil {
			return fs.ErrNotExist
		} else if isTruncated {
			object.Data = object.Data[:len(object.Data)/2]
		}
		return nil
	})
	return object, err
}

func (s *faultyStore) ListDirectory(ctx context.Context, directory string) (paths []string, err error) {
	err = s.runCall(ctx, "list", directory, func(isTruncated bool) error {
		for objectPath := range s.objects {
			if rest, isBelow := strings.CutPrefix(objectPath, strings.TrimPrefix(directory+"/", "/")); isBelow {
				paths = append(paths, path.Join(directory, strings.Split(rest, "/")[0]))
			}
		}
		if paths = slices.Compact(slices.Sorted(slices.Values(paths))); isTruncated {
			paths = paths[:len(paths)/2]
		}
		return nil
	})
	return paths, err
}

func (s *faultyStore) RemoveAll(ctx context.Context, target string) error {
	return s.runCall(ctx, "remove", target, func(bool) error {
		maps.DeleteFunc(s.objects, func(objectPath string, _ []byte) bool { return strings.HasPrefix(objectPath+"/", target+"/") })
		return nil
	})
}

func (s *faultyStore) RemoveOldVersions(ctx context.Context, directory string) error {
	return s.runCall(ctx, "remove versions", directory, func(bool) error { return nil })
}

type meshFunction func(to link.Address, data []byte)

func (f meshFunction) Send(to link.Address, data []byte) { f(to, data) }

// newTimedArchive returns an archive with the interval of a real one, for a synctest bubble. files holds the spool, unless it is nil.
func newTimedArchive(t *testing.T, store Store, isShared bool, files vfs.FS) *Archive {
	a := newArchive(store, meshFunction(func(link.Address, []byte) {}))
	a.config.IsShared, a.config.Interval = isShared, time.Second
	if files != nil {
		a.config.Spool = &DirectoryStore{files, "/spool"}
		requireSuccess(t, a.config.Spool.prepareRoot())
	}
	t.Cleanup(func() { a.catalog.StopAllGoroutines() })
	return a
}

func newAudio(second int) recording.Object {
	frame := wire.Frame{Sequence: uint32(second), Capture: getClassTime(second), Payload: []byte{1, 2, 3}}
	return newObjectAt(recording.TrackAudio, second, recording.EncodeFrames([]wire.Frame{frame}))
}

func newCoverage(second int) recording.Object {
	interval := recording.Interval{Start: getClassTime(second), End: getClassTime(second).Add(recording.SegmentDuration)}
	return newObjectAt(recording.TrackCoverage, second, recording.EncodeIntervals([]recording.Interval{interval}))
}

func newViews(user string, seconds int) recording.Object {
	data, _ := json.Marshal(recording.Views{user: {User: class.UserID(user), Seconds: seconds}})
	return newObjectAt(recording.TrackViews, 0, data)
}

func listPaths(objects ...recording.Object) (paths []string) {
	for _, object := range objects {
		paths = append(paths, object.Path)
	}
	return slices.Sorted(slices.Values(paths))
}

// runStoreWorkload has every kind of query, and writes that trim speech. It returns the replies from before the writes, and from after
// the faults, and the stored paths.
func runStoreWorkload(
	t *testing.T, isShared bool, getFault func(method, target string) storeFault,
) (replies [2][]recording.Reply, paths []string) {
	synctest.Test(t, func(t *testing.T) {
		voices := newVoices()
		store := newFaultyStore(voices[2], voices[4], voices[8], newMute(unmuteSecond, false),
			newAudio(0), newAudio(32), newCoverage(0), newViews("a", 5))
		store.setFaults(getFault)
		a := newTimedArchive(t, store, isShared, vfs.NewMem())
		runArchive(t, a)
		selection := recording.Selection{
			Numbers: []uint32{0, 2, 4, 8}, Tracks: []recording.Track{recording.TrackAudio, recording.TrackVoices},
		}
		runQueries := func() (replies []recording.Reply) {
			for _, kind := range []recording.QueryKind{
				recording.QuerySummaries, recording.QueryStrokes, recording.QueryPaths, recording.QueryObjects, recording.QueryViews,
				recording.QuerySearch,
			} {
				ctx, cancel := context.WithTimeout(t.Context(), storeTimeout)
				replies = append(replies, a.buildReply(ctx, &recording.Query{Kind: kind, Class: classID, Selection: selection, User: "a"}))
				cancel()
			}
			return replies
		}
		replies[0] = runQueries()
		for _, object := range []recording.Object{newMute(muteSecond, true), voices[3], voices[7], voices[5], newRelease(), newAudio(8)} {
			a.AddObject(classID, object)
			time.Sleep(a.config.Interval / 2)
		}
		time.Sleep(storeTimeout)
		store.setFaults(nil)
		time.Sleep(storeTimeout + 10*a.config.Interval)
		replies[1], paths = runQueries(), store.listPaths()
		if status := a.GetStatus(); status.WriteError != nil || status.StoreErrors != nil {
			t.Errorf("after the faults, the status has %v and %v", status.WriteError, status.StoreErrors)
		}
	})
	return replies, paths
}

// Each call of the workload fails in each way: once, at each of its first repetitions, and always.
func TestNoStoreFaultLosesAnObjectOrGivesAWrongReply(t *testing.T) {
	for _, isShared := range []bool{false, true} {
		calls := map[[2]string]int{}
		expectedReplies, expectedPaths := runStoreWorkload(t, isShared, func(method, target string) storeFault {
			calls[[2]string{method, target}]++
			return ""
		})
		if replies := expectedReplies[0]; len(replies[3].Objects) != 5 || len(replies[4].Views) != 1 || !replies[5].Findings.IsInViews {
			t.Fatalf("without a fault, the replies are %+v", replies)
		}
		for call, callCount := range calls {
			for _, fault := range []storeFault{faultError, faultStall, faultTruncation, faultAbsence} {
				// 0 stands for every repetition.
				for repetition := range min(callCount, 3) + 1 {
					name, count := fmt.Sprintf("shared %t, %s of %q, repetition %d", isShared, fault, call, repetition), 0
					replies, paths := runStoreWorkload(t, isShared, func(method, target string) storeFault {
						if [2]string{method, target} == call {
							if count++; repetition == 0 || count == repetition {
								return fault
							}
						}
						return ""
					})
					for index, reply := range replies[0] {
						if reply.Error == "" && len(reply.DamagedPaths) == 0 && !reflect.DeepEqual(reply, expectedReplies[0][index]) {
							t.Errorf("%s: unmarked reply %d is %+v, expected %+v", name, index, reply, expectedReplies[0][index])
						}
					}
					if !slices.Equal(paths, expectedPaths) || !reflect.DeepEqual(replies[1], expectedReplies[1]) {
						t.Fatalf("%s: the store ends with %v and %+v, expected %v and %+v",
							name, paths, replies[1], expectedPaths, expectedReplies[1])
					}
				}
			}
		}
	}
}

func TestFailingObjectsBlockNoOtherWrite(t *testing.T) {
	for _, fault := range []storeFault{faultError, faultStall} {
		synctest.Test(t, func(t *testing.T) {
			unmute := newMute(unmuteSecond, false)
			store := newFaultyStore(unmute)
			store.setFaults(func(_, target string) storeFault { return map[string]storeFault{unmute.Path: fault}[target] })
			a := newTimedArchive(t, store, true, vfs.NewMem())
			runArchive(t, a)
			for _, voice := range newVoices() {
				a.AddObject(classID, voice)
			}
			time.Sleep(2 * storeTimeout)
			otherVoice := recording.NewObject(recording.Key{Class: classID + 1, Track: "voice2"}, newVoices()[0].Data)
			a.AddObject(classID, newAudio(0))
			a.AddObject(classID+1, otherVoice)
			synctest.Wait()
			if paths, expected := store.listPaths(), listPaths(unmute, newAudio(0), otherVoice); !slices.Equal(paths, expected) {
				t.Errorf("with %s the store has %v, expected %v", fault, paths, expected)
			}
			if status := a.GetStatus(); len(status.StoreErrors) != 1 || status.WriteError != nil {
				t.Errorf("with %s the status has %v and %v, expected one store error", fault, status.StoreErrors, status.WriteError)
			}
		})
	}
}

func TestUnreadableFileIsReportedMarkedAndRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects, isConnected := []recording.Object{newAudio(0), newCoverage(0), newAudio(4), newCoverage(4)}, atomic.Bool{}
		var pair [2]*Archive
		var stores [2]*faultyStore
		for index := range pair {
			// A write replaces the file, and with it the bad sector.
			isUnreadable := true
			stores[index] = newFaultyStore(objects...)
			stores[index].setFaults(func(method, target string) storeFault {
				if target == objects[2*index].Path {
					if isUnreadable = isUnreadable && method != "write"; isUnreadable && method == "read" {
						return faultError
					}
				}
				return ""
			})
			pair[index] = newTimedArchive(t, stores[index], false, nil)
			pair[index].config.GetPeers = func() []link.Address { return []link.Address{{Node: link.NodeID(1 - index)}} }
			pair[index].config.Mesh = meshFunction(func(to link.Address, data []byte) {
				if isConnected.Load() {
					pair[to.Node].HandleMessage(link.Address{Node: link.NodeID(index)}, data)
				}
			})
			runArchive(t, pair[index])
		}
		checkArchive := func(index, coverageSeconds int, damagedPaths ...string) {
			t.Helper()
			reply := pair[index].buildReply(t.Context(), &recording.Query{Kind: recording.QuerySummaries, Class: classID})
			var covered timeline.ClassTime
			for _, interval := range reply.Summaries[0].Coverage {
				covered += interval.End - interval.Start
			}
			failures := errors.Join(pair[index].GetStatus().StoreErrors...)
			if !slices.Equal(reply.DamagedPaths, damagedPaths) || covered != getClassTime(coverageSeconds) ||
				(failures == nil) != (damagedPaths == nil) || !slices.Equal(stores[index].listPaths(), listPaths(objects...)) {
				t.Errorf("archive %d has the damaged paths %v, a coverage of %d and the errors %v",
					index, reply.DamagedPaths, covered, failures)
			}
		}
		time.Sleep(time.Minute)
		checkArchive(0, 4, objects[0].Path)
		checkArchive(1, 4, objects[2].Path)
		isConnected.Store(true)
		time.Sleep(10 * time.Second)
		checkArchive(0, 8)
		checkArchive(1, 8)
	})
}

func TestStatusReportsAFailingStoreWithoutWrites(t *testing.T) {
	for _, fault := range []storeFault{faultError, faultStall} {
		synctest.Test(t, func(t *testing.T) {
			store := newFaultyStore()
			store.setFaults(func(string, string) storeFault { return fault })
			a := newTimedArchive(t, store, true, nil)
			runArchive(t, a)
			time.Sleep(storeTimeout + 2*time.Second)
			if len(a.GetStatus().StoreErrors) == 0 {
				t.Errorf("with %s the status has no store error", fault)
			}
		})
	}
}

func TestViewsAreMergedWithoutLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, callCount := newFaultyStore(), 0
		store.setFaults(func(method, _ string) storeFault {
			if callCount++; method != "read" && callCount%7 == 0 {
				return faultTruncation
			}
			return ""
		})
		pair := []*Archive{newTimedArchive(t, store, true, nil), newTimedArchive(t, store, true, nil)}
		const viewCount = 10 * maxViewsCount
		for index, a := range pair {
			runArchive(t, a)
			defer func() {
				reply := pair[index].buildReply(t.Context(), &recording.Query{Kind: recording.QueryViews, Class: classID})
				if objectCount := len(store.listPaths()); len(reply.Views) != viewCount || objectCount > maxViewsCount {
					t.Errorf("archive %d has %d of %d views in %d objects: %s",
						index, len(reply.Views), viewCount, objectCount, reply.Error)
				}
			}()
		}
		for number := range viewCount {
			for _, a := range pair {
				a.AddObject(classID, newViews(fmt.Sprint("user", number), 5))
			}
			time.Sleep(100 * time.Millisecond)
		}
		store.setFaults(nil)
		time.Sleep(time.Minute)
	})
}

// The archives' rounds are half an interval apart, and a gateway writes views to both between any two rounds.
func TestGroupThatKeepsChangingIsSavedWhileThePeerHasItsObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pair [2]*Archive
		stores := [2]*faultyStore{newFaultyStore(), newFaultyStore()}
		for index := range pair {
			pair[index] = newTimedArchive(t, stores[index], false, nil)
			pair[index].config.GetPeers = func() []link.Address { return []link.Address{{Node: link.NodeID(1 - index)}} }
			pair[index].config.Mesh = meshFunction(func(to link.Address, data []byte) {
				pair[to.Node].HandleMessage(link.Address{Node: link.NodeID(index)}, data)
			})
		}
		for _, a := range pair {
			runArchive(t, a)
			time.Sleep(a.config.Interval / 2)
		}
		getAgeAfterWrites := func(prefix string) time.Duration {
			for number := range 150 {
				time.Sleep(470 * time.Millisecond)
				for _, a := range pair {
					a.AddObject(classID, newViews(fmt.Sprint(prefix, number), 5))
				}
			}
			return time.Since(cmp.Or(pair[0].GetStatus().UnsavedSince[classID], time.Now()))
		}
		if age := getAgeAfterWrites("a"); age > 20*time.Second {
			t.Errorf("the class is unsaved for %v, although both have its objects", age)
		}
		stores[1].setFaults(func(method, _ string) storeFault { return map[string]storeFault{"write": faultError}[method] })
		if age := getAgeAfterWrites("b"); age < time.Minute {
			t.Errorf("the class is unsaved for only %v, although the peer stores nothing", age)
		}
	})
}

// A stalled disk returns no error, and ignores the timeout of its caller.
func TestStalledDiskIsAWriteError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := stalledStore{newFaultyStore(), make(chan struct{})}
		defer close(store.resumed)
		a := newTimedArchive(t, store, false, nil)
		runArchive(t, a)
		a.AddObject(1, newAudio(0))
		if time.Sleep(storeTimeout + 2*time.Second); !errors.Is(a.GetStatus().WriteError, errDiskStalled) {
			t.Errorf("WriteError = %v, expected errDiskStalled", a.GetStatus().WriteError)
		}
	})
}

// stalledStore blocks each write until resumed is closed.
type stalledStore struct {
	*faultyStore
	resumed chan struct{}
}

func (s stalledStore) WriteObject(ctx context.Context, object recording.Object) error {
	<-s.resumed
	return s.faultyStore.WriteObject(ctx, object)
}
