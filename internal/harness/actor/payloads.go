package actor

import (
	"bytes"
	"sync/atomic"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/wire"
)

// sharedFrameCount is the number of a track's newest frames that are shared: five seconds of audio.
const sharedFrameCount = 256

// sharedPayloads is the playout.PayloadStore of all viewers of one class in a process. Each viewer decrypts and restores its own
// payload, and gets the shared copy only if every byte is equal, so the checker still sees any corruption. Copies are immutable.
type sharedPayloads [class.SlotCount][1 + wire.LayerCount][sharedFrameCount]atomic.Pointer[[]byte]

func (s *sharedPayloads) RetainPayload(frame *wire.Frame) []byte {
	entry := &s[frame.Stream.Slot][frame.Stream.Track][frame.Sequence%sharedFrameCount]
	if shared := entry.Load(); shared != nil && bytes.Equal(*shared, frame.Payload) {
		return *shared
	}
	payload := bytes.Clone(frame.Payload)
	entry.Store(&payload)
	return payload
}

// ReleasePayload leaves the copy to the garbage collector, because other viewers may still hold it.
func (*sharedPayloads) ReleasePayload([]byte) {}
