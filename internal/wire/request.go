package wire

import (
	"encoding/binary"

	"zuhra.academy/classroom/internal/class"
)

// signedRequestMarker starts a request with a signature. It is no request's sequence number.
const signedRequestMarker = 0

// AppendRequest appends a ChunkRequest.
func AppendRequest(dst []byte, request *class.Request) []byte {
	var body []byte
	if request.Signature != 0 {
		body = AppendSignature([]byte{signedRequestMarker}, request.Signature)
	}
	return AppendBody(dst, ChunkRequest, class.AppendRequest(body, request))
}

// DecodeRequest decodes the body of a ChunkRequest.
func DecodeRequest(body []byte) (class.Request, error) {
	var signature uint64
	if len(body) > SignatureSize && body[0] == signedRequestMarker {
		signature, body = binary.BigEndian.Uint64(body[1:]), body[1+SignatureSize:]
	}
	request, err := class.DecodeRequest(body)
	request.Signature = signature
	return request, err
}
