// Package codec holds the primitives of the binary formats: unsigned varints and length-prefixed
// byte strings. It avoids reflection to keep the WebAssembly client small.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or has a field out of range.
var ErrMalformed = errors.New("malformed input: truncated or field out of range")

// AppendUint appends value as an unsigned LEB128 varint.
func AppendUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](dst []byte, value T) []byte {
	return binary.AppendUvarint(dst, uint64(value))
}

// AppendBytes appends the length of value as a varint, then value.
func AppendBytes[T ~[]byte | ~string](dst []byte, value T) []byte {
	return append(AppendUint(dst, len(value)), value...)
}

// Reader decodes fields from a byte slice. After the first failure every read returns a zero value,
// so a parser checks Err once at its end.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader of data. Byte strings that it returns alias data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Err returns ErrMalformed if a read failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// ReadByteValue reads one byte.
func (r *Reader) ReadByteValue() byte {
	if len(r.data) == 0 {
		r.Fail()
		return 0
	}
	value := r.data[0]
	r.data = r.data[1:]
	return value
}

// ReadUint reads a varint and fails if it exceeds maximum.
func (r *Reader) ReadUint(maximum uint64) uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 || value > maximum {
		r.Fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadFixed reads exactly size bytes.
func (r *Reader) ReadFixed(size int) []byte {
	if size > len(r.data) {
		r.Fail()
		return nil
	}
	value := r.data[:size:size]
	r.data = r.data[size:]
	return value
}

// ReadBytes reads a length-prefixed byte string of at most maxSize bytes.
func (r *Reader) ReadBytes(maxSize int) []byte {
	return r.ReadFixed(int(r.ReadUint(uint64(maxSize))))
}
