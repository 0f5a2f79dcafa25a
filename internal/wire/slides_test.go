package wire

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// roundTripSlideRequest fails to decode a body above MaxBodySize.
func roundTripSlideRequest(request *SlideRequest) (SlideRequest, error) {
	reader := codec.NewReader(AppendSlideRequest(nil, request)[1:])
	return DecodeSlideRequest(reader.ReadBytes(MaxBodySize))
}

func TestLargestSlideRequestsRoundTrip(t *testing.T) {
	const lastFragmentIndex = class.MaxSlideSize / MaxBodySize
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		request := SlideRequest{Version: math.MaxUint32, IsActive: true}
		request.Present.Add(class.MaxSlideCount)
		for range MaxPartialSlideCount + 1 {
			if decoded, err := roundTripSlideRequest(&request); err != nil || !reflect.DeepEqual(decoded, request) {
				t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, request)
			}
			slide := PartialSlide{ID: class.SlideID(1 + random.IntN(class.MaxSlideCount))}
			slide.Fragments.Add(random.IntN(lastFragmentIndex))
			slide.Fragments.Add(lastFragmentIndex)
			request.Partial = append(request.Partial, slide)
		}
		if _, err := roundTripSlideRequest(&request); err == nil {
			t.Fatalf("a request with %d partial slides decodes, expected an error", len(request.Partial))
		}
	}
}

func FuzzDecodeSlideRequest(f *testing.F) {
	f.Add([]byte{1, 1, 1, 2, 2, 1, 7})
	f.Fuzz(func(t *testing.T, body []byte) {
		request, err := DecodeSlideRequest(body)
		if err != nil {
			return
		}
		if decoded, err := roundTripSlideRequest(&request); err != nil || !reflect.DeepEqual(decoded, request) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, request)
		}
	})
}
