// Package wire defines the datagram format of the stream protocol, which every hop speaks.
// docs/protocol.md is its specification.
package wire

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Track is a publisher's audio or one spatial layer of its video.
type Track uint8

// TrackAudio is the audio track. GetVideoTrack returns the others.
const TrackAudio Track = 0

// GetVideoTrack returns the track of a spatial layer, from 0 (lowest) to LayerCount-1.
func GetVideoTrack(layer int) Track { return Track(layer + 1) }

// GetLayer returns the spatial layer of a video track.
func (t Track) GetLayer() int { return int(t) - 1 }

// StreamID identifies a sequence of frames on every path.
type StreamID struct {
	// Grant is the index of the event that granted Slot, or 0 for the teacher.
	Grant class.EventIndex
	// Incarnation distinguishes the runs of one publisher, such as a reloaded page.
	Incarnation uint32
	Slot        class.Slot
	Track       Track
}

// Frame is one encoded audio or video frame.
type Frame struct {
	Stream   StreamID
	Sequence uint32
	// Capture is the time of the first sample. Only the publisher writes it.
	Capture timeline.ClassTime
	// EventIndex is, in the teacher's video, the mark: the last event stamped at or before Capture, or 0 without an epoch.
	EventIndex class.EventIndex
	// ReferenceDistance is Sequence minus the sequence number of the video frame that this one
	// depends on, or 0 in a keyframe.
	ReferenceDistance uint16
	// Discardable marks video of the upper temporal layer, on which no frame depends.
	Discardable bool
	// Silent marks audio without speech, which playout may trim.
	Silent bool
	// IsScreen marks the teacher's video of a shared screen, in which an empty Payload repeats the last
	// picture, and the teacher's audio while a screen is shared.
	IsScreen bool
	// PauseLength is, in a student's audio, the number of silent frames directly before this one. A listener does not
	// wait for those. It is MaxPauseLength after a longer pause, and until the stream's first speech.
	PauseLength uint8
	// LacksRedundancy marks a student's audio from an uplink without room for its copies, so that bursts of loss are
	// repaired late. It requires a PauseLength of 0.
	LacksRedundancy bool
	// IsPartial marks video whose picture goes on in the next frame, which depends on this one.
	IsPartial bool
	// LowSize is positive in audio that has both layers. The last LowSize bytes of Payload are then the low layer, which is a second
	// encoding of the same sound in fewer bytes. Only publishers and nodes send both layers, and only to nodes.
	LowSize uint8
	Payload []byte
}

// GetFullLayer returns f without its low audio layer.
func (f *Frame) GetFullLayer() Frame {
	full := *f
	full.LowSize, full.Payload = 0, f.Payload[:len(f.Payload)-int(f.LowSize)]
	return full
}

// GetLowLayer returns f, which has both audio layers, with only the low one.
func (f *Frame) GetLowLayer() Frame {
	low := *f
	low.LowSize, low.Payload = 0, f.Payload[len(f.Payload)-int(f.LowSize):]
	return low
}

// IsAudio reports whether f belongs to an audio track.
func (f *Frame) IsAudio() bool { return f.Stream.Track == TrackAudio }

func (f *Frame) hasPauseByte() bool { return f.PauseLength > 0 || f.LacksRedundancy }

// IsKeyframe reports whether f is video that depends on no other frame.
func (f *Frame) IsKeyframe() bool { return !f.IsAudio() && f.ReferenceDistance == 0 }

// A frame's first byte is 1, a flag (Silent or Discardable), a second flag (IsScreen, or a PauseLength follows), the track
// (2 bits) and the slot (3 bits). The leading 1 distinguishes it from a chunk type, so an audio frame is also a chunk.
const (
	frameMarker   = 0x80
	frameFlag     = 0x40
	frameRoleFlag = 0x20
	trackShift    = 3
	trackMask     = 0x03
	slotMask      = 0x07
	// partialFlag is added to the encoded ReferenceDistance.
	partialFlag = 1 << 16
	// lowLayerFlag is added to the size of an audio payload that a low layer follows.
	lowLayerFlag = 1 << 11
)

// SequenceUnit is the class time, 10 ms, that one sequence number stands for at the start of a stream. In the teacher's audio,
// Capture / SequenceUnit equals Sequence in the first frame of a stream, and exceeds it in every later frame.
const SequenceUnit timeline.ClassTime = 10_000

// MaxPauseLength is the value at which Frame.PauseLength saturates.
const MaxPauseLength = math.MaxUint8

// repairedSilenceInterval frames separate the silent ones that are repaired. They tell a listener that a pause goes on.
const repairedSilenceInterval = 4

// IsSentOnce reports whether f is silent audio of a student that no hop repairs.
func (f *Frame) IsSentOnce() bool {
	return f.Silent && f.Stream.Slot != class.TeacherSlot && f.Sequence%repairedSilenceInterval != 0
}

