package wire

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// SignedMutes is the body of a ChunkMutes.
type SignedMutes struct {
	Mutes class.Mutes
	// Signature is that of a core. It is empty in a teacher's decisions, and in what a relay has merged for its children.
	Signature string
}

// AppendMutes appends a ChunkMutes.
func AppendMutes(dst []byte, signed *SignedMutes) []byte {
	return AppendBody(dst, ChunkMutes, class.AppendMutes(codec.AppendBytes(nil, signed.Signature), &signed.Mutes))
}

// DecodeMutes decodes the body of a ChunkMutes.
func DecodeMutes(body []byte) (SignedMutes, error) {
	reader := codec.NewReader(body)
	signature := string(reader.ReadBytes(link.CoreSignatureSize))
	if err := reader.Err(); err != nil {
		return SignedMutes{}, err
	}
	mutes, err := class.DecodeMutes(reader.ReadFixed(reader.Len()))
	return SignedMutes{Mutes: mutes, Signature: signature}, err
}
