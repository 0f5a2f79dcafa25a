package bitstream

import (
	"time"

	"zuhra.academy/classroom/internal/codec"
)

// Fields and limits of an Opus packet (RFC 6716, section 3).
const (
	opusCodeMask, opusCountMask      = 0x03, 0x3f
	opusVariableFlag, opusPaddedFlag = 0x80, 0x40
	maxOpusFrameSize                 = 1275
	maxOpusDuration                  = 120 * time.Millisecond
	// A length from opusLongLength on takes two bytes.
	opusLongLength = 252
)

// OpusPacket is a packet's frames, which share one configuration. An empty frame makes the decoder conceal its duration.
type OpusPacket struct {
	// Header is the TOC byte without its frame count code.
	Header byte
	Frames [][]byte
}

// GetFrameDuration returns the duration of each of the frames.
func (p *OpusPacket) GetFrameDuration() time.Duration { return GetOpusDuration([]byte{p.Header}) }

// ParseOpus splits packet into frames, which alias it.
func ParseOpus(packet []byte) (parsed OpusPacket, isValid bool) {
	duration := GetOpusDuration(packet)
	if duration == 0 || duration > maxOpusDuration {
		return parsed, false
	}
	reader := codec.NewReader(packet[1:])
	parsed.Header = packet[0] &^ opusCodeMask
	count, isVariable, paddingSize := int(duration/parsed.GetFrameDuration()), packet[0]&opusCodeMask == 2, 0
	if packet[0]&opusCodeMask == 3 {
		flags := reader.ReadByteValue()
		isVariable = flags&opusVariableFlag != 0
		for hasMore := flags&opusPaddedFlag != 0; hasMore; {
			size := int(reader.ReadByteValue())
			paddingSize, hasMore = paddingSize+min(size, 254), size == 255
		}
	}
	sizes, explicitSize := make([]int, count), 0
	for index := range count - 1 {
		sizes[index] = max(reader.Len()-paddingSize, 0) / count
		if isVariable {
			sizes[index] = readOpusLength(&reader)
		}
		explicitSize += sizes[index]
	}
	sizes[count-1] = reader.Len() - paddingSize - explicitSize
	if last := sizes[count-1]; last < 0 || last > maxOpusFrameSize || !isVariable && last != sizes[0] {
		return parsed, false
	}
	for _, size := range sizes {
		parsed.Frames = append(parsed.Frames, reader.ReadFixed(size))
	}
	return parsed, reader.Err() == nil
}

func readOpusLength(reader *codec.Reader) int {
	length := int(reader.ReadByteValue())
	if length >= opusLongLength {
		length += 4 * int(reader.ReadByteValue())
	}
	return length
}

// Encode returns the packet of p, which has at least one frame.
func (p *OpusPacket) Encode() []byte {
	packet := []byte{p.Header}
	if len(p.Frames) > 1 {
		packet = []byte{p.Header | 3, opusVariableFlag | byte(len(p.Frames))&opusCountMask}
	}
	for _, frame := range p.Frames[:len(p.Frames)-1] {
		if length := len(frame); length < opusLongLength {
			packet = append(packet, byte(length))
		} else {
			packet = append(packet, byte(opusLongLength+length%4), byte((length-opusLongLength)/4))
		}
	}
	for _, frame := range p.Frames {
		packet = append(packet, frame...)
	}
	return packet
}
