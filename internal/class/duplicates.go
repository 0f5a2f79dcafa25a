package class

import (
	"cmp"
	"slices"
)

// DuplicateFilter recognizes the copies that a hop makes of the requests of one connection, after any delay. The zero value is ready
// for use.
type DuplicateFilter struct {
	// received is in sequence order, and spans less than MaxRequestWindow.
	received []receivedRequest
}

type receivedRequest struct{ sequence, lastAttempt uint32 }

// AddRequest reports whether this transmission of request or a later one has been added, or the client must have its answer.
func (f *DuplicateFilter) AddRequest(request *Request) (isDuplicate bool) {
	index, isFound := slices.BinarySearchFunc(f.received, request.Sequence, func(other receivedRequest, sequence uint32) int {
		return cmp.Compare(other.sequence, sequence)
	})
	if isFound {
		isDuplicate = request.Attempt <= f.received[index].lastAttempt
		f.received[index].lastAttempt = max(f.received[index].lastAttempt, request.Attempt)
		return isDuplicate
	}
	f.received = slices.Insert(f.received, index, receivedRequest{request.Sequence, request.Attempt})
	for newest := f.received[len(f.received)-1].sequence; newest-f.received[0].sequence >= MaxRequestWindow; {
		f.received = f.received[1:]
	}
	return request.Sequence < f.received[0].sequence
}
