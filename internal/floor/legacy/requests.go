package legacy

import (
	"math"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// hasReceiptFlag is added to the kind of an encoded answer that ends with a receipt.
const hasReceiptFlag = 0x80

// DecodeAnswer decodes a class.RequestAnswerQuiz of the old formats, in which a playout position and possibly a receipt follow the
// choice. The position becomes the request's Time. No rule reads a receipt's signature, so the ID of its signer takes that field.
func DecodeAnswer(data []byte) (request class.Request, isValid bool) {
	reader := codec.NewReader(data)
	skipIntegers := func(count int) {
		for range count {
			reader.ReadUint(math.MaxUint64)
		}
	}
	readTime := func() timeline.ClassTime { return timeline.ClassTime(reader.ReadUint(uint64(class.MaxStamp))) }
	skipIntegers(4)
	kindIndex := len(data) - reader.Len()
	kind := reader.ReadByteValue()
	if skipIntegers(2); reader.Err() != nil || class.RequestKind(kind&^hasReceiptFlag) != class.RequestAnswerQuiz {
		return class.Request{}, false
	}
	current := slices.Clone(data[:len(data)-reader.Len()])
	current[kindIndex] = byte(class.RequestAnswerQuiz)
	request, err := class.DecodeRequest(current)
	request.Time = readTime()
	if kind&hasReceiptFlag != 0 {
		request.Receipt.Time = readTime()
		if skipIntegers(1); reader.Len() > 0 {
			request.Receipt.Signature = reader.ReadUint(math.MaxUint64)
		}
	}
	return request, err == nil && reader.Err() == nil && reader.Len() == 0
}

// getSignerID returns the ID of the recorder that has signed the receipt of a result of DecodeAnswer, or 0.
func getSignerID(request *class.Request) uint64 { return request.Receipt.Signature }
