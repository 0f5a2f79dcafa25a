package wire

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// SignedMutes is the body of a ChunkMutes.
type SignedMutes struct {
	Mutes class.Mutes
	// Signature is that of a node. It is 0 toward a parent if the sender is a teacher or a node.
	Signature uint64
}

// AppendMutes appends a ChunkMutes.
func AppendMutes(dst []byte, signed *SignedMutes) []byte {
	return AppendBody(dst, ChunkMutes, class.AppendMutes(codec.AppendUint(nil, signed.Signature), &signed.Mutes))
}

// DecodeMutes decodes the body of a ChunkMutes.
func DecodeMutes(body []byte) (SignedMutes, error) {
	reader := codec.NewReader(body)
	signature := reader.ReadUint(math.MaxUint64)
	if err := reader.Err(); err != nil {
		return SignedMutes{}, err
	}
	mutes, err := class.DecodeMutes(reader.ReadFixed(reader.Len()))
	return SignedMutes{Mutes: mutes, Signature: signature}, err
}
