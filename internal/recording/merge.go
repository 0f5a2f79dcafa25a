package recording

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Part is the content of a recording in one log epoch. Its slices are sorted, and hold each frame and event once.
type Part struct {
	LogEpoch link.LogEpoch
	Frames   map[Track][]wire.Frame
	Entries  []Entry
	Slides   map[class.SlideID][]byte
	Coverage []Interval
}

// MergeObjects verifies and decodes objects of one class, from any recorders and in any order. It returns the oldest part first.
func MergeObjects(objects []Object) ([]*Part, error) {
	parts := map[link.LogEpoch]*Part{}
	for _, object := range objects {
		key, err := object.VerifyContent()
		if err != nil {
			return nil, err
		}
		if parts[key.LogEpoch] == nil {
			parts[key.LogEpoch] = &Part{LogEpoch: key.LogEpoch, Frames: map[Track][]wire.Frame{}, Slides: map[class.SlideID][]byte{}}
		}
		if err := parts[key.LogEpoch].addObject(key, object.Data); err != nil {
			return nil, fmt.Errorf("decode object %s: %w", object.Path, err)
		}
	}
	for _, part := range parts {
		part.removeDuplicates()
	}
	return slices.SortedFunc(maps.Values(parts), func(a, b *Part) int { return cmp.Compare(a.LogEpoch, b.LogEpoch) }), nil
}

func (p *Part) addObject(key Key, data []byte) error {
	switch key.Track {
	case TrackSlides:
		p.Slides[class.SlideID(key.Number)] = data
		return nil
	case TrackEvents:
		entries, err := DecodeEntries(data)
		p.Entries = append(p.Entries, entries...)
		return err
	case TrackCoverage:
		intervals, err := DecodeIntervals(data)
		p.Coverage = append(p.Coverage, intervals...)
		return err
	default:
		frames, err := DecodeFrames(data)
		p.Frames[key.Track] = append(p.Frames[key.Track], frames...)
		return err
	}
}

func (p *Part) removeDuplicates() {
	for track, frames := range p.Frames {
		slices.SortFunc(frames, CompareFrames)
		p.Frames[track] = slices.CompactFunc(frames, func(a, b wire.Frame) bool { return CompareFrames(a, b) == 0 })
	}
	// A snapshot follows the event with its index, and stays: the entries of its recorder continue from it.
	compareEntries := func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Index, b.Index), cmp.Compare(getFlag(a.IsSnapshot, 1), getFlag(b.IsSnapshot, 1)))
	}
	slices.SortFunc(p.Entries, func(a, b Entry) int { return cmp.Or(compareEntries(a, b), len(b.Checkpoint)-len(a.Checkpoint)) })
	p.Entries = slices.CompactFunc(p.Entries, func(a, b Entry) bool { return compareEntries(a, b) == 0 })
	slices.SortFunc(p.Coverage, func(a, b Interval) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End)) })
	p.Coverage = slices.Compact(p.Coverage)
}

// Gap is an interval in which a recording lacks frames of TrackAudio or entries of TrackEvents. With TrackCoverage, no recorder was
// receiving the class, so any track may lack something.
type Gap struct {
	Track Track
	Interval
}

// FindGaps returns what a whole part lacks up to its last entry or frame.
func (p *Part) FindGaps() (gaps []Gap) {
	newest := map[wire.StreamID]wire.Frame{}
	for _, frame := range p.Frames[TrackAudio] {
		if previous, isFound := newest[frame.Stream]; isFound && frame.Sequence != previous.Sequence+1 {
			gaps = append(gaps, Gap{TrackAudio, Interval{previous.Capture, frame.Capture}})
		}
		newest[frame.Stream] = frame
	}
	var last Entry
	for _, entry := range p.Entries {
		if entry.Index > last.Index+1 || entry.IsSnapshot && entry.Index > last.Index {
			gaps = append(gaps, Gap{TrackEvents, Interval{last.Stamp, entry.Stamp}})
		}
		last = entry
	}
	if covered, hasStarted := p.findStart(); hasStarted {
		for _, interval := range append(slices.Clip(p.Coverage), Interval{last.Stamp, last.Stamp}) {
			if interval.Start > covered {
				gaps = append(gaps, Gap{TrackCoverage, Interval{covered, interval.Start}})
			}
			covered = max(covered, interval.End)
		}
	}
	return gaps
}

// findStart returns the stamp of the first entry after which the class has started.
func (p *Part) findStart() (stamp timeline.ClassTime, hasStarted bool) {
	for _, entry := range p.Entries {
		// That entry has a checkpoint.
		if state, err := class.DecodeStateHeader(entry.Checkpoint); err == nil && state.Lifecycle.HasStarted {
			return entry.Stamp, true
		}
	}
	return 0, false
}
