package replay

import (
	"cmp"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/api"
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/recording"
	"zuhra.academy/classroom/internal/timeline"
)

// minChapterSeconds omits the pages that a teacher only turns past.
const minChapterSeconds = 2

// buildTimeline joins the segments that have content, so that it skips a teacher's absence, a step of the class clock and a restore.
// classEnd is the class time at which the class has ended, or 0 while the recording can grow.
func buildTimeline(
	summaries recording.Summaries, repairs map[link.LogEpoch]*recording.StrokeRepair, classEnd timeline.ClassTime,
) api.RecordingTimeline {
	isFinal := classEnd != 0
	built := api.RecordingTimeline{
		IsFinal: isFinal, Ranges: []api.SegmentRange{}, Chapters: []api.Chapter{}, Gaps: []api.RecordingGap{}, Slides: []string{},
	}
	epochs := slices.Sorted(maps.Keys(summaries))
	var previousEnd timeline.ClassTime
	for index, epoch := range epochs {
		summary := omitRepetition(summaries[epoch], previousEnd)
		previousEnd = max(previousEnd, summary.GetCoverageEnd())
		appendRanges(&built, epoch, summary, isFinal || index < len(epochs)-1)
		appendChapters(&built, epoch, summary)
		for _, id := range slices.Sorted(maps.Keys(summary.SlideSizes)) {
			built.Slides = append(built.Slides, api.GetRecordingFileName(epoch, uint32(id), api.FileSlide))
			built.DownloadSize += summary.SlideSizes[id]
		}
		gaps := summary.FindGaps()
		if isFinal && index == len(epochs)-1 && !summary.HasEnded {
			gaps = append(gaps, findEndGaps(summary, classEnd)...)
		}
		// In a running class, an image follows its event.
		if isFinal {
			gaps = append(gaps, summary.FindSlideGaps()...)
		}
		if repair := repairs[epoch]; repair != nil {
			gaps = append(gaps, repair.Gaps...)
		}
		for _, gap := range gaps {
			appendGap(&built, epoch, gap)
		}
	}
	slices.SortStableFunc(built.Gaps, func(a, b api.RecordingGap) int { return cmp.Compare(a.StartSeconds, b.StartSeconds) })
	return built
}

// removeEmptyEpochs removes each log epoch that follows the class's end and has neither a frame nor more events. A restore of an
// older directory runs an ended class again, until it learns of the end.
func removeEmptyEpochs(summaries recording.Summaries) {
	getLastIndex := func(summary *recording.Summary) (last uint32) {
		for _, run := range summary.EventRuns {
			last = max(last, run.Last)
		}
		return last
	}
	hasFrames := func(segment recording.SegmentSummary) bool {
		return segment.Flags&^(recording.HasEvents|recording.HasCheckpoint) != 0
	}
	var previous *recording.Summary
	for _, epoch := range slices.Sorted(maps.Keys(summaries)) {
		if summary := summaries[epoch]; previous != nil && previous.HasEnded && getLastIndex(summary) <= getLastIndex(previous) &&
			!slices.ContainsFunc(slices.Collect(maps.Values(summary.Segments)), hasFrames) {
			delete(summaries, epoch)
		} else {
			previous = summary
		}
	}
}

func hasEndEvent(summaries recording.Summaries) bool {
	return len(summaries) > 0 && summaries[slices.Max(slices.Collect(maps.Keys(summaries)))].HasEnded
}

// findEndGaps returns what a summary without the class's last event can lack after its own.
func findEndGaps(summary *recording.Summary, classEnd timeline.ClassTime) (gaps []recording.Gap) {
	covered, lastStamp := summary.GetCoverageEnd(), summary.Start
	if count := len(summary.EventRuns); count > 0 {
		lastStamp = max(lastStamp, summary.EventRuns[count-1].End)
	}
	// classEnd comes from wall clocks, so it can be too early.
	end := max(classEnd, covered.Add(recording.SegmentDuration))
	uncovered := recording.Gap{Track: recording.TrackCoverage, Interval: recording.Interval{Start: covered, End: end}}
	if lastStamp = max(lastStamp, timeline.ClassOrigin); lastStamp < uncovered.GetFirstCapture() {
		gaps = append(gaps, recording.Gap{Track: recording.TrackEvents, Interval: recording.Interval{Start: lastStamp, End: covered}})
	}
	return append(gaps, uncovered)
}

