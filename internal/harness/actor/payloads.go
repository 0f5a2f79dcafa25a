package actor

import (
	"bytes"
	"sync/atomic"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/dev/synth"
	"zuhra.academy/classroom/internal/wire"
)

// sharedFrameCount is the number of a track's newest frames that are shared: five seconds of audio.
const sharedFrameCount = 256

// lowAudioIndex follows the tracks. The low audio layer has entries of its own, or the two layers would keep replacing each other.
const lowAudioIndex = 1 + wire.LayerCount

// sharedPayloads is the playout.PayloadStore of all viewers of one class in a process. It verifies the checksum of each viewer's
// own payload on arrival, while that is cached. An intact payload is replaced by a shared, immutable one with the same header and
// size, which is all that the checker reads later. A corrupt one is replaced by nil, which the checker counts when it plays.
type sharedPayloads [class.SlotCount][lowAudioIndex + 1][sharedFrameCount]atomic.Pointer[[]byte]

func (s *sharedPayloads) RetainPayload(frame *wire.Frame) []byte {
	if !synth.HasValidChecksum(frame.Payload) {
		return nil
	}
	trackIndex := int(frame.Stream.Track)
	if frame.IsAudio() && synth.IsLowAudio(frame.Payload) {
		trackIndex = lowAudioIndex
	}
	entry := &s[frame.Stream.Slot][trackIndex][frame.Sequence%sharedFrameCount]
	header := frame.Payload[:min(len(frame.Payload), synth.MaxHeaderSize)]
	if shared := entry.Load(); shared != nil && len(*shared) == len(frame.Payload) && bytes.HasPrefix(*shared, header) {
		return *shared
	}
	payload := bytes.Clone(frame.Payload)
	entry.Store(&payload)
	return payload
}

// ReleasePayload leaves the copy to the garbage collector, because other viewers may still hold it.
func (*sharedPayloads) ReleasePayload([]byte) {}
