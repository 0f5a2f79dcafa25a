package class

import "zuhra.academy/classroom/internal/codec"

// SkipStateHeader returns what follows the header of an encoded State, or data if the header is malformed.
func SkipStateHeader(data []byte) []byte {
	reader := codec.NewReader(data)
	if readStateHeader(&reader); reader.Err() != nil {
		return data
	}
	return data[len(data)-reader.Len():]
}
