package link

import (
	"errors"

	"zuhra.academy/classroom/internal/timeline"
)

// ErrDamagedStore marks a store that cannot be read. A node replaces it with an empty one, and recovers.
var ErrDamagedStore = errors.New("the store is damaged")

// Mutation sets Key to Value or, if End is set, deletes the keys from Key up to but excluding End.
type Mutation struct {
	Key, Value, End []byte
}

// Disk is an ordered key-value store with asynchronous writes, of which one is in progress at a time.
type Disk interface {
	// Load passes every durable pair below end to visit, in key order, when a node starts. The slices are valid only during the call.
	Load(end []byte, visit func(key, value []byte) error) error
	// Scan does the same for the keys from start up to but excluding end. It is safe for concurrent use with writes.
	Scan(start, end []byte, visit func(key, value []byte) error) error
	// Replace sets a damaged store aside, and durably creates one with the pairs that mutations set.
	Replace(mutations []Mutation) error
	// StartWrite starts to apply mutations atomically and in order, and takes ownership of them.
	StartWrite(now timeline.Instant, mutations []Mutation)
	// PollWrite reports whether the last write is durable. If it is not, deadline is the instant at
	// which to ask again, or Never if the disk wakes the driver itself.
	PollWrite(now timeline.Instant) (isDurable bool, deadline timeline.Instant)
}
