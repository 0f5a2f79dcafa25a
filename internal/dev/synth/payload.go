// Package synth generates seeded audio, simulcast video and strokes of realistic size and rate. Each
// payload describes and verifies itself, so a checker needs no header that the system under test wrote.
//
// Every timeline.Instant here is true time: the harness's clock, not a client's offset and drifting one.
package synth

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/rand/v2"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Origin identifies one continuous publication. Its audio and video sources share it.
type Origin struct {
	// Author identifies a person, uniquely among all classes of a run.
	Author uint32
	// Epoch differs for each of the author's grants and restarts.
	Epoch uint32
}

// Header is the self-description at the start of a payload.
type Header struct {
	Origin
	// Counter numbers a source's capture instants from 0. The layers of a video source share it.
	Counter uint32
	// Capture is the true time of the first sample.
	Capture timeline.Instant

	// SpeechCount is the number of the source's audio frames with speech, this one included.
	SpeechCount uint32
	Silent      bool

	Video bool
	Layer uint8
	// Reference is the Counter of the frame in Layer that this one depends on, or Counter in a keyframe.
	Reference   uint32
	Discardable bool
}

// IsKeyframe reports whether h describes video that depends on no other frame.
func (h *Header) IsKeyframe() bool { return h.Video && h.Reference == h.Counter }

// Frame is a generated frame. Payload is valid until the source's next frame.
type Frame struct {
	Header
	Payload []byte
	// LowPayload is the low layer of speech, in which Header.Layer is LowAudioLayer, or is empty.
	LowPayload []byte
}

// LowAudioLayer is Header.Layer in the low layer of audio.
const LowAudioLayer = 1

// ErrCorrupt reports a payload that no source generated.
var ErrCorrupt = errors.New("synthetic payload has an invalid checksum or header")

// A payload is a flag byte, varints (author, epoch, counter, capture, then the speech count or the
// reference distance), filler, and the CRC-32C of all that.
const (
	flagVideo     = 0x80
	flagDroppable = 0x40 // Silent or Discardable
	layerMask     = 0x03
	checksumSize  = 4
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// appendPayload appends a payload of size bytes, or of the header and checksum alone if they are larger.
func appendPayload(dst []byte, h *Header, size int, random *rand.Rand) []byte {
	start := len(dst)
	flags, last := h.Layer, h.SpeechCount
	if h.Video {
		flags, last = flags|flagVideo, h.Counter-h.Reference
	}
	if h.Silent || h.Discardable {
		flags |= flagDroppable
	}
	dst = append(dst, flags)
	dst = codec.AppendUint(dst, h.Author)
	dst = codec.AppendUint(dst, h.Epoch)
	dst = codec.AppendUint(dst, h.Counter)
	dst = codec.AppendUint(dst, h.Capture)
	dst = codec.AppendUint(dst, last)
	// Random filler is incompressible, like encoded media, and makes swapped shards change the checksum.
	end := max(len(dst), start+size-checksumSize)
	for len(dst) < end {
		dst = binary.LittleEndian.AppendUint64(dst, random.Uint64())
	}
	dst = dst[:end]
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], checksumTable))
}

// MaxHeaderSize bounds the bytes that encode a Header: the flags, four numbers of 32 bits and one of 63.
const MaxHeaderSize = 1 + 4*binary.MaxVarintLen32 + binary.MaxVarintLen64

// HasValidChecksum reports whether payload ends with the checksum of its other bytes.
func HasValidChecksum(payload []byte) bool {
	end := len(payload) - checksumSize
	return end >= 0 && crc32.Checksum(payload[:end], checksumTable) == binary.LittleEndian.Uint32(payload[end:])
}

// IsLowAudio reports whether payload, which has passed HasValidChecksum, belongs to the low layer of audio.
func IsLowAudio(payload []byte) bool { return payload[0]&(flagVideo|layerMask) == LowAudioLayer }

// VerifyPayload checks the checksum of payload and returns its header. It does not allocate.
func VerifyPayload(payload []byte) (Header, error) {
	if !HasValidChecksum(payload) {
		return Header{}, ErrCorrupt
	}
	return ReadHeader(payload)
}

// ReadHeader is VerifyPayload for a payload that has passed HasValidChecksum, or is empty.
func ReadHeader(payload []byte) (Header, error) {
	r := codec.NewReader(payload[:max(len(payload)-checksumSize, 0)])
	flags := r.ReadByteValue()
	var h Header
	h.Author = uint32(r.ReadUint(math.MaxUint32))
	h.Epoch = uint32(r.ReadUint(math.MaxUint32))
	h.Counter = uint32(r.ReadUint(math.MaxUint32))
	h.Capture = timeline.Instant(r.ReadUint(math.MaxInt64))
	if flags&flagVideo != 0 {
		h.Video, h.Layer, h.Discardable = true, flags&layerMask, flags&flagDroppable != 0
		h.Reference = h.Counter - uint32(r.ReadUint(uint64(h.Counter)))
	} else {
		h.Silent, h.Layer = flags&flagDroppable != 0, flags&layerMask
		h.SpeechCount = uint32(r.ReadUint(math.MaxUint32))
	}
	if r.Err() != nil || h.Layer >= MaxLayerCount {
		return Header{}, ErrCorrupt
	}
	return h, nil
}

// Random streams of one origin, so that its sources are independent under one seed.
const (
	streamAudio = iota + 1
	streamVideo
	streamStrokes
	streamLowAudio
)

func newRandom(seed uint64, origin Origin, stream uint64) *rand.Rand {
	const goldenRatio = 0x9e3779b97f4a7c15
	return rand.New(rand.NewPCG(seed+stream*goldenRatio, (uint64(origin.Author)<<32|uint64(origin.Epoch))*goldenRatio))
}

// varySize draws uniformly from mean × (1 ± variation).
func varySize(random *rand.Rand, mean, variation float64) int {
	return int(math.Round(mean * (1 + variation*(2*random.Float64()-1))))
}
