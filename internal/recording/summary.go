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

// Summary is the index of a Part. The summaries of any sets of objects, which may overlap, merge into that of their union.
type Summary struct {
	// Start is the stamp at which the class started, or 0.
	Start    timeline.ClassTime
	HasEnded bool
	// Segments is indexed by segment number.
	Segments             map[uint32]SegmentSummary
	AudioRuns, EventRuns []Run
	Coverage             []Interval
	// LateSpeech has the intervals of TrackLateSpeech.
	LateSpeech []Interval
	// Chapters is indexed by the chapter's event, and Speakers by grant.
	Chapters   map[class.EventIndex]Chapter
	Speakers   map[class.EventIndex]class.UserID
	SlideSizes map[class.SlideID]int
	// SlideTimes has the stamp at which students first saw each slide.
	SlideTimes map[class.SlideID]timeline.ClassTime
	// Releases is indexed by the event.
	Releases map[class.EventIndex]Release
	Mutes    map[Mute]bool
	// StrokeTimes has the stamp of each stroke's first points, by "PAGE/ID".
	StrokeTimes map[string]timeline.ClassTime
	// Objects is indexed by segment number.
	Objects map[uint32][]Fingerprint
	// DamagedCoverage is the coverage of the segments in which this copy has damaged frames.
	DamagedCoverage []Interval
	// LastPartialCheckpoint is the last entry with LacksLongStrokes, or 0.
	LastPartialCheckpoint class.EventIndex
}

// SegmentFlags says what the objects with one segment number hold. Its low bits are the video layers.
type SegmentFlags uint8

// Segment flags.
const (
	HasAudio SegmentFlags = 1 << (wire.LayerCount + iota)
	HasScreen
	// HasEvents disregards the changes to pages that students did not see.
	HasEvents
	HasCheckpoint
)

// GetLayerFlag returns the flag of a video layer.
func GetLayerFlag(layer int) SegmentFlags { return 1 << layer }

// SegmentSummary describes the objects with one segment number.
type SegmentSummary struct {
	_     struct{} `cbor:",toarray"`
	Flags SegmentFlags
	// Size estimates the bytes of the audio, the events, and the lowest layer of a shared screen.
	Size int
}

// Chapter is a page turn, an earlier page's deletion or, if Quiz is set, the opening of the quiz with that text.
type Chapter struct {
	Stamp timeline.ClassTime
	Page  uint16
	Quiz  string
}

// frameOverhead is the size of an encoded frame without its payload. eventOverhead and pointSize are what a stroke adds to a download.
const frameOverhead, eventOverhead, pointSize = 6, 40, 10

func newSummary() *Summary {
	return &Summary{
		Segments: map[uint32]SegmentSummary{}, Chapters: map[class.EventIndex]Chapter{}, Speakers: map[class.EventIndex]class.UserID{},
		SlideSizes: map[class.SlideID]int{}, StrokeTimes: map[string]timeline.ClassTime{}, Releases: map[class.EventIndex]Release{},
		Mutes: map[Mute]bool{}, Objects: map[uint32][]Fingerprint{}, SlideTimes: map[class.SlideID]timeline.ClassTime{},
	}
}

// AddToSegment adds flags and size to the segment with number.
func (s *Summary) AddToSegment(number uint32, flags SegmentFlags, size int) {
	s.Segments[number] = SegmentSummary{Flags: s.Segments[number].Flags | flags, Size: s.Segments[number].Size + size}
}

// BuildSummary returns the index of p.
func (p *Part) BuildSummary() *Summary {
	s := newSummary()
	for _, frames := range p.Frames {
		for index := range frames {
			s.addFrame(&frames[index])
		}
	}
	for index := range p.Entries {
		s.addEntry(&p.Entries[index])
		s.addShownSlide(&p.Entries[index])
	}
	maps.Copy(s.Mutes, p.Mutes)
	s.LateSpeech = p.LateSpeech
	for id, image := range p.Slides {
		s.SlideSizes[id] = len(image)
	}
	s.AudioRuns, s.EventRuns, s.Coverage = joinRuns(s.AudioRuns), joinRuns(s.EventRuns), joinIntervals(slices.Clone(p.Coverage))
	return s
}

