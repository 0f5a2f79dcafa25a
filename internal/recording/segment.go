package recording

import (
	"cmp"
	"fmt"
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// Version is the first byte of every segment. It is independent of the stream protocol's version.
const Version = 1

// Entry is one event of the class, with its final stamp.
type Entry struct {
	Index class.EventIndex
	Stamp timeline.ClassTime
	// Event is nil for a change to a page that students did not see, and if IsSnapshot is set.
	Event *class.Event
	// Checkpoint, if present, is the encoded class.State that students saw after the event. Its board has only the current page.
	Checkpoint []byte
	// IsSnapshot marks a checkpoint from a recorder that lacks the event with Index.
	IsSnapshot bool
	// LacksLongStrokes marks a checkpoint of format 1, which a StrokeRepair completes.
	LacksLongStrokes bool
}

// Flags of an encoded entry. Format 1 has no wholeCheckpointFlag.
const (
	snapshotFlag = 1 << iota
	wholeCheckpointFlag
	entryFlagLimit
)

// Interval is the class time from Start up to, but excluding, End.
type Interval struct{ Start, End timeline.ClassTime }

// Flags of an encoded frame. newStreamFlag says that the stream follows, and that sequence and capture time are absolute.
const (
	newStreamFlag = 1 << iota
	silentFlag
	screenFlag
	discardableFlag
	partialFlag
	flagLimit
)

// encodeSegment encodes the version, the number of items, and each item after its predecessor, which is nil for the first.
// The result is allocated once if it fits in expectedSize.
func encodeSegment[T any](items []T, expectedSize int, appendItem func(dst []byte, item, previous *T) []byte) []byte {
	data := codec.AppendUint(append(make([]byte, 0, expectedSize), Version), len(items))
	var previous *T
	for index := range items {
		data, previous = appendItem(data, &items[index], previous), &items[index]
	}
	return data
}

func decodeSegment[T any](data []byte, readItem func(reader *codec.Reader, previous T) T) (items []T, err error) {
	reader := codec.NewReader(data)
	if version := reader.ReadByteValue(); version != Version {
		return nil, fmt.Errorf("segment has version %d, expected %d", version, Version)
	}
	var item T
	for count := reader.ReadUint(uint64(len(data))); count > 0 && reader.Err() == nil; count-- {
		item = readItem(&reader, item)
		items = append(items, item)
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return nil, codec.ErrMalformed
	}
	return items, nil
}

func getFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func readUint32(reader *codec.Reader) uint32 { return uint32(reader.ReadUint(math.MaxUint32)) }

// readTimeAfter reads a class time that is encoded as its distance from base.
func readTimeAfter(reader *codec.Reader, base timeline.ClassTime) timeline.ClassTime {
	return base + timeline.ClassTime(reader.ReadUint(uint64(math.MaxInt64-base)))
}

// CompareFrames orders the frames of one track. It returns 0 for two copies of a frame.
func CompareFrames(a, b wire.Frame) int {
	return cmp.Or(cmp.Compare(a.Capture, b.Capture), cmp.Compare(a.Stream.Incarnation, b.Stream.Incarnation),
		cmp.Compare(a.Sequence, b.Sequence))
}

// EncodeFrames encodes frames that are sorted by CompareFrames. It omits PauseLength and LacksRedundancy, which only live playout needs.
func EncodeFrames(frames []wire.Frame) []byte {
	// The headers are of the usual size. Only a change of the stream takes more.
	const firstHeaderSize, headerSize = 32, 16
	size := firstHeaderSize
	for index := range frames {
		size += headerSize + len(frames[index].Payload)
	}
	return encodeSegment(frames, size, func(dst []byte, frame, previous *wire.Frame) []byte {
		isNewStream := previous == nil || previous.Stream != frame.Stream
		dst = append(dst, getFlag(isNewStream, newStreamFlag)|getFlag(frame.Silent, silentFlag)|getFlag(frame.IsScreen, screenFlag)|
			getFlag(frame.Discardable, discardableFlag)|getFlag(frame.IsPartial, partialFlag))
		if isNewStream {
			dst = append(dst, byte(frame.Stream.Slot), byte(frame.Stream.Track))
			dst, previous = codec.AppendUint(codec.AppendUint(dst, frame.Stream.Grant), frame.Stream.Incarnation), &wire.Frame{}
		}
		dst = codec.AppendUint(codec.AppendUint(dst, frame.Sequence-previous.Sequence), frame.Capture-previous.Capture)
		if !frame.IsAudio() {
			dst = codec.AppendUint(codec.AppendUint(dst, frame.EventIndex), frame.ReferenceDistance)
		}
		return codec.AppendBytes(dst, frame.Payload)
	})
}

// DecodeFrames is the inverse of EncodeFrames. The payloads alias data.
func DecodeFrames(data []byte) ([]wire.Frame, error) {
	return decodeSegment(data, func(reader *codec.Reader, previous wire.Frame) wire.Frame {
		flags := reader.ReadUint(flagLimit - 1)
		if flags&newStreamFlag != 0 {
			previous = wire.Frame{Stream: wire.StreamID{
				Slot: class.Slot(reader.ReadUint(class.SlotCount - 1)), Track: wire.Track(reader.ReadUint(wire.LayerCount)),
				Grant: class.EventIndex(readUint32(reader)), Incarnation: readUint32(reader),
			}}
		}
		frame := wire.Frame{
			Stream: previous.Stream, Sequence: previous.Sequence + readUint32(reader), Capture: readTimeAfter(reader, previous.Capture),
			Silent: flags&silentFlag != 0, IsScreen: flags&screenFlag != 0, Discardable: flags&discardableFlag != 0,
			IsPartial: flags&partialFlag != 0,
		}
		if !frame.IsAudio() {
			frame.EventIndex, frame.ReferenceDistance = class.EventIndex(readUint32(reader)), uint16(reader.ReadUint(math.MaxUint16))
		}
		frame.Payload = reader.ReadBytes(len(data))
		return frame
	})
}

// EncodeEntries encodes a segment of TrackEvents. Events and checkpoints have the encoding of floor control's disk format.
func EncodeEntries(entries []Entry) []byte {
	return encodeSegment(entries, 0, func(dst []byte, entry, _ *Entry) []byte {
		var event []byte
		if entry.Event != nil {
			event = class.AppendEvent(nil, entry.Event)
		}
		flags := getFlag(entry.IsSnapshot, snapshotFlag) | getFlag(entry.Checkpoint != nil && !entry.LacksLongStrokes, wholeCheckpointFlag)
		dst = codec.AppendUint(codec.AppendUint(append(dst, flags), entry.Index), entry.Stamp)
		return codec.AppendBytes(codec.AppendBytes(dst, event), entry.Checkpoint)
	})
}

// DecodeEntries is the inverse of EncodeEntries. The checkpoints alias data.
func DecodeEntries(data []byte) ([]Entry, error) {
	return decodeSegment(data, func(reader *codec.Reader, _ Entry) Entry {
		flags := reader.ReadUint(entryFlagLimit - 1)
		entry := Entry{IsSnapshot: flags&snapshotFlag != 0, Index: class.EventIndex(readUint32(reader)), Stamp: readTimeAfter(reader, 0)}
		if encoded := reader.ReadBytes(len(data)); len(encoded) > 0 {
			event, err := class.DecodeEvent(encoded)
			entry.Event = &event
			if err != nil {
				reader.Fail()
			}
		}
		if checkpoint := reader.ReadBytes(len(data)); len(checkpoint) > 0 {
			entry.Checkpoint, entry.LacksLongStrokes = checkpoint, flags&wholeCheckpointFlag == 0
		}
		return entry
	})
}

// EncodeIntervals encodes a segment of TrackCoverage.
func EncodeIntervals(intervals []Interval) []byte {
	return encodeSegment(intervals, 0, func(dst []byte, interval, _ *Interval) []byte {
		return codec.AppendUint(codec.AppendUint(dst, interval.Start), interval.End-interval.Start)
	})
}

// DecodeIntervals is the inverse of EncodeIntervals.
func DecodeIntervals(data []byte) ([]Interval, error) {
	return decodeSegment(data, func(reader *codec.Reader, _ Interval) Interval {
		start := readTimeAfter(reader, 0)
		return Interval{Start: start, End: readTimeAfter(reader, start)}
	})
}
