package floor

import (
	"time"

	"zuhra.academy/classroom/internal/class"
)

// A whole audience can send some kinds of requests at once. Those travel in numbered batches of one class each. The leader acknowledges
// each such batch once it has applied it, and tells the sender how much it may send next. docs/floor.md, "Flow control", has the rules.

// BatchOverhead is what a numbered batch costs beyond its content, in bytes that would take a leader as long.
const BatchOverhead = 256

// BatchLabel identifies a numbered batch. It has no effect on the replicated state.
type BatchLabel struct {
	_ struct{} `cbor:",toarray"`
	// Class is that of all commands in the batch.
	Class class.ID
	// Number is unique among the sender's batches to the shard, and is 0 if the batch is not numbered.
	Number uint32
	// IsBacklog is set if a student's request in the batch has waited at the sender for over BacklogDelay.
	IsBacklog bool
}

// BacklogDelay is the wait at a client, or at the leader, from which a class's requests count as a backlog.
const BacklogDelay = 500 * time.Millisecond

// ReadBatchLabel returns the label of an encoded Batch without decoding its commands. It is zero if proposal has none, or is malformed.
func ReadBatchLabel(proposal []byte) BatchLabel {
	var batch struct {
		Label BatchLabel `cbor:"20,keyasint"`
	}
	if DecodeBody(proposal, &batch) != nil {
		return BatchLabel{}
	}
	return batch.Label
}

// Credit is what one client may send for one class. Repetitions spend it like first transmissions.
type Credit struct {
	_ struct{} `cbor:",toarray"`
	// Interval is the least time between two batches.
	Interval time.Duration
	// Size bounds the bytes of the unacknowledged batches, with BatchOverhead for each.
	Size int
}

// MinCreditSize is the least Credit.Size, and the one that a client has before its first acknowledgement. It holds about 60 hands,
// whose own cost then far exceeds that of their batch.
const MinCreditSize = 4 << 10

// Acknowledgement reports that the leader has applied a numbered batch. The results of its commands are in the same or an earlier
// Reply, but for those that a later entry decides.
type Acknowledgement struct {
	_      struct{} `cbor:",toarray"`
	Number uint32
	Credit Credit
}
