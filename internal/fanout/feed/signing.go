package feed

import (
	"crypto/sha256"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/wire"
)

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
	if event.signedChunk == nil {
		event.signedChunk = f.signChunk(event.chunk)
	}
	return event.signedChunk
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

func (p *encodedPage) getDigest() [sha256.Size]byte {
	if p.digest == nil {
		p.digest = new(sha256.Sum256(p.Data))
	}
	return *p.digest
}
