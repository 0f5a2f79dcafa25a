package floor

import (
	"hash/fnv"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// This file makes a gateway's writes take effect at most once and in order, however late a copy reaches the log.

// maxWriteRecordCount bounds the writes to one class that can be decided between a write's fence and its last copy.
const maxWriteRecordCount = 4096

// WriteFence is a point of the log at which a write had already begun. A gateway first proposes a write with the zero fence,
// which only reads one. Entries of disk formats 1 to 3 have no fence at all, and are applied unconditionally.
type WriteFence struct {
	Index uint64 `cbor:"1,keyasint,omitempty"`
	// The fence expires LifetimeSeconds after UnixSeconds, a value of Conditions, which is before the gateway reports a timeout.
	UnixSeconds     uint32 `cbor:"2,keyasint,omitempty"`
	LifetimeSeconds uint32 `cbor:"3,keyasint,omitempty"`
}

func newWriteFence(index uint64, conditions Conditions) *WriteFence {
	return &WriteFence{Index: index, UnixSeconds: conditions.UnixSeconds}
}

func (f *WriteFence) isExpired(conditions Conditions) bool {
	return conditions.UnixSeconds >= f.UnixSeconds+f.LifetimeSeconds
}

// writeTarget identifies what a write changes. A collision costs one more round trip.
type writeTarget uint64

// classTarget is that of the class's end and of its deletion. No write reverts those.
const classTarget writeTarget = 1

func getPageTarget(page uint16) writeTarget { return classTarget + 1 + writeTarget(page) }

func getUserTarget(user class.UserID) writeTarget { return hashTarget(string(user)) }

func hashTarget(text string) writeTarget {
	hash := fnv.New64a()
	hash.Write([]byte(text))
	return writeTarget(hash.Sum64() | 1<<63)
}

// writeRecord is the decision of the entry at Index on a write.
type writeRecord struct {
	Index uint64 `cbor:"1,keyasint"`
	// Token is 0 for a person's request, which its session deduplicates.
	Token uint64 `cbor:"2,keyasint,omitempty"`
	// Target is set if the write was accepted, and Refusal if it was refused. Neither is if its fence was stale.
	Target  writeTarget   `cbor:"3,keyasint,omitempty"`
	Refusal class.Refusal `cbor:"4,keyasint,omitempty"`
}

// writeHistory holds the newest writes to a class or the directory, in log order. It lacks none after the entry at DiscardedIndex.
type writeHistory struct {
	Records        []writeRecord `cbor:"1,keyasint,omitempty"`
	DiscardedIndex uint64        `cbor:"2,keyasint,omitempty"`
}

func (h *writeHistory) addRecord(record writeRecord) {
	h.Records = append(h.Records, record)
	if len(h.Records) > maxWriteRecordCount {
		h.DiscardedIndex, h.Records = h.Records[0].Index, h.Records[1:]
	}
}

func (h *writeHistory) getLastIndex() uint64 {
	if len(h.Records) == 0 {
		return h.DiscardedIndex
	}
	return h.Records[len(h.Records)-1].Index
}

// findRecord returns the newest record after the entry at afterIndex that matches, or nil.
func (h *writeHistory) findRecord(afterIndex uint64, matches func(writeRecord) bool) *writeRecord {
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

// fencedWrite is one copy of a write.
type fencedWrite struct {
	token  uint64
	fence  *WriteFence
	target writeTarget
}

// canDecide reports whether write has a fence before the entry at index, and h has every write since that fence.
func (h *writeHistory) canDecide(index uint64, write fencedWrite) bool {
	return write.fence.Index >= max(h.DiscardedIndex, 1) && write.fence.Index < index
}

// decideWrite returns the same record for every copy of write. It calls execute for the first, unless the fence has expired or the
// target has been written since.
func (h *writeHistory) decideWrite(index uint64, conditions Conditions, write fencedWrite, execute func() class.Refusal) writeRecord {
	if earlier := h.findRecord(write.fence.Index, func(other writeRecord) bool { return other.Token == write.token }); earlier != nil {
		return *earlier
	}
	record := writeRecord{Index: index, Token: write.token}
	conflict := h.findRecord(write.fence.Index, func(other writeRecord) bool { return other.Target == write.target })
	if conflict == nil && !write.fence.isExpired(conditions) {
		record.Refusal = execute()
		if record.Refusal == 0 {
			record.Target = write.target
		}
	}
	h.addRecord(record)
	return record
}

// applyFencedWrite is decideWrite for the write with key. The result has an Answer if the write was executed, now or earlier.
func (c *classState) applyFencedWrite(key Key, fence *WriteFence, target writeTarget, execute func() class.Refusal) Result {
	index, conditions, write := c.version.changedIndex, c.shard.conditions, fencedWrite{key.Session, fence, target}
	stale := Result{Key: key, Fence: newWriteFence(index, conditions)}
	switch {
	case c.writes.canDecide(index, write):
	case fence.Index == 0 || target == classTarget:
		return stale
	default:
		return Result{Key: key, IsOutcomeUnknown: true}
	}
	switch record := c.writes.decideWrite(index, conditions, write, execute); {
	case record.Target != 0:
		return Result{Key: key, Answer: &Answer{class.Answer{Outcome: class.OutcomeAccepted}}}
	case record.Refusal != 0:
		return Result{Key: key, Answer: &Answer{newRefusal(record.Refusal)}}
	default:
		return stale
	}
}

// NeedsFence reports whether a gateway's request of kind is a write that a late copy must not repeat.
func NeedsFence(kind class.RequestKind) bool {
	return kind.IsExclusion() || kind == class.RequestEnd || kind == class.RequestDeleteAttendance
}

// applyFencedCommand applies a gateway's command for which NeedsFence is true.
func (c *classState) applyFencedCommand(call *routedCommand, output Output) {
	command, target := &call.Command, classTarget
	if command.Request.Kind.IsExclusion() {
		target = getUserTarget(command.Request.User)
	}
	output.SendResult(call.Origin, c.applyFencedWrite(command.GetKey(), command.Fence, target, func() class.Refusal {
		switch kind := command.Request.Kind; {
		case kind.IsExclusion():
			return c.applyNodeExclusion(command, output).Refusal
		case kind == class.RequestDeleteAttendance:
			return c.deleteContent(command, output).Refusal
		case c.hasNewerTeacher(command.Actor.Session) && !c.head.Ended:
			return class.RefusalForbidden
		case command.ExpectedLifecycle != nil && *command.ExpectedLifecycle != c.head.Lifecycle && !c.head.Ended:
			return class.RefusalInvalid
		}
		c.applyNodeRequest(command, output)
		return 0
	}))
}

// hasNewerTeacher reports whether a teacher has taken over from the session that a gateway's write names, unless that is 0.
func (c *classState) hasNewerTeacher(session uint64) bool {
	return session != 0 && session < c.teacherSession
}
