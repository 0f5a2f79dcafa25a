// Package recording is the stored format of a recorded class. A recording is a set of immutable
// objects, each named after its content. So two copies merge by union, and a name is enough to detect damage.
//
// An object's path is CLASS/GROUP/EPOCH-NUMBER-TRACK-HASH. NUMBER counts segments of SegmentDuration or is a slide's ID, GROUP is NUMBER
// divided by 8, EPOCH is the log epoch, TRACK is a Track, and HASH is the first half of the content's SHA-256. The events have a
// checkpoint of the visible page at each page turn, and in each minute that has an event.
//
// Recorders that received different frames write different objects for one segment. Readers take their union with MergeObjects, and
// Summary.FindGaps lists what that lacks.
//
// Format 2 differs from format 1 only in a flag of each entry, which says that its checkpoint has the strokes of every length,
// in TrackLateSpeech, and in the number of TrackCaptions.
package recording

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// SegmentDuration is the class time that one segment spans.
	SegmentDuration = 4 * time.Second
	// groupLength consecutive values of Key.Number share a directory, which is the unit in which copies are compared.
	groupLength = 8
	hashSize    = 16
)

// Track names a series of objects: one of the constants, or a result of GetTrack.
type Track string

// Tracks with fixed names.
const (
	// TrackAudio holds the teacher's audio frames.
	TrackAudio Track = "audio"
	// TrackEvents holds entries.
	TrackEvents Track = "events"
	// TrackCoverage holds the intervals in which a recorder was receiving the class.
	TrackCoverage Track = "coverage"
	// TrackMutes holds one Mute in each object.
	TrackMutes Track = "mute"
	// TrackSlides holds images as they were shown.
	TrackSlides Track = "slide"
	// TrackCaptions holds WebVTT files, and TrackViews holds Views. Their keys have the log epoch 0. The number of captions is
	// the revision of the recording's settings that selects them, or 0 in format 1. That of views is 0.
	TrackCaptions Track = "captions"
	TrackViews    Track = "views"
	// TrackStrokes has no objects. It names the gaps of a StrokeRepair.
	TrackStrokes Track = "strokes"
	// TrackLateSpeech holds the intervals of speech that was removed because its release arrived long after its stamp.
	TrackLateSpeech Track = "speech"
	// TrackVoices is the prefix of the speakers' tracks.
	TrackVoices Track = "voice"
)

const videoTrackPrefix = "video"

// GetLayerTrack returns the track of one of the teacher's video layers.
func GetLayerTrack(layer int) Track { return Track(videoTrackPrefix + strconv.Itoa(layer)) }

// GetLayer is the inverse of GetLayerTrack.
func (t Track) GetLayer() (layer int, isVideo bool) {
	number, isVideo := t.parseSuffix(videoTrackPrefix)
	return int(number), isVideo && number < wire.LayerCount
}

// GetGrant returns the grant of a speaker's track.
func (t Track) GetGrant() (grant class.EventIndex, isVoice bool) {
	number, isVoice := t.parseSuffix(string(TrackVoices))
	return class.EventIndex(number), isVoice
}

func (t Track) parseSuffix(prefix string) (number uint64, isMatch bool) {
	suffix, hasPrefix := strings.CutPrefix(string(t), prefix)
	if !hasPrefix {
		return 0, false
	}
	number, err := strconv.ParseUint(suffix, 10, 32)
	return number, err == nil
}

// GetTrack returns the track of a teacher's stream, or of a speaker's audio. Each grant has its own, so that one voice can be erased.
func GetTrack(stream wire.StreamID) Track {
	switch {
	case stream.Slot != class.TeacherSlot:
		return TrackVoices + Track(strconv.FormatUint(uint64(stream.Grant), 10))
	case stream.Track == wire.TrackAudio:
		return TrackAudio
	default:
		return GetLayerTrack(stream.Track.GetLayer())
	}
}

// Key is the position of an object. Recorders that received different parts of a segment write several objects with one Key.
type Key struct {
	Class class.ID
	// LogEpoch separates the histories before and after a restore of floor control, which reuse event indexes and slide IDs.
	LogEpoch link.LogEpoch
	Track    Track
	// Number is a result of GetSegmentNumber or, in TrackSlides, a slide's ID.
	Number uint32
}

// GetSegmentNumber returns the number of the segment that contains classTime.
func GetSegmentNumber(classTime timeline.ClassTime) uint32 {
	return uint32(classTime.Sub(0) / SegmentDuration)
}

// GetSegmentStart returns the first class time of a segment.
func GetSegmentStart(number uint32) timeline.ClassTime {
	return timeline.ClassTime(0).Add(time.Duration(number) * SegmentDuration)
}

// Object is a stored segment or slide. Path has the form CLASS/GROUP/NAME.
type Object struct {
	Path string
	Data []byte
}

// GetClassDirectory returns the first element of the paths of a class's objects.
func GetClassDirectory(id class.ID) string { return strconv.FormatUint(uint64(id), 10) }

// GetGroupDirectory returns the directory of a class's objects whose Key.Number is number.
func GetGroupDirectory(id class.ID, number uint32) string {
	return fmt.Sprintf("%d/%d", id, number/groupLength)
}

// NewObject returns the object with data at key.
func NewObject(key Key, data []byte) Object {
	hash := sha256.Sum256(data)
	return Object{Data: data, Path: fmt.Sprintf("%s/%d-%d-%s-%s",
		GetGroupDirectory(key.Class, key.Number), key.LogEpoch, key.Number, key.Track, hex.EncodeToString(hash[:hashSize]))}
}

var pathPattern = regexp.MustCompile(`^(\d+)/\d+/(\d+)-(\d+)-([a-z]+\d*)-[0-9a-f]{32}$`)

// ParsePath returns the key in an Object.Path.
func ParsePath(path string) (Key, error) {
	match := pathPattern.FindStringSubmatch(path)
	if match == nil {
		return Key{}, fmt.Errorf("path %q does not match %s", path, pathPattern)
	}
	var numbers [3]uint64
	for index := range numbers {
		var err error
		numbers[index], err = strconv.ParseUint(match[index+1], 10, 32)
		if err != nil {
			return Key{}, fmt.Errorf("path %q: %w", path, err)
		}
	}
	return Key{Class: class.ID(numbers[0]), LogEpoch: link.LogEpoch(numbers[1]), Number: uint32(numbers[2]), Track: Track(match[4])}, nil
}

// CompareCopyOrder orders paths by group, with each group's coverage last. An interrupted copy thus has a gap wherever it lacks objects.
func CompareCopyOrder(a, b string) int {
	getRank := func(objectPath string) byte { return getFlag(strings.Contains(objectPath, string(TrackCoverage)), 1) }
	return cmp.Or(cmp.Compare(path.Dir(a), path.Dir(b)), cmp.Compare(getRank(a), getRank(b)), cmp.Compare(a, b))
}

// VerifyContent returns the key of o, or an error if Data is not what Path names.
func (o Object) VerifyContent() (Key, error) {
	key, err := ParsePath(o.Path)
	if err == nil && NewObject(key, o.Data).Path != o.Path {
		err = fmt.Errorf("object %s is damaged: its %d bytes have another hash", o.Path, len(o.Data))
	}
	return key, err
}