func (s *Summary) addFrame(frame *wire.Frame) {
	flags, size := HasAudio, 0
	if !frame.IsAudio() {
		flags = GetLayerFlag(frame.Stream.Track.GetLayer())
	} else if frame.Stream.Slot == class.TeacherSlot {
		s.AudioRuns = append(s.AudioRuns, Run{frame.Stream, frame.Sequence, frame.Sequence, Interval{frame.Capture, frame.Capture}})
	}
	if frame.IsAudio() || frame.IsScreen && flags == GetLayerFlag(0) {
		size = len(frame.Payload) + frameOverhead
	}
	if frame.IsScreen {
		flags |= HasScreen
	}
	s.AddToSegment(GetSegmentNumber(frame.Capture), flags, size)
}

func (s *Summary) addEntry(entry *Entry) {
	// A snapshot is an empty run, which the next event continues.
	first := uint32(entry.Index) + uint32(getFlag(entry.IsSnapshot, 1))
	s.EventRuns = append(s.EventRuns, Run{First: first, Last: uint32(entry.Index), Interval: Interval{entry.Stamp, entry.Stamp}})
	if entry.LacksLongStrokes {
		s.LastPartialCheckpoint = max(s.LastPartialCheckpoint, entry.Index)
	}
	if state, err := class.DecodeStateHeader(entry.Checkpoint); err == nil {
		s.AddToSegment(GetSegmentNumber(entry.Stamp), HasEvents|HasCheckpoint, 0)
		if state.Lifecycle.HasStarted {
			s.Start = getEarlierTime(s.Start, entry.Stamp)
		}
		for _, holder := range &state.Stage {
			if holder.Grant != 0 {
				s.Speakers[holder.Grant] = holder.User
			}
		}
	}
	event := entry.Event
	if event == nil {
		return
	}
	s.AddToSegment(GetSegmentNumber(entry.Stamp), HasEvents, eventOverhead+pointSize*len(event.Board.Points))
	switch isBoard := event.Kind == class.EventBoard; {
	case event.Kind == class.EventEnd:
		s.HasEnded, s.Releases[entry.Index] = true, Release{Stamp: entry.Stamp, IsClassEnd: true}
	case event.Kind == class.EventRelease:
		s.Releases[entry.Index] = Release{Stamp: entry.Stamp, Slot: event.Slot}
	case event.Kind == class.EventGrant:
		s.Speakers[entry.Index] = event.User
	case event.Kind == class.EventQuizOpen:
		s.Chapters[entry.Index] = Chapter{Stamp: entry.Stamp, Quiz: event.Quiz.Text}
	case isBoard && event.Board.Kind == class.BoardShowPage:
		// Without a checkpoint, the empty board numbers the pages by their indexes.
		shown, _ := class.DecodeStateHeader(entry.Checkpoint)
		s.Chapters[entry.Index] = Chapter{Stamp: entry.Stamp, Page: shown.Board.GetPageNumber(event.Board.Page) - 1}
	case isBoard && event.Board.Kind == class.BoardDeletePage:
		// Only the deletion of an earlier page changes the shown page's number.
		shown, err := class.DecodeStateHeader(entry.Checkpoint)
		number := shown.Board.GetPageNumber(shown.Board.CurrentPage)
		if err == nil && event.Board.Page != shown.Board.CurrentPage && shown.Board.GetPageNumber(event.Board.Page) <= number {
			s.Chapters[entry.Index] = Chapter{Stamp: entry.Stamp, Page: number - 1}
		}
	case isBoard && event.Board.Kind == class.BoardDraw:
		key := fmt.Sprintf("%d/%d", event.Board.Page, event.Board.StrokeID)
		s.StrokeTimes[key] = getEarlierTime(s.StrokeTimes[key], entry.Stamp)
	}
}

