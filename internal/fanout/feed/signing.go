package feed

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/primitive"
	"zuhra.academy/classroom/internal/stream"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// snapshotRenewalSize is the size of the events after which a subscriber with signatures gets a newer snapshot. Restarted cores need the
// events since that one before speakers and video resume.
const snapshotRenewalSize = 64 << 10

// renewSnapshot waits until the subscriber has acknowledged every event, so that the snapshot replaces none.
func (f *Feed) renewSnapshot(now timeline.Instant) {
	l := &f.buffer.events
	if f.Sign == nil || l.first == 0 || f.nextEvent < l.getEnd() ||
		f.session.GetQueueLength(stream.EventQueue)+f.session.GetQueueLength(stream.CatchUpQueue) > 0 {
		return
	}
	state := f.buffer.GetState(now)
	offset := f.renewedOffset
	if l.events.Len() > 0 {
		offset = l.getEvent(max(state.Index, l.first)).offset
	}
	isRequested := f.renewalEnd != 0 && state.Index+1 >= f.renewalEnd
	if isRequested {
		f.renewalEnd = 0
	}
	// A snapshot from the node's own parent starts the offsets again.
	if isRequested || offset < f.renewedOffset || offset > f.renewedOffset+snapshotRenewalSize {
		f.renewedOffset = offset
		snapshot := wire.AppendBody(nil, wire.ChunkSnapshot, class.AppendStateHeader(nil, state))
		f.session.QueueChunk(stream.BulkQueue, f.signChunk(snapshot), stream.OriginBulk)
	}
}

// signChunk returns the chunk of a snapshot or an event with a signature after its body.
func (f *Feed) signChunk(chunk []byte) []byte {
	reader := codec.NewReader(chunk)
	kind, body := wire.ChunkKind(reader.ReadByteValue()), reader.ReadBytes(class.MaxEncodedSize)
	return wire.AppendBody(nil, kind, wire.AppendSignature(body, f.Sign(chunk)))
}

// getEventChunk returns the event with index as the subscriber gets it.
func (f *Feed) getEventChunk(index class.EventIndex) []byte {
	event := f.buffer.events.getEvent(index)
	if f.Sign == nil {
		return event.chunk
	}
	return f.signChunk(event.chunk)
}

// signImage returns image as of the event index, with a signature at the end of its delta.
func (f *Feed) signImage(image *encodedPage, index class.EventIndex) *encodedPage {
	delta := image
	if image.base == nil {
		delta = &encodedPage{base: image}
	}
	signature := f.Sign(wire.EncodePageMessage(image.Page, index, delta.base.getDigest(), delta.getDigest()))
	data := wire.AppendSignature(delta.Data, signature)
	return &encodedPage{PageImage: class.PageImage{Page: image.Page, Index: index, Data: data}, base: delta.base}
}

func (p *encodedPage) getDigest() [primitive.DigestSize]byte {
	if p.digest == nil {
		p.digest = new(primitive.SumSHA256(p.Data))
	}
	return *p.digest
}
