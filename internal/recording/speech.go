package recording

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Speech is silenced if it was captured during a mute, or after the end of its turn. A recorder that follows the watermarks of a
// superseded epoch learns that only after it has stored the frames. So whoever stores an object first calls Summaries.TrimObject on it,
// and on the stored objects that NewSilencedFilter selects. A store then never holds both a decision and speech that it silences.

// Release is the final stamp of an event that ends the turn in Slot or, if IsClassEnd is set, every turn.
type Release struct {
	_          struct{} `cbor:",toarray"`
	Stamp      timeline.ClassTime
	Slot       class.Slot
	IsClassEnd bool
}

// Mute is a mute or an unmute of the speaker with Grant. The events do not suffice, because they lack those made without a quorum.
type Mute struct {
	Grant    class.EventIndex
	Decision class.Mute
}

// EncodeMute returns the data of an object in TrackMutes.
func EncodeMute(mute Mute) []byte {
	// Every Mute can be encoded.
	data, _ := cbor.Marshal(mute)
	return data
}

func decodeMute(data []byte) (mute Mute, err error) {
	err = cbor.Unmarshal(data, &mute)
	return mute, err
}

// RemoveSilencedSpeech removes the silenced frames of one track. s describes the whole log epoch.
func (s *Summary) RemoveSilencedSpeech(frames []wire.Frame) []wire.Frame {
	if len(frames) == 0 || frames[0].Stream.Slot == class.TeacherSlot {
		return frames
	}
	stream, end := frames[0].Stream, s.findTurnEnd(frames[0].Stream)
	var decisions []class.Mute
	for mute := range s.Mutes {
		if mute.Grant == stream.Grant {
			decisions = append(decisions, mute.Decision)
		}
	}
	return slices.DeleteFunc(frames, func(frame wire.Frame) bool { return frame.Capture >= end || isMutedAt(decisions, frame.Capture) })
}

// findTurnEnd returns the stamp of the release of a speaker's stream, or class.MaxStamp.
func (s *Summary) findTurnEnd(stream wire.StreamID) timeline.ClassTime {
	end := class.MaxStamp
	for index, release := range s.Releases {
		if index > stream.Grant && (release.IsClassEnd || release.Slot == stream.Slot) {
			end = min(end, release.Stamp)
		}
	}
	return end
}

// MarkLateSpeech returns the object of TrackLateSpeech for a voice that TrimObject cuts more than wire.MaxAudioAge after its release, or
// else the zero Object. Students can have heard that speech, because they too lacked the release.
func (s Summaries) MarkLateSpeech(object Object) Object {
	key, _ := ParsePath(object.Path)
	// TrimObject reports an object that cannot be decoded.
	frames, _ := DecodeFrames(object.Data)
	if _, isVoice := key.Track.GetGrant(); !isVoice || s[key.LogEpoch] == nil || len(frames) == 0 {
		return Object{}
	}
	end, last := s[key.LogEpoch].findTurnEnd(frames[0].Stream), frames[len(frames)-1].Capture
	if last <= end || last.Sub(end) <= wire.MaxAudioAge {
		return Object{}
	}
	key.Track = TrackLateSpeech
	return NewObject(key, EncodeIntervals([]Interval{{end, last.Add(wire.AudioFrameDuration)}}))
}

func isMutedAt(decisions []class.Mute, capture timeline.ClassTime) bool {
	var newest class.Mute
	for _, decision := range decisions {
		if decision.Version <= capture && decision.IsNewerThan(newest) {
			newest = decision
		}
	}
	return newest.IsMuted
}

// TrimObject returns object without its silenced speech, or the zero Object if nothing remains. The path changes only if it had any.
func (s Summaries) TrimObject(object Object) (Object, error) {
	key, err := ParsePath(object.Path)
	if _, isVoice := key.Track.GetGrant(); !isVoice || s[key.LogEpoch] == nil {
		return object, err
	}
	frames, err := DecodeFrames(object.Data)
	switch kept := s[key.LogEpoch].RemoveSilencedSpeech(frames); {
	case err != nil || len(kept) == len(frames):
		return object, err
	case len(kept) == 0:
		return Object{}, nil
	default:
		return NewObject(key, EncodeFrames(kept)), nil
	}
}

// NewSilencedFilter returns a function that reports whether object can silence speech at a key, or nil if it has no mute and no release.
func NewSilencedFilter(object Object) (canSilence func(Key) bool) {
	// An object that cannot be decoded silences nothing.
	first, _ := ParsePath(object.Path)
	var lastGrant class.EventIndex
	switch first.Track {
	case TrackMutes:
		if mute, _ := decodeMute(object.Data); mute.Decision.IsMuted {
			lastGrant = mute.Grant
		}
	case TrackEvents:
		entries, _ := DecodeEntries(object.Data)
		for index, release := range (&Part{Entries: entries}).BuildSummary().Releases {
			lastGrant = max(lastGrant, index)
			// The end selects every voice, because a recorder can add one to a shared store, and die before it learns of the release.
			if release.IsClassEnd {
				first.Number = 0
			}
		}
	default:
	}
	if lastGrant == 0 {
		return nil
	}
	return func(key Key) bool {
		grant, isVoice := key.Track.GetGrant()
		return isVoice && grant <= lastGrant && key.Class == first.Class && key.LogEpoch == first.LogEpoch && key.Number >= first.Number
	}
}
