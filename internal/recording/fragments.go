package recording

import (
	"cmp"
	"slices"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/wire"
)

// AppendFragment appends a record with the path and the data of fragment, each with its length.
func AppendFragment(dst []byte, fragment Object) []byte {
	return codec.AppendBytes(codec.AppendBytes(dst, []byte(fragment.Path)), fragment.Data)
}

// DecodeFragments returns the intact fragments in a file of AppendFragment's records, the last of which can be incomplete.
func DecodeFragments(data []byte) (fragments []Object) {
	for reader := codec.NewReader(data); reader.Len() > 0 && reader.Err() == nil; {
		fragment := Object{Path: string(reader.ReadBytes(len(data))), Data: reader.ReadBytes(len(data))}
		if _, err := fragment.VerifyContent(); err == nil {
			fragments = append(fragments, fragment)
		}
	}
	return fragments
}

// JoinFragments returns one object for all frames with one Key in fragments, and the other fragments as they are. The result is sorted
// by path.
func JoinFragments(fragments []Object) (objects []Object) {
	segments := map[Key][]wire.Frame{}
	for _, fragment := range fragments {
		key, _ := ParsePath(fragment.Path)
		if frames, err := DecodeFrames(fragment.Data); err == nil && key.Track.HasFrames() {
			segments[key] = append(segments[key], frames...)
		} else {
			objects = append(objects, fragment)
		}
	}
	for key, frames := range segments {
		objects = append(objects, NewObject(key, EncodeFrames(SortDistinctFrames(frames))))
	}
	slices.SortFunc(objects, func(a, b Object) int { return cmp.Compare(a.Path, b.Path) })
	return objects
}

// SortDistinctFrames sorts the frames of one track by CompareFrames, and removes the repeated ones.
func SortDistinctFrames(frames []wire.Frame) []wire.Frame {
	slices.SortFunc(frames, CompareFrames)
	return slices.CompactFunc(frames, func(a, b wire.Frame) bool { return CompareFrames(a, b) == 0 })
}

// HasFrames reports whether the objects of t hold audio or video.
func (t Track) HasFrames() bool {
	_, isVideo := t.GetLayer()
	_, isVoice := t.GetGrant()
	return t == TrackAudio || isVideo || isVoice
}
