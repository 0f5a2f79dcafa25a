package wire

import (
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/primitive"
)

// Under Subscription.IsSigned, each snapshot, event and page ends with a core's signature, or with 0 from a relay. In a page it is
// part of the delta.

// SignatureSize is the size of that signature.
const SignatureSize = 8

// EncodePageMessage returns what the signature of a page covers. The digests are those of the image's two parts.
func EncodePageMessage(page uint16, index class.EventIndex, baseDigest, deltaDigest [primitive.DigestSize]byte) []byte {
	return slices.Concat(codec.AppendUint(codec.AppendUint([]byte{byte(ChunkPageFragment)}, page), index), baseDigest[:], deltaDigest[:])
}

// AppendSignature returns a copy of data that ends with signature.
func AppendSignature(data []byte, signature uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(data), signature)
}

// IsClassState reports whether c is a snapshot, an event or a completed page, but no slide.
func (c *Chunk) IsClassState() bool {
	return c.Kind == ChunkSnapshot || c.Kind == ChunkEvent || c.Kind == ChunkPageFragment && c.Fragment.Page <= class.LastPage
}

// CutSignature removes the signature of a chunk for which IsClassState is true.
func (c *Chunk) CutSignature() (signature uint64, err error) {
	size := len(c.Body) - SignatureSize
	if size < 0 || c.Kind == ChunkPageFragment && c.Fragment.DeltaSize < SignatureSize {
		return 0, codec.ErrMalformed
	}
	if c.Kind == ChunkPageFragment {
		c.Fragment.DeltaSize -= SignatureSize
	}
	signature, c.Body = binary.BigEndian.Uint64(c.Body[size:]), c.Body[:size]
	return signature, nil
}

// EncodeSignedMessage returns, after CutSignature, what the signature covers. For a snapshot or an event that is the chunk.
func (c *Chunk) EncodeSignedMessage() []byte {
	if c.Kind != ChunkPageFragment {
		return AppendBody(nil, c.Kind, c.Body)
	}
	baseSize := len(c.Body) - c.Fragment.DeltaSize
	baseDigest, deltaDigest := primitive.SumSHA256(c.Body[:baseSize]), primitive.SumSHA256(c.Body[baseSize:])
	return EncodePageMessage(c.Fragment.Page, c.Fragment.EventIndex, baseDigest, deltaDigest)
}