// addShownSlide relies on a checkpoint at each change of the shown page, and on the omission of other pages' events.
func (s *Summary) addShownSlide(entry *Entry) {
	var id class.SlideID
	if event := entry.Event; event != nil && event.Kind == class.EventBoard && event.Board.Kind == class.BoardSetSlide {
		id = event.Board.Slide.ID
	} else if len(entry.Checkpoint) > 0 {
		// An invalid checkpoint yields an empty board.
		state, _ := class.DecodeState(entry.Checkpoint)
		id = state.Board.GetSlide(state.Board.CurrentPage).ID
	}
	if id != 0 {
		s.SlideTimes[id] = getEarlierTime(s.SlideTimes[id], entry.Stamp)
	}
}

// getEarlierTime treats 0 as unknown.
func getEarlierTime(a, b timeline.ClassTime) timeline.ClassTime {
	return min(cmp.Or(a, b), cmp.Or(b, a))
}

// Summaries is the index of a recording, by log epoch.
type Summaries map[link.LogEpoch]*Summary

// GetOrCreateSummary returns the summary of epoch.
func (s Summaries) GetOrCreateSummary(epoch link.LogEpoch) *Summary {
	if s[epoch] == nil {
		s[epoch] = newSummary()
	}
	return s[epoch]
}

// MergeSummaries returns the union of sources, which it does not modify. The result has StrokeTimes only if hasStrokes is set.
func MergeSummaries(sources []Summaries, hasStrokes bool) Summaries {
	merged := Summaries{}
	for _, source := range sources {
		for epoch, other := range source {
			s := merged.GetOrCreateSummary(epoch)
			s.Start, s.HasEnded = getEarlierTime(s.Start, other.Start), s.HasEnded || other.HasEnded
			for number, segment := range other.Segments {
				known := s.Segments[number]
				s.Segments[number] = SegmentSummary{Flags: known.Flags | segment.Flags, Size: max(known.Size, segment.Size)}
			}
			for number, fingerprints := range other.Objects {
				for _, fingerprint := range fingerprints {
					merged.addFingerprint(epoch, number, fingerprint)
				}
			}
			s.LastPartialCheckpoint = max(s.LastPartialCheckpoint, other.LastPartialCheckpoint)
			s.AudioRuns, s.EventRuns = append(s.AudioRuns, other.AudioRuns...), append(s.EventRuns, other.EventRuns...)
			s.Coverage, s.DamagedCoverage = append(s.Coverage, other.Coverage...), append(s.DamagedCoverage, other.DamagedCoverage...)
			s.LateSpeech = joinIntervals(append(s.LateSpeech, other.LateSpeech...))
			maps.Copy(s.Chapters, other.Chapters)
			maps.Copy(s.Speakers, other.Speakers)
			maps.Copy(s.Releases, other.Releases)
			maps.Copy(s.Mutes, other.Mutes)
			maps.Copy(s.SlideSizes, other.SlideSizes)
			for id, stamp := range other.SlideTimes {
				s.SlideTimes[id] = getEarlierTime(s.SlideTimes[id], stamp)
			}
			if hasStrokes {
				for key, stamp := range other.StrokeTimes {
					s.StrokeTimes[key] = getEarlierTime(s.StrokeTimes[key], stamp)
				}
			}
		}
	}
	for _, s := range merged {
		s.AudioRuns, s.EventRuns, s.Coverage = joinRuns(s.AudioRuns), joinRuns(s.EventRuns), joinIntervals(s.Coverage)
	}
	return merged
}

// FindSpeaker returns the student whose voice is at key. user is "" while the recording lacks the grant's event.
func (s Summaries) FindSpeaker(key Key) (user class.UserID, isVoice bool) {
	grant, isVoice := key.Track.GetGrant()
	if isVoice && s[key.LogEpoch] != nil {
		user = s[key.LogEpoch].Speakers[grant]
	}
	return user, isVoice
}
