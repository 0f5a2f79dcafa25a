package lecture

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// splitByKey returns the objects that isSelected selects, and the others.
func splitByKey(objects []recording.Object, isSelected func(recording.Key) bool) (selected, others []recording.Object) {
	for _, object := range objects {
		if isSelected(requireValue(recording.ParsePath(object.Path))) {
			selected = append(selected, object)
		} else {
			others = append(others, object)
		}
	}
	return selected, others
}

func TestRecordingIsNotFinalAtItsEndWhateverTheClocks(t *testing.T) {
	objects := generateLecture(8 * time.Second)
	for _, skew := range []time.Duration{-time.Hour, -15 * time.Second, 0, 15 * time.Second, time.Hour} {
		c := StartCluster(t, objects)
		c.Record.Milestones, c.Record.EndUnixSeconds = 0, uint32(time.Now().Add(skew).Unix())
		if c.readTimeline(t).IsFinal {
			t.Errorf("with a skew of %s, the recording is final at the end of its class", skew)
		}
	}
}

func TestMissingLastEventsAreMarkedAndServedOnceTheyArrive(t *testing.T) {
	objects, name := generateLecture(16*time.Second), getFileName(8*time.Second, api.FileMain)
	late, early := splitByKey(objects, func(key recording.Key) bool {
		return key.Track == recording.TrackEvents && key.Number > FirstSegment
	})
	c := StartCluster(t, early)
	if gaps := c.readTimeline(t).Gaps; !slices.ContainsFunc(gaps, func(gap api.RecordingGap) bool {
		return gap.Track == "events" && gap.StartSeconds <= 4 && gap.EndSeconds == 16
	}) {
		t.Errorf("gaps = %+v, expected one of the events from 4 s to 16 s", gaps)
	}
	requireValue(c.ReadFile(t.Context(), name))
	for _, object := range late {
		c.Archives[0].AddObject(1, object)
	}
	for deadline := time.Now().Add(10 * time.Second); len(c.readTimeline(t).Gaps) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the gaps %+v remain", c.readTimeline(t).Gaps)
		}
	}
	if !bytes.Equal(requireValue(c.ReadFile(t.Context(), name)), requireValue(StartCluster(t, objects).ReadFile(t.Context(), name))) {
		t.Errorf("file %s lacks its events under a manifest without gaps", name)
	}
}

func TestEachMissingSlideIsAGapWhereItIsFirstShown(t *testing.T) {
	objects := generateLecture(PageDuration + 8*time.Second)
	for page := range uint32(2) {
		_, others := splitByKey(objects, func(key recording.Key) bool { return key.Track == recording.TrackSlides && key.Number == page+1 })
		gaps := StartCluster(t, others).readTimeline(t).Gaps
		expected := float64(page) * PageDuration.Seconds()
		if len(gaps) != 1 || gaps[0].Track != "slide" || gaps[0].StartSeconds != expected {
			t.Errorf("without the slide of page %d, gaps = %+v, expected one of the slides at %.0f s", page, gaps, expected)
		}
	}
}

func TestObjectThatIsDamagedInEveryCopyIsAGap(t *testing.T) {
	damaged, intact := splitByKey(generateLecture(12*time.Second), func(key recording.Key) bool {
		return key.Track == recording.TrackAudio && key.Number == FirstSegment+1
	})
	damaged[0].Data = []byte("damaged")
	c := StartCluster(t, append(damaged, intact...), append(damaged, intact...))
	built := c.readTimeline(t)
	if !built.IsFinal || !slices.ContainsFunc(built.Gaps, func(gap api.RecordingGap) bool { return gap.Track == "coverage" }) {
		t.Errorf("timeline = %+v, expected a final one with a gap in the coverage", built)
	}
	requireValue(c.ReadFile(t.Context(), getFileName(4*time.Second, api.FileMain)))
}

func TestRestoredClassDoesNotRepeatItsEarlierEvents(t *testing.T) {
	const restoreSegment = FirstSegment + 7
	before, _ := splitByKey(generateLecture(40*time.Second), func(key recording.Key) bool { return key.Number < restoreSegment })
	restored := requireValue(GenerateObjects(link.ClassRoute{ID: 1, LogEpoch: 3}, 40*time.Second))
	after, _ := splitByKey(restored, func(key recording.Key) bool {
		return key.Number >= restoreSegment || key.Track == recording.TrackEvents || key.Track == recording.TrackSlides
	})
	built := StartCluster(t, append(before, after...)).readTimeline(t)
	if built.DurationSeconds != 40 || len(built.Chapters) != 2 ||
		slices.ContainsFunc(built.Gaps, func(gap api.RecordingGap) bool { return gap.Track == "coverage" }) {
		t.Errorf("timeline = %+v, expected 40 s with two chapters and whole coverage", built)
	}
}

