package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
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

// The speaker has one frame in each second up to turnLength. Those from muteSecond to unmuteSecond, and from releaseSecond, are silenced.
const muteSecond, unmuteSecond, releaseSecond, turnLength = 9, 18, 30, 40

func getClassTime(second int) timeline.ClassTime {
	return timeline.ClassTime(0).Add(time.Duration(second) * time.Second)
}

func newObjectAt(track recording.Track, second int, data []byte) recording.Object {
	return recording.NewObject(recording.Key{Class: classID, Track: track, Number: recording.GetSegmentNumber(getClassTime(second))}, data)
}

// newVoices returns the speaker in slot 1, and one in slot 2 who is never silenced.
func newVoices() (objects []recording.Object) {
	for _, stream := range []wire.StreamID{{Slot: 1, Grant: 2}, {Slot: 2, Grant: 4}} {
		for start := 0; start < turnLength; start += 4 {
			var frames []wire.Frame
			for second := start; second < start+4; second++ {
				frame := wire.Frame{Stream: stream, Sequence: uint32(second), Capture: getClassTime(second), Payload: []byte{1}}
				frames = append(frames, frame)
			}
			objects = append(objects, newObjectAt(recording.GetTrack(stream), start, recording.EncodeFrames(frames)))
		}
	}
	return objects
}

func newMute(second int, isMuted bool) recording.Object {
	decision := class.Mute{Invitation: 1, Version: getClassTime(second), IsMuted: isMuted}
	return newObjectAt(recording.TrackMutes, second, recording.EncodeMute(recording.Mute{Grant: 2, Decision: decision}))
}

func newRelease() recording.Object {
	event := class.Event{
		Index: 5, Stamp: getClassTime(releaseSecond), Kind: class.EventRelease, Slot: 1, User: "a", Reason: class.ReleaseDemoted,
	}
	entries := []recording.Entry{{Index: event.Index, Stamp: event.Stamp, Event: &event}}
	return newObjectAt(recording.TrackEvents, releaseSecond, recording.EncodeEntries(entries))
}

func readStoredSeconds(t *testing.T, store Store) map[recording.Track][]int {
	objects, err := ReadClass(t.Context(), store, classID)
	requireSuccess(t, err)
	parts, err := recording.MergeObjects(objects)
	requireSuccess(t, err)
	seconds := map[recording.Track][]int{}
	for track, frames := range parts[0].Frames {
		for _, frame := range frames {
			seconds[track] = append(seconds[track], int(frame.Sequence))
		}
	}
	return seconds
}

func startPairInMemory(t *testing.T, seed uint64, isShared bool) *[2]*Archive {
	pair, files := &[2]*Archive{}, vfs.NewMem()
	for index := range pair {
		if isShared {
			pair[index] = newArchive(DirectoryStore{files, "/shared"}, nil)
		} else {
			mesh := lossyMesh{link.Address{Node: link.NodeID(index)}, pair, rand.New(rand.NewPCG(seed, uint64(index)))}
			pair[index] = newArchive(DirectoryStore{files, fmt.Sprint("/", index)}, mesh, link.Address{Node: link.NodeID(1 - index)})
		}
	}
	for _, a := range pair {
		t.Cleanup(func() { a.catalog.StopAllGoroutines() })
		runArchive(t, a)
	}
	return pair
}

