package wire

import (
	"encoding/binary"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// deltaTrack marks a delta frame. It is free, because video never travels as a chunk.
	deltaTrack = 1 << trackShift
	// DeltaSaving is the usual number of bytes by which a delta frame is shorter.
	DeltaSaving = 8
	// maxCaptureResidual, in microseconds, fits two bytes.
	maxCaptureResidual = 1<<13 - 1
)

// AudioContext holds the header of each slot's last audio frame in one datagram. A further frame of the same stream is
// encoded as a delta to it, because a lossy link's datagrams hold many copies. The zero value starts a datagram.
type AudioContext [class.SlotCount]audioHeader

type audioHeader struct {
	stream   StreamID
	sequence uint32
	isValid  bool
	capture  timeline.ClassTime
}

// GetChunkSlot returns the slot of an encoded frame.
func GetChunkSlot(chunk []byte) class.Slot { return class.Slot(chunk[0] & slotMask) }

func (h *audioHeader) predictCapture(distance int8) timeline.ClassTime {
	return h.capture + timeline.ClassTime(int64(distance)*AudioFrameDuration.Microseconds())
}

func (c *AudioContext) recordFrame(f *Frame) {
	c[f.Stream.Slot] = audioHeader{stream: f.Stream, sequence: f.Sequence, isValid: true, capture: f.Capture}
}

// AppendAudio appends the audio frame that AppendFrame has encoded as chunk, in at most as many bytes.
// A relay calls it for every copy of every frame that it sends, so it decodes only the fields that a delta replaces.
func (c *AudioContext) AppendAudio(dst, chunk []byte) []byte {
	slot, flagsSize := GetChunkSlot(chunk), 1
	if slot != class.TeacherSlot && chunk[0]&frameRoleFlag != 0 {
		flagsSize++
	}
	if slot >= class.SlotCount || len(chunk) < flagsSize {
		return append(dst, chunk...)
	}
	reader, header := codec.NewReader(chunk[flagsSize:]), audioHeader{stream: StreamID{Slot: slot}, isValid: true}
	header.sequence, header.capture = readPosition(&reader, &header.stream)
	if reader.Err() != nil {
		return append(dst, chunk...)
	}
	base := c[slot]
	c[slot] = header
	distance := int8(header.sequence - base.sequence)
	residual := int64(header.capture - base.predictCapture(distance))
	if !base.isValid || base.stream != header.stream || base.sequence+uint32(distance) != header.sequence ||
		max(residual, -residual) > maxCaptureResidual {
		return append(dst, chunk...)
	}
	dst = append(dst, chunk[0]|deltaTrack)
	if flagsSize > 1 {
		dst = append(dst, chunk[1])
	}
	return append(binary.AppendVarint(append(dst, byte(distance)), residual), chunk[len(chunk)-reader.Len():]...)
}

// ReadChunk is the function ReadChunk for a datagram that may hold delta frames.
func (c *AudioContext) ReadChunk(r *codec.Reader, chunk *Chunk) {
	rest := *r
	if first := rest.ReadByteValue(); first&(frameMarker|trackMask<<trackShift) == frameMarker|deltaTrack {
		*r = rest
		chunk.Kind, chunk.Frame = ChunkFrame, c.readDeltaFrame(first&^deltaTrack, r)
	} else {
		ReadChunk(r, chunk)
	}
	if chunk.Kind == ChunkFrame && r.Err() == nil {
		c.recordFrame(&chunk.Frame)
	}
}

func (c *AudioContext) readDeltaFrame(first byte, r *codec.Reader) Frame {
	var f Frame
	if f.readFlags(first, r); r.Err() != nil || !c[f.Stream.Slot].isValid {
		r.Fail()
		return f
	}
	base, distance := &c[f.Stream.Slot], int8(r.ReadByteValue())
	zigzag := int64(r.ReadUint(2 * maxCaptureResidual))
	f.Stream, f.Sequence, f.Silent = base.stream, base.sequence+uint32(distance), first&frameFlag != 0
	f.Capture = base.predictCapture(distance) + timeline.ClassTime(zigzag>>1^-(zigzag&1))
	if uint64(f.Capture) > maxTime {
		r.Fail()
	}
	f.readAudioPayload(r)
	return f
}
