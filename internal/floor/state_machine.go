package floor

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/directory"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
)

// Conditions is what a leader adds to each proposal, with AppendConditions.
type Conditions = replicated.Conditions

// CurrentRules is the Conditions.RuleVersion that a leader gives to new entries.
const CurrentRules = replicated.CurrentRules

// AppendConditions appends conditions to the proposal that entry ends with.
func AppendConditions(entry []byte, conditions Conditions) []byte {
	return replicated.AppendConditions(entry, conditions)
}

// Output receives the effects of applying log entries. Only a leader passes them on.
type Output interface {
	// SendResult addresses the result of a command to the client that last proposed the command.
	SendResult(to link.Address, result Result)
	// SendDirectoryResult does the same for a directory.Command.
	SendDirectoryResult(to link.Address, result directory.Result)
	// NotifyEvent reports that a class has a new event.
	NotifyEvent(id class.ID)
}

// StateMachine is the replicated state of one group: a *Shard or a *Directory. It consists of
// independent parts. A part that was restored from a later point of the log ignores the entries that it
// already includes, so the parts of one snapshot can be encoded, stored and sent at different times.
type StateMachine interface {
	// Apply applies the log entry at index: the body of a MessageProposal from the client at origin. A
	// malformed proposal changes nothing.
	Apply(index uint64, origin link.Address, proposal []byte, output Output) error
	// ListParts returns, in ascending order, the parts that an entry after afterIndex has changed.
	ListParts(afterIndex uint64) []PartID
	// EncodePart returns a listed part. Equal states have equal encodings.
	EncodePart(id PartID) Part
	// RestorePart replaces a part unless the current one is newer, and reports whether it did.
	RestorePart(part *Part) (bool, error)
	// GetRemnantIndex returns the index of the last entry up to which the log can hold personal data of a deleted class.
	GetRemnantIndex() uint64
}

// PartID names a part of a StateMachine: a class's ID in a shard, and 0 in the directory.
type PartID uint64

// Part is the state of one part after the log entry at Index, which is the last that changed it.
type Part struct {
	ID    PartID `cbor:"1,keyasint"`
	Index uint64 `cbor:"2,keyasint"`
	Data  []byte `cbor:"3,keyasint"`
	// finalIndex is the last event in the board of Data. PreparePart and DecodePart set it.
	finalIndex class.EventIndex
	// auditCount is the number of audit records that Data refers to. DecodePart sets it.
	auditCount uint32
	// members holds the encoded members of Data, once the Encoding of PreparePart has run.
	members *encodedMembers
}

// Encoding is the encoding of a state at one point of the log, which can take long for a large board or class.
type Encoding struct {
	// SizeBound is about the largest size that Encode can return.
	SizeBound int
	// Encode may run on any goroutine, while the StateMachine applies entries.
	Encode func() []byte
}

// NewFinishedEncoding returns an Encoding with nothing left to do.
func NewFinishedEncoding(data []byte) Encoding {
	return Encoding{SizeBound: len(data), Encode: func() []byte { return data }}
}
