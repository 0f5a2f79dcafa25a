package replay

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/api"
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
			if hasOwnAudioThrough(summaries[target.epoch], target, sources) {
				// The rollback has given the class another origin of its times, so that epoch has another lesson.
				break
			}
			summaries[target.epoch].AddToSegment(number, segment.Flags, segment.Size)
			sources[target] = slices.Concat(sources[target], sources[key], []link.LogEpoch{epoch})
			delete(summary.Segments, number)
		}
	}
	return sources
}

// hasOwnAudioThrough reports whether summary, of last.epoch, has audio up to the segment last.number that sources has not given it.
func hasOwnAudioThrough(summary *recording.Summary, last segmentKey, sources map[segmentKey][]link.LogEpoch) bool {
	for number, segment := range summary.Segments {
		if number <= last.number && segment.Flags&recording.HasAudio != 0 && sources[segmentKey{last.epoch, number}] == nil {
			return true
		}
	}
	return false
}

// repeatsEvents reports whether the segment number of summary has only events of a time that built lists under an earlier log epoch.
// It is true only before the first range of epoch, at which a player loads the state with their effects.
func repeatsEvents(built *api.RecordingTimeline, epoch link.LogEpoch, summary *recording.Summary, number uint32) bool {
	isCovered := len(summary.Coverage) > 0 && summary.Coverage[0].Start < recording.GetSegmentStart(number+1)
	hasRange := len(built.Ranges) > 0 && built.Ranges[len(built.Ranges)-1].LogEpoch == epoch
	if hasRange || isCovered || summary.Segments[number].Flags&^(recording.HasEvents|recording.HasCheckpoint) != 0 {
		return false
	}
	isListed := func(listed api.SegmentRange) bool {
		return listed.First <= number && number < listed.First+listed.Count
	}
	return slices.ContainsFunc(built.Ranges, isListed) && number < slices.Max(slices.Collect(maps.Keys(summary.Segments)))
}
