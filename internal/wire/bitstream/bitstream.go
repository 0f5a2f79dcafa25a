// Package bitstream reads the few header fields of Opus, VP8 and H.264 frames that publishing needs.
package bitstream

import (
	"bytes"
	"slices"
	"time"
)

// maxSilentOpusSize is the size of a packet of digital silence. Discontinuous transmission sends smaller ones.
const maxSilentOpusSize = 3

// IsOpusSilent reports whether packet encodes no sound.
func IsOpusSilent(packet []byte) bool { return len(packet) <= maxSilentOpusSize }

// GetOpusDuration returns the duration of packet (RFC 6716, section 3.1), or 0 if it is truncated.
func GetOpusDuration(packet []byte) time.Duration {
	if len(packet) == 0 {
		return 0
	}
	var frameDuration time.Duration
	switch configuration := packet[0] >> 3; {
	case configuration < 12: // SILK
		frameDuration = time.Duration([...]int{10, 20, 40, 60}[configuration%4]) * time.Millisecond
	case configuration < 16: // Hybrid
		frameDuration = 10 * time.Millisecond << (configuration % 2)
	default: // CELT
		frameDuration = 2500 * time.Microsecond << (configuration % 4)
	}
	switch code := packet[0] & 3; {
	case code == 0:
		return frameDuration
	case code < 3:
		return 2 * frameDuration
	case len(packet) < 2:
		return 0
	default:
		return time.Duration(int64(packet[1]&0x3f) * int64(frameDuration))
	}
}

// IsVP8Keyframe reports whether frame has a keyframe's type and start code (RFC 6386, section 9.1).
func IsVP8Keyframe(frame []byte) bool {
	return len(frame) >= 10 && frame[0]&1 == 0 && string(frame[3:6]) == "\x9d\x01\x2a"
}

const h264StartCode = "\x00\x00\x00\x01"

// NAL unit types of H.264, table 7-1.
const (
	nalSlice     = 1
	nalIDRSlice  = 5
	nalSPS       = 7
	nalPPS       = 8
	nalDelimiter = 9
	nalFiller    = 12
)

// IsH264 reports whether keyframe is in Annex B format. A VP8 keyframe has 0x9d as its fourth byte.
func IsH264(keyframe []byte) bool { return bytes.HasPrefix(keyframe, []byte(h264StartCode)) }

// IsH264Start reports whether data starts with an SPS or a delimiter, which precede an access unit's slices.
func IsH264Start(data []byte) bool {
	unit, hasStartCode := bytes.CutPrefix(data, []byte(h264StartCode))
	return hasStartCode && len(unit) > 0 && (unit[0]&0x1f == nalSPS || unit[0]&0x1f == nalDelimiter)
}

// H264Normalizer makes each keyframe of one stream decodable by itself.
type H264Normalizer struct {
	sets parameterSets
	// hasNewPPS is set from a change of a PPS until the next picture.
	hasNewPPS bool
}

// H264Frame is an access unit in Annex B format. A keyframe starts with every SPS, the newest first, and every PPS.
type H264Frame struct {
	Payload               []byte
	Keyframe, Discardable bool
	// IsContinuation is set if no slice starts at the picture's first macroblock.
	IsContinuation bool
}

// NormalizeFrame takes an access unit with four-byte start codes. It returns false if that has no
// slice, or is a keyframe whose parameter sets have not arrived.
func (n *H264Normalizer) NormalizeFrame(accessUnit []byte) (frame H264Frame, isValid bool) {
	var units [][]byte
	var hasSlice, hasFirstSlice, isReference bool
	for unit := range bytes.SplitSeq(accessUnit, []byte(h264StartCode)) {
		if len(unit) == 0 {
			continue
		}
		switch unitType := unit[0] & 0x1f; unitType {
		case nalSPS:
			n.sets.addSet(unit)
		case nalPPS:
			n.hasNewPPS = n.sets.addSet(unit) || n.hasNewPPS
		case nalDelimiter, nalFiller:
		case nalSlice, nalIDRSlice:
			hasSlice, isReference = true, isReference || unit[0]&0x60 != 0
			frame.Keyframe = frame.Keyframe || unitType == nalIDRSlice
			hasFirstSlice = hasFirstSlice || len(unit) > 1 && unit[1]&0x80 != 0
			fallthrough
		default:
			units = append(units, unit)
		}
	}
	if !hasSlice {
		return frame, false
	}
	// Later pictures need a new PPS.
	frame.Discardable, frame.IsContinuation, isValid = !isReference && !n.hasNewPPS, !hasFirstSlice, true
	if frame.Keyframe {
		sequenceSets, pictureSets := n.sets.listSets(nalSPS), n.sets.listSets(nalPPS)
		units, isValid = slices.Concat(sequenceSets, pictureSets, units), len(sequenceSets) > 0 && len(pictureSets) > 0
	} else if n.hasNewPPS {
		units = slices.Concat(n.sets.listSets(nalPPS), units)
	}
	n.hasNewPPS = false
	for _, unit := range units {
		frame.Payload = append(append(frame.Payload, h264StartCode...), unit...)
	}
	return frame, isValid
}
