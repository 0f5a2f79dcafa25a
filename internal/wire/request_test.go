package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

func decodeRequestChunk(encoded []byte) (class.Request, error) {
	var chunk Chunk
	ReadChunk(new(codec.NewReader(encoded)), &chunk)
	return DecodeRequest(chunk.Body)
}

func TestRequestKeepsItsSignatureOrItsLackOfOne(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		request := class.Request{
			Kind: class.RequestAskQuestion, Sequence: 1 + random.Uint32N(1<<random.IntN(31)), Signature: random.Uint64() * (seed % 2),
			Text: strings.Repeat("q", class.MaxQuestionSize>>random.IntN(9)),
		}
		if decoded, err := decodeRequestChunk(AppendRequest(nil, &request)); err != nil || !reflect.DeepEqual(decoded, request) {
			t.Fatalf("seed %d: request = %+v and error = %v, expected %+v", seed, decoded, err, request)
		}
	}
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add(class.AppendRequest(AppendSignature([]byte{signedRequestMarker}, 7), &class.Request{Kind: class.RequestRaiseHand, Sequence: 1}))
	f.Fuzz(func(t *testing.T, body []byte) {
		request, err := DecodeRequest(body)
		if err != nil || request.Sequence == 0 || len(body) > MaxBodySize {
			return
		}
		encoded := AppendRequest(nil, &request)
		if decoded, err := decodeRequestChunk(encoded); err == nil && !bytes.Equal(AppendRequest(nil, &decoded), encoded) {
			t.Errorf("%x changes in a round trip", encoded)
		}
	})
}