// GetMaxAudioSize returns the limit of the audio payloads of slot.
func GetMaxAudioSize(slot class.Slot) int {
	if slot == class.TeacherSlot {
		return MaxTeacherAudioPayloadSize
	}
	return MaxAudioPayloadSize
}

// AppendFrame appends the encoding of f.
func AppendFrame(dst []byte, f *Frame) []byte {
	first := frameMarker | byte(f.Stream.Track)<<trackShift | byte(f.Stream.Slot)
	if f.Silent || f.Discardable {
		first |= frameFlag
	}
	if f.IsScreen || f.hasPauseByte() {
		first |= frameRoleFlag
	}
	dst = append(dst, first)
	if f.hasPauseByte() {
		dst = append(dst, f.PauseLength)
	}
	if f.Stream.Slot != class.TeacherSlot {
		dst = codec.AppendUint(dst, f.Stream.Grant)
	}
	dst = codec.AppendUint(dst, f.Stream.Incarnation)
	dst = codec.AppendUint(dst, f.Sequence)
	dst = codec.AppendUint(dst, f.Capture)
	if !f.IsAudio() {
		dst = codec.AppendUint(dst, f.EventIndex)
		distance := uint32(f.ReferenceDistance)
		if f.IsPartial {
			distance |= partialFlag
		}
		dst = codec.AppendUint(dst, distance)
	}
	return f.appendPayload(dst)
}

func (f *Frame) appendPayload(dst []byte) []byte {
	if f.LowSize == 0 {
		return codec.AppendBytes(dst, f.Payload)
	}
	dst = append(codec.AppendUint(dst, lowLayerFlag|(len(f.Payload)-int(f.LowSize))), f.LowSize)
	return append(dst, f.Payload...)
}

// readAudioPayload refuses a low layer that is empty, or no smaller than the full one.
func (f *Frame) readAudioPayload(r *codec.Reader) {
	size := int(r.ReadUint(2*lowLayerFlag - 1))
	if size >= lowLayerFlag {
		size, f.LowSize = size-lowLayerFlag, r.ReadByteValue()
		if f.LowSize == 0 || int(f.LowSize) >= size {
			r.Fail()
		}
	}
	if size > GetMaxAudioSize(f.Stream.Slot) {
		r.Fail()
	}
	f.Payload = r.ReadFixed(size + int(f.LowSize))
	if r.Err() != nil {
		f.LowSize = 0
	}
}

// ReadFrame decodes one frame. Its payload aliases the reader's input.
func ReadFrame(r *codec.Reader) Frame { return readFrameAfter(r.ReadByteValue(), r) }

// readFlags decodes the byte first, and the pause that may follow it.
func (f *Frame) readFlags(first byte, r *codec.Reader) {
	f.Stream = StreamID{Slot: class.Slot(first & slotMask), Track: Track(first >> trackShift & trackMask)}
	isMarked, isTeacher := first&frameRoleFlag != 0, f.Stream.Slot == class.TeacherSlot
	f.IsScreen = isMarked && isTeacher
	hasPause := isMarked && !isTeacher
	if hasPause {
		f.PauseLength = r.ReadByteValue()
		f.LacksRedundancy = f.PauseLength == 0
	}
	if first&frameMarker == 0 || f.Stream.Slot >= class.SlotCount || hasPause && !f.IsAudio() {
		r.Fail()
	}
}

// readPosition decodes the fields that follow a frame's flags. It completes stream, whose Slot is set.
func readPosition(r *codec.Reader, stream *StreamID) (sequence uint32, capture timeline.ClassTime) {
	if stream.Slot != class.TeacherSlot {
		stream.Grant = readEventIndex(r)
	}
	stream.Incarnation = uint32(r.ReadUint(math.MaxUint32))
	return uint32(r.ReadUint(math.MaxUint32)), readClassTime(r)
}

func readFrameAfter(first byte, r *codec.Reader) (f Frame) {
	f.readFlags(first, r)
	f.Sequence, f.Capture = readPosition(r, &f.Stream)
	if f.IsAudio() {
		f.Silent = first&frameFlag != 0
		f.readAudioPayload(r)
		return f
	}
	f.Discardable = first&frameFlag != 0
	f.EventIndex = readEventIndex(r)
	distance := r.ReadUint(partialFlag | math.MaxUint16)
	f.ReferenceDistance, f.IsPartial = uint16(distance), distance&partialFlag != 0
	if f.IsPartial && f.Stream.Slot != class.TeacherSlot {
		r.Fail()
	}
	f.Payload = r.ReadBytes(MaxVideoPayloadSize)
	return f
}

func readEventIndex(r *codec.Reader) class.EventIndex {
	return class.EventIndex(r.ReadUint(math.MaxUint32))
}

func readClassTime(r *codec.Reader) timeline.ClassTime {
	return timeline.ClassTime(r.ReadUint(maxTime))
}
