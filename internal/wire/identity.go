package wire

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
)

// ChunkIdentity carries the user ID and the name of a person whose ticket holds only their digest.
const ChunkIdentity ChunkKind = 29

// AppendIdentity appends a ChunkIdentity.
func AppendIdentity(dst []byte, identity *link.Identity) []byte {
	return AppendBody(dst, ChunkIdentity, codec.AppendBytes(codec.AppendBytes(nil, identity.User), identity.Name))
}

// CompleteIdentity returns digested with the user ID and the name in datagram, or nil if it has none that match the digest.
func CompleteIdentity(digested *link.Identity, datagram []byte) *link.Identity {
	_, reader, err := ReadHeader(datagram)
	var chunk Chunk
	for err == nil && reader.Len() > 0 && chunk.Kind != ChunkIdentity {
		ReadChunk(&reader, &chunk)
	}
	body, identity := codec.NewReader(chunk.Body), *digested
	identity.User, identity.Name = class.UserID(body.ReadBytes(class.MaxUserIDSize)), string(body.ReadBytes(class.MaxNameSize))
	if chunk.Kind != ChunkIdentity || identity.GetDigest() != digested.User {
		return nil
	}
	identity.IsDigest = false
	return &identity
}