func TestRecoveredAudioOfAnEarlierLogEpochPlaysWithItsEvents(t *testing.T) {
	const restoreSegment = FirstSegment + 7
	whole := generateLecture(40 * time.Second)
	restored := requireValue(GenerateObjects(link.ClassRoute{ID: 1, LogEpoch: 3}, 40*time.Second))
	after, _ := splitByKey(restored, func(key recording.Key) bool {
		return key.Number >= restoreSegment || key.Track == recording.TrackEvents || key.Track == recording.TrackSlides
	})
	teacherOnly, _ := splitByKey(whole, func(key recording.Key) bool { _, isVoice := key.Track.GetGrant(); return !isVoice })
	name := api.GetRecordingFileName(0, restoreSegment-2, api.FileMain)
	expected := requireValue(StartCluster(t, teacherOnly).ReadFile(t.Context(), name))
	for _, outageSegment := range []uint32{0, FirstSegment + 3} {
		before, _ := splitByKey(whole, func(key recording.Key) bool {
			return key.Number < outageSegment || key.Number < restoreSegment && key.Track == recording.TrackAudio
		})
		c := StartCluster(t, append(before, after...))
		actual, err := c.ReadFile(t.Context(), api.GetRecordingFileName(3, restoreSegment-2, api.FileMain))
		if built := c.readTimeline(t); built.DurationSeconds != 40 || !slices.Equal(actual, expected) {
			t.Errorf("outage from segment %d: the timeline is %+v, and a file has %d of %d bytes and the error %v", outageSegment, built,
				len(actual), len(expected), err)
		}
	}
}

// The recorders were down in the first lesson. A rollback has dropped its placement, so the second has another origin of class time.
func TestRecoveredAudioStaysOutOfTheSilentStartOfARepeatedLesson(t *testing.T) {
	const firstSpokenSegment = FirstSegment + 2
	first, _ := splitByKey(generateLecture(8*time.Second), func(key recording.Key) bool { return key.Track == recording.TrackAudio })
	repeated := requireValue(GenerateObjects(link.ClassRoute{ID: 1, LogEpoch: 3, StartUnixSeconds: 600}, 12*time.Second))
	second, _ := splitByKey(repeated, func(key recording.Key) bool {
		return key.Track != recording.TrackAudio || key.Number >= firstSpokenSegment
	})
	name := api.GetRecordingFileName(3, FirstSegment, api.FileMain)
	expected := requireValue(StartCluster(t, second).ReadFile(t.Context(), name))
	var err error
	if actual := requireValue(StartCluster(t, append(first, second...)).ReadFile(t.Context(), name)); !slices.Equal(actual, expected) {
		err = fmt.Errorf("the second lesson's first file has %d bytes, and %d without the first lesson", len(actual), len(expected))
	}
	knownbug.ExpectFailure(t, "K103", err)
}

func TestRestoreAfterTheEndChangesNoTimeline(t *testing.T) {
	objects := generateLecture(16 * time.Second)
	restored := requireValue(GenerateObjects(link.ClassRoute{ID: 1, LogEpoch: 3}, 16*time.Second))
	repeated, _ := splitByKey(restored, func(key recording.Key) bool {
		return key.Track == recording.TrackEvents && key.Number <= FirstSegment+1
	})
	const monthLater = FirstSegment + 30*24*900
	covered := []recording.Interval{{Start: recording.GetSegmentStart(monthLater), End: recording.GetSegmentStart(monthLater + 1)}}
	key := recording.Key{Class: 1, LogEpoch: 3, Track: recording.TrackCoverage, Number: monthLater}
	repeated = append(repeated, recording.NewObject(key, recording.EncodeIntervals(covered)))
	actual, expected := StartCluster(t, append(repeated, objects...)).readTimeline(t), StartCluster(t, objects).readTimeline(t)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("timeline = %+v, expected %+v", actual, expected)
	}
}

// Recorders that were down at the end of a class store the rest when they return, the events possibly before the audio.
func TestFinalRecordingDoesNotGrowWhenRecordersCatchUp(t *testing.T) {
	t.Parallel()
	var clusters []*Cluster
	var lateObjects [][]recording.Object
	for _, hasAllEvents := range []bool{false, true} {
		late, early := splitByKey(generateLecture(40*time.Second), func(key recording.Key) bool {
			return key.Number > FirstSegment+3 && (!hasAllEvents || key.Track != recording.TrackEvents)
		})
		c := StartCluster(t, early)
		c.Record.Milestones = 0
		clusters, lateObjects = append(clusters, c), append(lateObjects, late)
	}
	// This exceeds the 10 s after which a recording without a capturing recorder is final.
	for deadline := time.Now().Add(11 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for index, c := range clusters {
			if built := c.readTimeline(t); built.IsFinal {
				t.Fatalf("recording %d is final at %v s while its recorder captures the class", index, built.DurationSeconds)
			}
		}
	}
	for index, c := range clusters {
		for _, object := range lateObjects[index] {
			if key := requireValue(recording.ParsePath(object.Path)); key.Track != recording.TrackCoverage {
				c.Archives[0].AddObject(1, object)
			}
		}
		c.Archives[0].SetCaptureFinished(1, true)
		for deadline := time.Now().Add(10 * time.Second); !c.readTimeline(t).IsFinal; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("recording %d is not final after its capture", index)
			}
		}
		if duration := c.readTimeline(t).DurationSeconds; duration != 40 {
			t.Errorf("recording %d is final at %v s, expected 40 s", index, duration)
		}
	}
}