// omitRepetition returns the summary of a log epoch as if the class had started at previousEnd, where the earlier epochs end. A recorder
// stores the events of a restored class again from the first.
func omitRepetition(summary *recording.Summary, previousEnd timeline.ClassTime) *recording.Summary {
	if len(summary.Coverage) > 0 {
		previousEnd = min(previousEnd, summary.Coverage[0].Start)
	}
	if summary.Start == 0 || summary.Start >= previousEnd {
		return summary
	}
	trimmed := *summary
	trimmed.Start, trimmed.Chapters = previousEnd, maps.Clone(summary.Chapters)
	maps.DeleteFunc(trimmed.Chapters, func(_ class.EventIndex, chapter recording.Chapter) bool { return chapter.Stamp < previousEnd })
	return &trimmed
}

func appendGap(built *api.RecordingTimeline, epoch link.LogEpoch, gap recording.Gap) {
	// The newest events of a running class precede their coverage.
	if built.GetPosition(epoch, gap.Start) < built.DurationSeconds || built.IsFinal {
		built.Gaps = append(built.Gaps, api.RecordingGap{
			Track: string(gap.Track), StartSeconds: built.GetPosition(epoch, gap.GetFirstCapture()),
			EndSeconds: built.GetPosition(epoch, gap.End), MissingSeconds: gap.End.Sub(gap.Start).Seconds(),
		})
	}
}

// appendRanges lists only segments that a recorder has received to their end, unless isFinal is set.
func appendRanges(built *api.RecordingTimeline, epoch link.LogEpoch, summary *recording.Summary, isFinal bool) {
	covered := summary.GetCoverageEnd()
	for _, number := range slices.Sorted(maps.Keys(summary.Segments)) {
		segment, end := summary.Segments[number], recording.GetSegmentStart(number+1)
		hasStarted := summary.Start != 0 && end > summary.Start
		if !hasStarted && segment.Flags&recording.HasAudio == 0 || end > covered && !isFinal && !summary.HasEnded ||
			repeatsEvents(built, epoch, summary, number) {
			continue
		}
		next := api.SegmentRange{LogEpoch: epoch, First: number, HasScreen: segment.Flags&recording.HasScreen != 0}
		if count := len(built.Ranges); count == 0 || !continuesRange(built.Ranges[count-1], next) {
			built.Ranges = append(built.Ranges, next)
		}
		built.Ranges[len(built.Ranges)-1].Count++
		built.DurationSeconds += recording.SegmentDuration.Seconds()
		built.DownloadSize += segment.Size
	}
}

func continuesRange(last, next api.SegmentRange) bool {
	return last.LogEpoch == next.LogEpoch && last.First+last.Count == next.First && last.HasScreen == next.HasScreen
}

func appendChapters(built *api.RecordingTimeline, epoch link.LogEpoch, summary *recording.Summary) {
	for _, index := range slices.Sorted(maps.Keys(summary.Chapters)) {
		source := summary.Chapters[index]
		chapter := api.Chapter{StartSeconds: built.GetPosition(epoch, source.Stamp), Quiz: source.Quiz}
		if source.Quiz == "" {
			chapter.Page = int(source.Page) + 1
		}
		if last := len(built.Chapters) - 1; last >= 0 && built.Chapters[last].Page != 0 && chapter.Page != 0 &&
			chapter.StartSeconds-built.Chapters[last].StartSeconds < minChapterSeconds {
			built.Chapters = built.Chapters[:last]
		}
		if chapter.StartSeconds < built.DurationSeconds {
			built.Chapters = append(built.Chapters, chapter)
		}
	}
}
