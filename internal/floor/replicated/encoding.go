package replicated

import (
	"bytes"
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// decodeMode accepts names that are not UTF-8, and lists as long as a snapshot's.
var decodeMode = func() cbor.DecMode {
	mode, err := cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()
	if err != nil {
		panic(fmt.Sprintf("replicated: invalid CBOR decoding options: %v", err))
	}
	return mode
}()

// Decode decodes data into the value that target points to.
func Decode(data []byte, target any) error { return decodeMode.Unmarshal(data, target) }

// DecodeFirst is Decode for the first of several values. It returns the bytes that follow that value.
func DecodeFirst(data []byte, target any) (rest []byte, err error) {
	return decodeMode.UnmarshalFirst(data, target)
}

// Encode returns value as CBOR. It cannot fail for the types of floor control. None of them holds a map, so equal values have
// equal encodings.
func Encode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("replicated: cannot encode a value of type %T: %v", value, err))
	}
	return data
}

// EncodeTo appends the result of Encode to buffer.
func EncodeTo(buffer *bytes.Buffer, value any) {
	if err := cbor.MarshalToBuffer(value, buffer); err != nil {
		panic(fmt.Sprintf("replicated: cannot encode a value of type %T: %v", value, err))
	}
}

// RequireDecoded returns value, and panics if err is set. It is for data that this replica has encoded or checked.
func RequireDecoded[T any](value T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("replicated: cannot decode a value of type %T that this replica has encoded or checked: %v", value, err))
	}
	return value
}
