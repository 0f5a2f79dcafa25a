// Package fence makes a gateway's writes take effect at most once and in order, however late a copy reaches the log. A gateway first
// reads a Fence, and then proposes its write with it. The write takes effect only if nothing has changed its Target since that fence.
package fence

import (
	"fmt"
	"hash/fnv"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxRecordCount bounds the writes to one class that can be decided between a write's fence and its last copy.
const maxRecordCount = 4096

// Fence is a point of the log at which a write had already begun. A gateway first proposes a write with the zero fence,
// which only reads one. Entries of disk formats 1 to 3 have no fence at all, and are applied unconditionally.
type Fence struct {
	Index uint64 `cbor:"1,keyasint,omitempty"`
	// The fence expires LifetimeSeconds after UnixSeconds, a value of replicated.Conditions, which is before the gateway reports a timeout.
	UnixSeconds     uint32 `cbor:"2,keyasint,omitempty"`
	LifetimeSeconds uint32 `cbor:"3,keyasint,omitempty"`
}

// New returns the fence at the entry with index and conditions.
func New(index uint64, conditions replicated.Conditions) *Fence {
	return &Fence{Index: index, UnixSeconds: conditions.UnixSeconds}
}

func (f *Fence) isExpired(conditions replicated.Conditions) bool {
	return conditions.UnixSeconds >= f.UnixSeconds+f.LifetimeSeconds
}

// Target identifies what a write changes. A collision costs one more round trip.
type Target uint64

// ClassTarget is that of the class's end and of its deletion. No write reverts those.
const ClassTarget Target = 1

// GetPageTarget returns the Target of a change of the slide on page.
func GetPageTarget(page uint16) Target { return ClassTarget + 1 + Target(page) }

// GetUserTarget returns the Target of a removal, ban or unban of user.
func GetUserTarget(user class.UserID) Target { return HashTarget(string(user)) }

// GetAnswerTarget returns the Target of the acceptance of user's late answer to a quiz, or of all late answers if user is empty.
func GetAnswerTarget(quizID class.EventIndex, user class.UserID) Target {
	return HashTarget(fmt.Sprintf("\x00%d/%s", quizID, user))
}

// HashTarget returns the Target of a write that text identifies.
func HashTarget(text string) Target {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return Target(hash.Sum64() | 1<<63)
}

// Record is the decision of the entry at Index on a write.
type Record struct {
	Index uint64 `cbor:"1,keyasint"`
	// Token is 0 for a person's request, which its session deduplicates.
	Token uint64 `cbor:"2,keyasint,omitempty"`
	// Target is set if the write was accepted, and Refusal if it was refused. Neither is if its fence was stale.
	Target  Target        `cbor:"3,keyasint,omitempty"`
	Refusal class.Refusal `cbor:"4,keyasint,omitempty"`
}

// History holds the newest writes to a class or the directory, in log order. It lacks none after the entry at DiscardedIndex.
type History struct {
	Records        []Record `cbor:"1,keyasint,omitempty"`
	DiscardedIndex uint64   `cbor:"2,keyasint,omitempty"`
}

// AddRecord appends record, and discards the oldest beyond maxRecordCount.
func (h *History) AddRecord(record Record) {
	h.Records = append(h.Records, record)
	if len(h.Records) > maxRecordCount {
		h.DiscardedIndex, h.Records = h.Records[0].Index, h.Records[1:]
	}
}

// GetLastIndex returns the index of the last entry that decided a write, or 0.
func (h *History) GetLastIndex() uint64 {
	if len(h.Records) == 0 {
		return h.DiscardedIndex
	}
	return h.Records[len(h.Records)-1].Index
}

// findRecord returns the newest record after the entry at afterIndex that matches, or nil.
func (h *History) findRecord(afterIndex uint64, matches func(Record) bool) *Record {
	for index, record := range slices.Backward(h.Records) {
		if record.Index <= afterIndex {
			break
		}
		if matches(record) {
			return &h.Records[index]
		}
	}
	return nil
}

// Write is one copy of a write.
type Write struct {
	Token  uint64
	Fence  *Fence
	Target Target
}

// CanDecide reports whether write has a fence before the entry at index, and h has every write since that fence.
func (h *History) CanDecide(index uint64, write Write) bool {
	return write.Fence.Index >= max(h.DiscardedIndex, 1) && write.Fence.Index < index
}

// IsCurrent reports whether the fence of write has not expired at the entry at index, and no other write has had its target since.
func (h *History) IsCurrent(index uint64, conditions replicated.Conditions, write Write) bool {
	conflicts := func(other Record) bool { return other.Target == write.Target && other.Token != write.Token }
	return h.CanDecide(index, write) && !write.Fence.isExpired(conditions) && h.findRecord(write.Fence.Index, conflicts) == nil
}

// DecideWrite returns the same record for every copy of write. It calls execute for the first, unless the fence has expired or the
// target has been written since.
func (h *History) DecideWrite(index uint64, conditions replicated.Conditions, write Write, execute func() class.Refusal) Record {
	if earlier := h.findRecord(write.Fence.Index, func(other Record) bool { return other.Token == write.Token }); earlier != nil {
		return *earlier
	}
	record := Record{Index: index, Token: write.Token}
	conflict := h.findRecord(write.Fence.Index, func(other Record) bool { return other.Target == write.Target })
	if conflict == nil && !write.Fence.isExpired(conditions) {
		record.Refusal = execute()
		if record.Refusal == 0 {
			record.Target = write.Target
		}
	}
	h.AddRecord(record)
	return record
}
