package recording

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

// Part is the content of a recording in one log epoch. Its slices are sorted, and hold each frame and event once.
type Part struct {
	LogEpoch   link.LogEpoch
	Frames     map[Track][]wire.Frame
	Entries    []Entry
	Slides     map[class.SlideID][]byte
	Coverage   []Interval
	LateSpeech []Interval
	Mutes      map[Mute]bool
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
			parts[key.LogEpoch] = &Part{
				LogEpoch: key.LogEpoch, Frames: map[Track][]wire.Frame{}, Slides: map[class.SlideID][]byte{}, Mutes: map[Mute]bool{},
			}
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
	case TrackCaptions, TrackViews:
		return nil
	case TrackSlides:
		p.Slides[class.SlideID(key.Number)] = data
		return nil
	case TrackEvents:
		entries, err := DecodeEntries(data)
		p.Entries = append(p.Entries, entries...)
		return err
	case TrackMutes:
		mute, err := decodeMute(data)
		p.Mutes[mute] = true
		return err
	case TrackCoverage:
		intervals, err := DecodeIntervals(data)
		p.Coverage = append(p.Coverage, intervals...)
		return err
	case TrackLateSpeech:
		intervals, err := DecodeIntervals(data)
		p.LateSpeech = joinIntervals(append(p.LateSpeech, intervals...))
		return err
	default:
		frames, err := DecodeFrames(data)
		p.Frames[key.Track] = append(p.Frames[key.Track], frames...)
		return err
	}
}

func (p *Part) removeDuplicates() {
	for track, frames := range p.Frames {
		p.Frames[track] = SortDistinctFrames(frames)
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