// The first archive is that of a partitioned recorder, and only the second gets the mute and the release.
func TestNoStoreKeepsSilencedSpeechInAnyOrderOfWrites(t *testing.T) {
	expected := map[recording.Track][]int{}
	for second := range turnLength {
		expected["voice4"] = append(expected["voice4"], second)
		if second < muteSecond || second >= unmuteSecond && second < releaseSecond {
			expected["voice2"] = append(expected["voice2"], second)
		}
	}
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, pair := rand.New(rand.NewPCG(seed, 2)), startPairInMemory(t, seed, seed%2 == 0)
			decisions := []recording.Object{newMute(muteSecond, true), newRelease()}
			objects := append(newVoices(), decisions...)
			// In a shared store, no copy brings a later voice to the archive that has the decisions.
			if !pair[0].config.IsShared {
				random.Shuffle(len(objects), func(i, j int) { objects[i], objects[j] = objects[j], objects[i] })
			}
			pair[0].AddObject(classID, newMute(unmuteSecond, false))
			for _, object := range objects {
				receiver := pair[0]
				if slices.ContainsFunc(decisions, func(decision recording.Object) bool { return decision.Path == object.Path }) {
					receiver = pair[1]
				}
				receiver.AddObject(classID, object)
				// This fills the second catalog, which the first archive's writes to a shared store then outdate.
				_, _, err := pair[1].readClassCatalog(t.Context(), classID, false)
				requireSuccess(t, err)
				if pair[0].config.IsShared || random.IntN(2) == 0 {
					time.Sleep(pair[0].config.Interval)
				}
			}
			time.Sleep(50 * pair[0].config.Interval)
			for index, a := range pair {
				if actual := readStoredSeconds(t, a.config.Store); !reflect.DeepEqual(actual, expected) {
					t.Errorf("seed %d: store %d has the seconds %v, expected %v", seed, index, actual, expected)
				}
				// A catalog overlooks what another archive has added to a shared store.
				a.catalog.InvalidateAll()
				_, summaries, err := a.readClassCatalog(t.Context(), classID, false)
				requireSuccess(t, err)
				late := recording.Gap{Track: recording.TrackLateSpeech}
				late.Start, late.End = getClassTime(releaseSecond), getClassTime(turnLength-1).Add(wire.AudioFrameDuration)
				if gaps := summaries[0].FindGaps(); !slices.Contains(gaps, late) {
					t.Errorf("seed %d: archive %d has the gaps %v, expected the speech after the release", seed, index, gaps)
				}
				if unsaved := a.GetStatus().UnsavedSince; len(unsaved) > 0 {
					t.Errorf("seed %d: archive %d has the unsaved classes %v", seed, index, unsaved)
				}
			}
		})
	}
}

// muteRefusingStore fails the writes of TrackMutes while isRefusing is set.
type muteRefusingStore struct {
	Store
	isRefusing *atomic.Bool
}

func (s muteRefusingStore) WriteObject(ctx context.Context, object recording.Object) error {
	if key, _ := recording.ParsePath(object.Path); key.Track == recording.TrackMutes && s.isRefusing.Load() {
		return errors.New("the bucket is unavailable")
	}
	return s.Store.WriteObject(ctx, object)
}

// The second archive was down at the unmute, and writes the mute while the first still retries its own writes.
func TestSharedStoreKeepsSpeechWhoseUnmuteIsWrittenLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, isRefusing := DirectoryStore{vfs.NewMem(), "/shared"}, new(atomic.Bool)
		isRefusing.Store(true)
		first, second := newArchive(muteRefusingStore{shared, isRefusing}, nil), newArchive(shared, nil)
		for _, a := range []*Archive{first, second} {
			t.Cleanup(func() { a.catalog.StopAllGoroutines() })
			runArchive(t, a)
		}
		// A recorder adds an unmute before the speech that it admits.
		for _, object := range append([]recording.Object{newMute(muteSecond, true), newMute(unmuteSecond, false)}, newVoices()...) {
			first.AddObject(classID, object)
		}
		time.Sleep(time.Second)
		second.AddObject(classID, newMute(muteSecond, true))
		time.Sleep(time.Second)
		isRefusing.Store(false)
		time.Sleep(10 * time.Second)
		if seconds := readStoredSeconds(t, shared)["voice2"]; len(seconds) != turnLength-(unmuteSecond-muteSecond) {
			t.Errorf("the store has the seconds %v, expected all but those from %d to %d", seconds, muteSecond, unmuteSecond)
		}
	})
}
