package replay

import (
	"fmt"
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/harness/knownbug"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// buildRecoveredSummaries returns a log epoch 0 with audio in the segments 2 to 5, and events up to lastEventSegment. The epoch 1 has
// events in 2 to 8.
func buildRecoveredSummaries(lastEventSegment, firstLaterAudioSegment uint32) recording.Summaries {
	summaries := recording.Summaries{}
	summaries.GetOrCreateSummary(1).Start = recording.GetSegmentStart(2)
	for number := uint32(2); number <= 8; number++ {
		summaries[1].AddToSegment(number, recording.HasEvents, 1)
		// The later audio pauses in segment 3.
		if number >= firstLaterAudioSegment && number != 3 {
			summaries[1].AddToSegment(number, recording.HasAudio, 1)
		}
		if number <= 5 {
			summaries.GetOrCreateSummary(0).AddToSegment(number, recording.HasAudio, 1)
		}
		if number <= lastEventSegment {
			summaries[0].AddToSegment(number, recording.HasEvents, 1)
		}
	}
	return summaries
}

func listRecoveredRanges(summaries recording.Summaries) []api.SegmentRange {
	moveRecoveredAudio(summaries)
	return buildTimeline(summaries, nil, recording.GetSegmentStart(9)).Ranges
}

func TestRecoveredAudioIsListedOnceAndJoinsNoOtherAudio(t *testing.T) {
	for name, test := range map[string]struct {
		lastEventSegment, firstLaterAudioSegment uint32
		expected                                 []api.SegmentRange
	}{
		"same lesson":              {0, 7, []api.SegmentRange{{LogEpoch: 1, First: 2, Count: 7}}},
		"events under both epochs": {3, 7, []api.SegmentRange{{First: 2, Count: 2}, {LogEpoch: 1, First: 4, Count: 5}}},
		"another origin":           {0, 2, []api.SegmentRange{{First: 2, Count: 4}, {LogEpoch: 1, First: 2, Count: 7}}},
		"another, later origin":    {0, 5, []api.SegmentRange{{First: 2, Count: 4}, {LogEpoch: 1, First: 5, Count: 4}}},
	} {
		summaries := buildRecoveredSummaries(test.lastEventSegment, test.firstLaterAudioSegment)
		if ranges := listRecoveredRanges(summaries); !slices.Equal(ranges, test.expected) {
			t.Errorf("%s: ranges = %+v, expected %+v", name, ranges, test.expected)
		}
	}
}

// listPlayedEpochs returns the log epoch of each of ranges that has the segment number.
func listPlayedEpochs(ranges []api.SegmentRange, number uint32) (epochs []link.LogEpoch) {
	for _, listed := range ranges {
		if listed.First <= number && number < listed.First+listed.Count {
			epochs = append(epochs, listed.LogEpoch)
		}
	}
	return epochs
}

// The teacher speaks again in segment 5, in which the forced recovery was.
func TestRecoveredAudioPlaysWithItsStrokesIfTheTeacherSpeaksRightAfterTheRecovery(t *testing.T) {
	var err error
	if epochs := listPlayedEpochs(listRecoveredRanges(buildRecoveredSummaries(0, 5)), 4); !slices.Equal(epochs, []link.LogEpoch{1}) {
		err = fmt.Errorf("segment 4 plays under the log epochs %v, expected only 1, which has its events", epochs)
	}
	knownbug.ExpectFailure(t, "K103", err)
}

// A recorder has stored the start of segment 3 under the log epoch 0, and all its strokes only under the epoch 1.
func TestStrokesOfTheSegmentInWhichRecordersStoppedPlayWithRecoveredAudio(t *testing.T) {
	summaries := buildRecoveredSummaries(3, 7)
	ranges := listRecoveredRanges(summaries)
	var err error
	if epochs := listPlayedEpochs(ranges, 3); !slices.Contains(epochs, 1) {
		err = fmt.Errorf("segment 3 plays under the log epochs %v, expected 1, which has all its events", epochs)
	}
	knownbug.ExpectFailure(t, "K103", err)
}
