// Package replicated holds what all state machines of floor control share: the conditions and the rule version of the log entry
// being applied, the encoding of entries and snapshots, and the position of a snapshot in the log.
package replicated

import "zuhra.academy/classroom/internal/class"

// Class is the view that each component of a class has of the class's events and of the log entry being applied. Components only
// read it.
type Class struct {
	// Conditions is that of the entry being applied.
	*Conditions
	// Head is the result of all committed events, and Final that of the events whose stamps are final. Decisions use Head, and
	// only Final has stamps. Head.Board omits the points of strokes, and Final.Board is empty.
	Head, Final class.State
	// MinGeneration exceeds the cutoff of every erasure that was prepared.
	MinGeneration Generation
}

// Actor is the subject and the role of the token behind an action. The cluster's own actions have no User.
type Actor struct {
	User class.UserID `cbor:"1,keyasint,omitempty"`
	Role string       `cbor:"2,keyasint,omitempty"`
	// Session is the teacher's session that a request to end the class names, or 0.
	Session uint64 `cbor:"3,keyasint,omitempty"`
}
