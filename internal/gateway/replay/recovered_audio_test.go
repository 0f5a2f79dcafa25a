package replay

import (
	"slices"
	"testing"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/recording"
)

func TestRecoveredAudioIsListedOnceAndJoinsNoOtherAudio(t *testing.T) {
	for name, test := range map[string]struct {
		// The log epoch 0 has audio in the segments 2 to 5, and events up to lastEventSegment. The epoch 1 has events in 2 to 8.
		lastEventSegment, firstLaterAudioSegment uint32
		expected                                 []api.SegmentRange
	}{
		"same lesson":              {0, 7, []api.SegmentRange{{LogEpoch: 1, First: 2, Count: 7}}},
		"events under both epochs": {3, 7, []api.SegmentRange{{First: 2, Count: 2}, {LogEpoch: 1, First: 4, Count: 5}}},
		"another origin":           {0, 2, []api.SegmentRange{{First: 2, Count: 4}, {LogEpoch: 1, First: 2, Count: 7}}},
		"another, later origin":    {0, 5, []api.SegmentRange{{First: 2, Count: 4}, {LogEpoch: 1, First: 5, Count: 4}}},
	} {
		summaries := recording.Summaries{}
		summaries.GetOrCreateSummary(1).Start = recording.GetSegmentStart(2)
		for number := uint32(2); number <= 8; number++ {
			summaries[1].AddToSegment(number, recording.HasEvents, 1)
			// The later audio pauses in segment 3.
			if number >= test.firstLaterAudioSegment && number != 3 {
				summaries[1].AddToSegment(number, recording.HasAudio, 1)
			}
			if number <= 5 {
				summaries.GetOrCreateSummary(0).AddToSegment(number, recording.HasAudio, 1)
			}
			if number <= test.lastEventSegment {
				summaries[0].AddToSegment(number, recording.HasEvents, 1)
			}
		}
		moveRecoveredAudio(summaries)
		if ranges := buildTimeline(summaries, nil, recording.GetSegmentStart(9)).Ranges; !slices.Equal(ranges, test.expected) {
			t.Errorf("%s: ranges = %+v, expected %+v", name, ranges, test.expected)
		}
	}
}
