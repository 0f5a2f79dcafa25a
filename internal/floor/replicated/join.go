package replicated

import (
	"runtime"
	"slices"
)

// Major types of CBOR (RFC 8949, section 3.1), in the position that they have in the first byte of a data item.
const majorTypeMask, arrayMajorType, mapMajorType = 7 << 5, 4 << 5, 5 << 5

// yieldElementCount is the number of elements that JoinMaps copies before it yields. The runtime cannot preempt a copy into new memory,
// and a collection spins on a second processor until it can (journal/decisions/floor-isolation.md).
const yieldElementCount = 1024

// EncodedArray is a map entry with an integer key, whose value is an array of elements that are encoded already.
type EncodedArray struct {
	Key, Length int
	// SizeHint is the number of bytes to allocate for the elements.
	SizeHint   int
	GetElement func(index int) []byte
}

// JoinMaps returns one CBOR map with the entries of the encoded map prefix, then array unless it is empty, then the entries of the encoded
// map suffix. The CBOR library would parse the array again, and copy it twice.
func JoinMaps(prefix, suffix []byte, array EncodedArray) []byte {
	const maxHeadsSize = 32
	joined := make([]byte, 0, len(prefix)+len(suffix)+array.SizeHint+maxHeadsSize)
	prefixCount, prefixEntries := splitMap(prefix)
	suffixCount, suffixEntries := splitMap(suffix)
	joined = append(appendHead(joined, mapMajorType, prefixCount+min(array.Length, 1)+suffixCount), prefixEntries...)
	if array.Length > 0 {
		joined = appendHead(append(joined, Encode(array.Key)...), arrayMajorType, array.Length)
	}
	for index := range array.Length {
		joined = append(joined, array.GetElement(index)...)
		if (index+1)%yieldElementCount == 0 {
			runtime.Gosched()
		}
	}
	return append(joined, suffixEntries...)
}

// appendHead appends the head of an array or a map. It differs from the unsigned integer count only in its major type.
func appendHead(dst []byte, majorType byte, count int) []byte {
	head := Encode(count)
	head[0] |= majorType
	return append(dst, head...)
}

// splitMap returns the number of entries of a map that Encode has returned, and the bytes after its head.
func splitMap(encoded []byte) (entryCount int, entries []byte) {
	const maxHeadSize = 9
	head := slices.Clone(encoded[:min(len(encoded), maxHeadSize)])
	head[0] &^= majorTypeMask
	rest := RequireDecoded(DecodeFirst(head, &entryCount))
	return entryCount, encoded[len(head)-len(rest):]
}
