package playout

import (
	"zuhra.academy/classroom/internal/bufferpool"
	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/wire"
)

// PayloadStore holds the payloads of the frames that wait for playout.
type PayloadStore interface {
	// RetainPayload returns bytes equal to frame.Payload. They are read-only, and stay valid until they are passed to ReleasePayload.
	RetainPayload(frame *wire.Frame) []byte
	// ReleasePayload is called at most once for each result of RetainPayload.
	ReleasePayload(payload []byte)
}

// pooledStore is the default PayloadStore. It copies each payload into a recycled buffer.
type pooledStore struct{ buffers bufferpool.Pool }

func (s *pooledStore) RetainPayload(frame *wire.Frame) []byte {
	return s.buffers.CopyBytes(frame.Payload)
}

func (s *pooledStore) ReleasePayload(payload []byte) { s.buffers.ReleaseBuffer(payload) }

// SetPayloadStore replaces the player's own store. It precedes the first frame.
func (p *Player) SetPayloadStore(store PayloadStore) { p.payloads = store }

// insertFrame adds a copy of frame. It keeps frames sorted by capture time, and equal times in arrival order.
func (p *Player) insertFrame(frames *ring.Queue[wire.Frame], frame *wire.Frame) {
	index := frames.End()
	frames.Push(*frame).Payload = p.payloads.RetainPayload(frame)
	for ; index != frames.Start() && frames.At(index-1).Capture > frame.Capture; index-- {
		*frames.At(index), *frames.At(index - 1) = *frames.At(index - 1), *frames.At(index)
	}
	if index == frames.Start() {
		p.dueAt = 0
	}
}

// removeFrame removes the first of frames, whose payload is invalid afterwards.
func (p *Player) removeFrame(frames *ring.Queue[wire.Frame]) {
	p.payloads.ReleasePayload(frames.Front().Payload)
	frames.Pop()
}
