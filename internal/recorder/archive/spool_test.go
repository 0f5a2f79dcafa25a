package archive

import (
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/wire"
)

// startArchive returns the function that stops a.
func startArchive(t *testing.T, a *Archive) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var run sync.WaitGroup
	run.Go(func() { _ = a.Run(ctx) })
	return func() {
		cancel()
		run.Wait()
	}
}

func listSpoolFiles(t *testing.T, a *Archive) []string {
	paths, err := a.config.Spool.ListDirectory(t.Context(), journalDirectory)
	requireSuccess(t, err)
	ids, err := a.listSpooledClasses(t.Context())
	requireSuccess(t, err)
	for _, id := range ids {
		paths = append(paths, recording.GetClassDirectory(id))
	}
	return paths
}

// The limit of memory is scaled with the objects: it holds 16 s of them. Halfway through the outage, the machine loses power.
func TestTenMinutesWithoutTheStoreLoseNothing(t *testing.T) {
	const classCount, deletedID, segmentCount = 8, classID + 1, 150
	for _, fault := range []storeFault{faultError, faultStall} {
		synctest.Test(t, func(t *testing.T) {
			store, files := newFaultyStore(), vfs.NewCrashableMem()
			store.setFaults(func(string, string) storeFault { return fault })
			var expected []recording.Object
			var a *Archive
			var stop func()
			for number := range uint32(segmentCount) {
				if number%(segmentCount/2) == 0 {
					if files = files.CrashClone(vfs.CrashCloneCfg{}); stop != nil {
						stop()
					}
					a = newTimedArchive(t, store, true, files)
					a.maxQueueSize, stop = 4*classCount*1000, startArchive(t, a)
				}
				for id := classID; id < classID+classCount; id++ {
					key := recording.Key{Class: id, Track: recording.GetLayerTrack(2), Number: number}
					object := recording.NewObject(key, make([]byte, 1000))
					if !a.AddObject(id, object) {
						t.Fatalf("with %s, segment %d is refused", fault, number)
					}
					if id != deletedID {
						expected = append(expected, object)
					}
				}
				time.Sleep(recording.SegmentDuration)
			}
			defer stop()
			if status := a.GetStatus(); status.WriteError != nil || len(status.StoreErrors) == 0 || status.QueuedBytes != 0 {
				t.Errorf("with %s, the status is %+v", fault, status)
			}
			a.SetClassState(deletedID, true)
			store.setFaults(nil)
			time.Sleep(2 * storeTimeout)
			if paths := store.listPaths(); !slices.Equal(paths, listPaths(expected...)) {
				t.Errorf("with %s, the store has %d objects, expected %d", fault, len(paths), len(expected))
			}
			if paths := listSpoolFiles(t, a); len(paths) > 0 {
				t.Errorf("with %s, the spool still has %v", fault, paths)
			}
		})
	}
}

func TestQueriesReadSpooledObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newFaultyStore()
		store.setFaults(func(method, _ string) storeFault { return map[string]storeFault{"write": faultError}[method] })
		a := newTimedArchive(t, store, true, vfs.NewMem())
		runArchive(t, a)
		a.AddObject(classID, newAudio(0))
		time.Sleep(time.Minute)
		selection := recording.Selection{Numbers: []uint32{0}, Tracks: []recording.Track{recording.TrackAudio}}
		reply := a.buildReply(t.Context(), &recording.Query{Kind: recording.QueryObjects, Class: classID, Selection: selection})
		if a.GetStatus().SpooledObjects != 1 || !reflect.DeepEqual(reply.Objects, []recording.Object{newAudio(0)}) {
			t.Errorf("the reply is %+v, and the status %+v", reply, a.GetStatus())
		}
	})
}

func TestFullQueueRefusesVideoFirstAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTimedArchive(t, newFaultyStore(), true, nil)
		a.maxQueueSize = 8000
		var accepted []bool
		for number, track := range []recording.Track{"video0", "video0", recording.TrackAudio, recording.TrackAudio} {
			data := make([]byte, map[bool]int{true: 7000, false: 1000}[number == 0])
			accepted = append(accepted, a.AddObject(classID, newObjectAt(track, 4*number, data)))
		}
		if expected := []bool{true, false, true, false}; !slices.Equal(accepted, expected) || len(a.GetStatus().StoreErrors) != 1 {
			t.Errorf("AddObject returned %v, expected %v; the status is %+v", accepted, expected, a.GetStatus())
		}
	})
}

// The process is killed after each frame in turn, while the store works or stalls.
func TestRestartKeepsEveryFrameThatHasArrived(t *testing.T) {
	const frameCount, framesPerSegment, frameInterval = 24, 8, recording.SegmentDuration / 8
	for _, fault := range []storeFault{"", faultStall} {
		for lastFrame := range frameCount {
			synctest.Test(t, func(t *testing.T) {
				store, files := newFaultyStore(), vfs.NewCrashableMem()
				store.setFaults(func(string, string) storeFault { return fault })
				a := newTimedArchive(t, store, true, files)
				stop := startArchive(t, a)
				var frames []wire.Frame
				for index := range lastFrame + 1 {
					time.Sleep(frameInterval)
					frames = append(frames, wire.Frame{Sequence: uint32(index), Capture: getClassTime(index) / 2, Payload: []byte{1}})
					key := recording.Key{Class: classID, Track: recording.TrackAudio, Number: uint32(index / framesPerSegment)}
					a.AddFragment(key, recording.EncodeFrames(frames[index:]))
					if index%framesPerSegment == framesPerSegment-1 {
						a.AddObject(classID, recording.NewObject(key, recording.EncodeFrames(frames[index+1-framesPerSegment:])))
						a.ReleaseFragments(key)
					}
				}
				synctest.Wait()
				files = files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 0))})
				stop()
				store.setFaults(nil)
				a = newTimedArchive(t, store, true, files)
				runArchive(t, a)
				time.Sleep(5 * time.Second)
				if count := len(readStoredSeconds(t, store)[recording.TrackAudio]); count != len(frames) {
					t.Errorf("with the fault %q, the store has %d of %d frames", fault, count, len(frames))
				}
				if paths := listSpoolFiles(t, a); len(paths) > 0 {
					t.Errorf("the spool still has %v", paths)
				}
			})
		}
	}
}

func encodeJournal(fragments ...recording.Object) (data []byte) {
	for _, fragment := range fragments {
		data = codec.AppendBytes(codec.AppendBytes(data, []byte(fragment.Path)), fragment.Data)
	}
	return data
}

func TestCutJournalHasItsWholeFragments(t *testing.T) {
	fragments := newObjects(class.ID(1), 5)
	data, wholeCount := encodeJournal(fragments...), 0
	for size := range len(data) + 1 {
		if wholeCount < len(fragments) && size == len(encodeJournal(fragments[:wholeCount+1]...)) {
			wholeCount++
		}
		if decoded := recording.DecodeFragments(data[:size]); !slices.Equal(listPaths(decoded...), listPaths(fragments[:wholeCount]...)) {
			t.Fatalf("the first %d bytes have %d fragments, expected %d", size, len(decoded), wholeCount)
		}
	}
}

func FuzzDecodeJournal(f *testing.F) {
	f.Add(encodeJournal(newAudio(0), newAudio(1), newMute(1, true)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, object := range recording.JoinFragments(recording.DecodeFragments(data)) {
			_, err := object.VerifyContent()
			requireSuccess(t, err)
		}
	})
}
