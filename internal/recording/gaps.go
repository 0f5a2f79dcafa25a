package recording

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Run is a series of frames of Stream, or of events, with every sequence number or index from First to Last. Its Interval spans the
// times of those two.
type Run struct {
	Stream      wire.StreamID
	First, Last uint32
	Interval
}

// estimateStreamStart returns r.Start if r begins with the first frame of the teacher's stream. Otherwise it returns a time at or
// before that frame's capture: by the rule of wire.SequenceUnit, the capture time gains one unit on the sequence number in each frame.
func (r Run) estimateStreamStart() timeline.ClassTime {
	lead := int64(uint32(r.Start/wire.SequenceUnit) - r.First)
	if lead == 0 {
		return r.Start
	}
	// One further frame covers the rounding of the division.
	return max(r.Start.Add(-time.Duration(lead+1)*wire.AudioFrameDuration), 0)
}

// Gap is an interval in which a recording lacks frames of TrackAudio or entries of TrackEvents. With TrackCoverage, no recorder was
// receiving the class, so any track may lack something.
type Gap struct {
	Track Track
	Interval
}

// GetFirstCapture returns the earliest capture time of a frame that g can have lost. Coverage is in the time of arrival at a core.
func (g Gap) GetFirstCapture() timeline.ClassTime {
	if g.Track == TrackCoverage {
		return g.Start.Add(-wire.MaxAudioAge)
	}
	return g.Start
}

// joinRuns sorts runs, and returns their union as the fewest runs.
func joinRuns(runs []Run) (joined []Run) {
	slices.SortFunc(runs, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.Stream.Grant, b.Stream.Grant), cmp.Compare(a.Stream.Incarnation, b.Stream.Incarnation),
			cmp.Compare(a.First, b.First), cmp.Compare(a.Start, b.Start))
	})
	for _, run := range runs {
		if last := len(joined) - 1; last >= 0 && joined[last].Stream == run.Stream && run.First <= joined[last].Last+1 {
			joined[last].Last, joined[last].End = max(joined[last].Last, run.Last), max(joined[last].End, run.End)
		} else {
			joined = append(joined, run)
		}
	}
	return joined
}

// joinIntervals sorts intervals, and returns their union as the fewest intervals.
func joinIntervals(intervals []Interval) (joined []Interval) {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.Start, b.Start) })
	for _, interval := range intervals {
		if last := len(joined) - 1; last >= 0 && interval.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, interval.End)
		} else {
			joined = append(joined, interval)
		}
	}
	return joined
}

// GetCoverageEnd returns the last time at which a recorder received the class, or 0.
func (s *Summary) GetCoverageEnd() timeline.ClassTime {
	if len(s.Coverage) == 0 {
		return 0
	}
	return s.Coverage[len(s.Coverage)-1].End
}

// FindGaps returns what a whole part lacks up to its last entry or frame.
func (p *Part) FindGaps() []Gap { return p.BuildSummary().FindGaps() }

// FindGaps returns what the summary of a whole part lacks up to its last entry or frame.
func (s *Summary) FindGaps() (gaps []Gap) {
	for index, run := range s.AudioRuns {
		if index > 0 && s.AudioRuns[index-1].Stream == run.Stream {
			gaps = append(gaps, Gap{TrackAudio, Interval{s.AudioRuns[index-1].End, run.Start}})
			continue
		}
		if start := run.estimateStreamStart(); start < run.Start {
			gaps = append(gaps, Gap{TrackAudio, Interval{start, run.Start}})
		}
		// At a takeover each node cuts off the earlier session at its own time, and no sequence number says what followed.
		for _, earlier := range s.AudioRuns[:index] {
			if run.Start > earlier.End && run.Start.Sub(earlier.End) <= wire.MaxAudioAge {
				gaps = append(gaps, Gap{TrackAudio, Interval{earlier.End, run.Start}})
			}
		}
	}
	for _, interval := range s.LateSpeech {
		gaps = append(gaps, Gap{TrackLateSpeech, interval})
	}
	last, covered := Run{}, s.Start
	for _, run := range s.EventRuns {
		if run.First > last.Last+1 {
			gaps = append(gaps, Gap{TrackEvents, Interval{last.End, run.Start}})
			if run.Start == s.Start {
				// The class can have started with any of the missing events.
				covered = max(last.End, timeline.ClassOrigin)
			}
		}
		last = run
	}
	if covered != 0 {
		for _, interval := range append(slices.Clip(s.Coverage), Interval{last.End, last.End}) {
			if s.HasEnded {
				// A stream that returns after the end has missed nothing since then.
				interval.Start = min(interval.Start, last.End)
			}
			if interval.Start > covered {
				gaps = append(gaps, Gap{TrackCoverage, Interval{covered, interval.Start}})
			}
			covered = max(covered, interval.End)
		}
	}
	return gaps
}

// FindSlideGaps returns a gap of one segment where each slide without an image is first shown.
func (s *Summary) FindSlideGaps() (gaps []Gap) {
	for _, id := range slices.Sorted(maps.Keys(s.SlideTimes)) {
		if stamp := s.SlideTimes[id]; s.SlideSizes[id] == 0 {
			gaps = append(gaps, Gap{TrackSlides, Interval{stamp, stamp.Add(SegmentDuration)}})
		}
	}
	return gaps
}
