package wire

import (
	"cmp"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

const (
	// ChunkStamping carries a StampingState between a teacher and a core, or between two cores.
	ChunkStamping ChunkKind = 20
	// MaxStampCount bounds Stamps.Recent.
	MaxStampCount = 64
)

// StampingState is the only message of package stamping. It is the sender's whole state, so the newest copy is enough.
type StampingState struct {
	Head   Head
	Stamps Stamps
	// Claim, unless its Time is 0, asks for the epoch after the one with its Index. A core without a quorum passes on that Index.
	Claim Stamp
	// IsScheduled, from a teacher, says that the class has a scheduled start.
	IsScheduled bool
	// IsEncoder, from a teacher with a Claim, says that the session has no board.
	IsEncoder bool
	// HeardSlots names the speakers of a core that cannot report them to floor control.
	HeardSlots SlotSet
}

// scheduledFlag follows the bits of a SlotSet.
const scheduledFlag = 1 << class.SlotCount

// SlotSet has the bit 1<<slot for each of its students' slots.
type SlotSet uint8

// Grants holds the grant that is in force in each slot, or 0.
type Grants [class.SlotCount]class.EventIndex

// Head is the result of a class's committed events through Index. Those through FinalIndex have final stamps.
type Head struct {
	Index, FinalIndex class.EventIndex
	Epoch             class.Epoch
	Grants            Grants
}

// NewHead returns the head of the committed events, of which those of final have their final stamps.
func NewHead(committed, final *class.State) Head {
	head := Head{Index: committed.Index, FinalIndex: final.Index, Epoch: final.Epoch}
	for slot := range committed.Stage {
		head.Grants[slot] = committed.Stage[slot].Grant
	}
	return head
}

// Watermark is the promise of the holder of Epoch that it stamps no release of Grants before Time.
type Watermark struct {
	Epoch  class.EventIndex
	Time   timeline.ClassTime
	Grants Grants
}

// Stamp gives Time to every event through Index that has no stamp yet.
type Stamp struct {
	Index class.EventIndex
	Time  timeline.ClassTime
}

// Stamps is the state of an epoch's holder. The zero value belongs to no epoch.
type Stamps struct {
	Watermark
	// Recent holds the stamps of the events after FinalIndex, through Index. Nobody modifies its elements.
	Recent            []Stamp
	FinalIndex, Index class.EventIndex
	// IsSealed promises that the epoch stamps no event after Index.
	IsSealed bool
}

// Compare orders two states by age. Every change of a holder's state raises its Epoch, Index or Time.
func (s *Stamps) Compare(other *Stamps) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Index, other.Index), cmp.Compare(s.Time, other.Time))
}

func appendGrants(dst []byte, grants *Grants) []byte {
	maskOffset := len(dst)
	dst = append(dst, 0)
	for slot, grant := range grants {
		if grant != 0 {
			dst[maskOffset] |= 1 << slot
			dst = codec.AppendUint(dst, grant)
		}
	}
	return dst
}

func readGrants(r *codec.Reader) (grants Grants) {
	for slot, mask := 0, r.ReadUint(1<<class.SlotCount-1); mask != 0; slot, mask = slot+1, mask>>1 {
		if mask&1 != 0 {
			grants[slot] = readEventIndex(r)
		}
	}
	return grants
}

// AppendHead appends the encoding of head.
func AppendHead(dst []byte, head *Head) []byte {
	dst = class.AppendEpoch(codec.AppendUint(codec.AppendUint(dst, head.Index), head.FinalIndex), &head.Epoch)
	return appendGrants(dst, &head.Grants)
}

// ReadHead decodes a Head.
func ReadHead(r *codec.Reader) Head {
	return Head{Index: readEventIndex(r), FinalIndex: readEventIndex(r), Epoch: class.ReadEpoch(r), Grants: readGrants(r)}
}

func appendWatermark(dst []byte, watermark *Watermark) []byte {
	return appendGrants(codec.AppendUint(codec.AppendUint(dst, watermark.Epoch), watermark.Time), &watermark.Grants)
}

func readWatermark(r *codec.Reader) Watermark {
	return Watermark{Epoch: readEventIndex(r), Time: readClassTime(r), Grants: readGrants(r)}
}

// AppendStampingState appends a ChunkStamping. Each of the recent stamps is relative to the one before it.
func AppendStampingState(dst []byte, state *StampingState) []byte {
	stamps := &state.Stamps
	dst = AppendHead(append(dst, byte(ChunkStamping)), &state.Head)
	dst = codec.AppendUint(codec.AppendUint(dst, state.Claim.Index), state.Claim.Time)
	if state.Claim.Time != 0 {
		dst = append(dst, packFlags(state.IsEncoder))
	}
	dst = append(appendWatermark(dst, &stamps.Watermark), packFlags(stamps.IsSealed)|byte(state.HeardSlots))
	dst[len(dst)-1] |= packFlags(state.IsScheduled) * scheduledFlag
	dst = codec.AppendUint(codec.AppendUint(dst, stamps.FinalIndex), len(stamps.Recent))
	previous := Stamp{Index: stamps.FinalIndex}
	for _, stamp := range stamps.Recent {
		dst = codec.AppendUint(codec.AppendUint(dst, stamp.Index-previous.Index), stamp.Time-previous.Time)
		previous = stamp
	}
	return dst
}

func readStampingState(r *codec.Reader) *StampingState {
	head, claim := ReadHead(r), Stamp{Index: readEventIndex(r), Time: readClassTime(r)}
	isEncoder := claim.Time != 0 && r.ReadUint(1) == 1
	watermark, flags := readWatermark(r), r.ReadByteValue()
	stamps := Stamps{Watermark: watermark, IsSealed: flags&1 != 0, FinalIndex: readEventIndex(r)}
	previous := Stamp{Index: stamps.FinalIndex}
	for range r.ReadUint(MaxStampCount) {
		stamp := Stamp{Index: previous.Index + readEventIndex(r), Time: previous.Time + readClassTime(r)}
		if stamp.Index <= previous.Index || stamp.Time == 0 || stamp.Time > maxTime {
			r.Fail()
		}
		stamps.Recent, previous = append(stamps.Recent, stamp), stamp
	}
	stamps.Index = previous.Index
	return &StampingState{
		Head: head, Stamps: stamps, Claim: claim, IsScheduled: flags&scheduledFlag != 0, HeardSlots: SlotSet(flags &^ (1 | scheduledFlag)),
		IsEncoder: isEncoder,
	}
}
