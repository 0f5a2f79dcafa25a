package legacy

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// encodeAnswer returns the bytes that DecodeAnswer turns into request.
func encodeAnswer(request class.Request) []byte {
	data := codec.AppendUint(class.AppendRequest(nil, &request), request.Time)
	if request.Receipt.Time == 0 {
		return data
	}
	kindIndex := len(codec.AppendUint(codec.AppendUint(nil, request.Sequence), request.Attempt)) + 2
	data[kindIndex] |= hasReceiptFlag
	const signature = 12345
	data = codec.AppendUint(codec.AppendUint(data, request.Receipt.Time), signature)
	if signerID := getSignerID(&request); signerID != 0 {
		data = codec.AppendUint(data, signerID)
	}
	return data
}

func drawAnswer(random *rand.Rand) class.Request {
	request := class.Request{
		Kind: class.RequestAnswerQuiz, Sequence: random.Uint32(), Attempt: random.Uint32N(200),
		QuizID: 1 + class.EventIndex(random.IntN(1e6)),
		Choice: 1 + class.Choice(random.IntN(class.MaxOptionCount)), Time: timeline.ClassTime(random.Int64N(1 << 40)),
	}
	if random.IntN(3) > 0 {
		request.Receipt = class.Receipt{Time: request.Time + 1, Signature: random.Uint64() * random.Uint64N(2)}
	}
	return request
}

func TestOldAnswersDecodeWithTheirTimes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		expected := drawAnswer(random)
		if request, isValid := DecodeAnswer(encodeAnswer(expected)); !isValid || !reflect.DeepEqual(request, expected) {
			t.Fatalf("the request is %+v and isValid %v, expected %+v", request, isValid, expected)
		}
	}
}

func FuzzDecodeAnswer(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 6 {
		f.Add(encodeAnswer(drawAnswer(random)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, isValid := DecodeAnswer(data)
		_, err := class.DecodeRequest(data)
		if isValid && (err == nil || request.Kind != class.RequestAnswerQuiz || request.Validate() != nil) {
			t.Fatalf("%x decodes as %+v, expected a valid answer that has no current encoding", data, request)
		}
	})
}
