package replay

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
)

// A recorder that was down during a rollback stores the audio of that time under the earlier log epoch, and its events under the later.

type segmentKey struct {
	epoch  link.LogEpoch
	number uint32
}

// moveRecoveredAudio moves the segments that end a log epoch with nothing but audio to the next epoch that has the events of their
// time. It returns, for each segment that has got some, the epochs whose objects have that audio.
func moveRecoveredAudio(summaries recording.Summaries) map[segmentKey][]link.LogEpoch {
	sources, epochs := map[segmentKey][]link.LogEpoch{}, slices.Sorted(maps.Keys(summaries))
	for index, epoch := range epochs {
		summary := summaries[epoch]
		for _, number := range slices.Backward(slices.Sorted(maps.Keys(summary.Segments))) {
			segment, key := summary.Segments[number], segmentKey{epoch, number}
			targetIndex := slices.IndexFunc(epochs[index+1:], func(later link.LogEpoch) bool {
				return summaries[later].Start != 0 && summaries[later].Start < recording.GetSegmentStart(number+1)
			})
			// The audio frames say whether a screen is shared.
			hasOnlyAudio := segment.Flags&^recording.HasScreen == recording.HasAudio
			if targetIndex < 0 || !hasOnlyAudio || recording.GetSegmentStart(number) < summary.GetCoverageEnd() {
				break
			}
			target := segmentKey{epochs[index+1+targetIndex], number}
			summaries[target.epoch].AddToSegment(number, segment.Flags, segment.Size)
			sources[target] = slices.Concat(sources[target], sources[key], []link.LogEpoch{epoch})
			delete(summary.Segments, number)
		}
	}
	return sources
}
