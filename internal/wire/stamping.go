package wire

import (
	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/timeline"
)

// Kinds of the chunks of package stamping. Each holds the whole of a value, so the newest copy applies.
const (
	// ChunkHead carries a Head from a core to the teacher or to another core.
	ChunkHead ChunkKind = iota + 20
	// ChunkStamps carries Stamps from the teacher or a core to a core.
	ChunkStamps
)

// MaxStampCount bounds Stamps.Recent.
const MaxStampCount = 64

// Head describes a class's committed events through Index. The highest Index applies.
type Head struct {
	Epoch class.Epoch
	Index class.EventIndex
	// No event after LastRelease, through Index, ends a grant.
	LastRelease class.EventIndex
	// The events through FinalIndex, and possibly more, have final stamps.
	FinalIndex class.EventIndex
}

// Watermark is the holder's promise that no event after Mark that ends a grant gets a stamp before Time.
// Mark is at least the holder's epoch, and before the next one.
type Watermark struct {
	Time timeline.ClassTime
	Mark class.EventIndex
}

// Stamp gives Time to every event through Index that has no stamp yet.
type Stamp struct {
	Index class.EventIndex
	Time  timeline.ClassTime
}

// Stamps is the state of the holder of Epoch, which is 0 for a session that has held none.
type Stamps struct {
	Epoch     class.EventIndex
	Watermark Watermark
	// Recent holds the stamps of the events after FinalIndex, in ascending order. It is empty only if Epoch is 0.
	FinalIndex class.EventIndex
	Recent     []Stamp
	// IsClaiming is set by a teacher who asks for the epoch after PreviousEpoch.
	IsClaiming    bool
	PreviousEpoch class.EventIndex
}

// GetIndex returns the last event that the holder has stamped.
func (s *Stamps) GetIndex() class.EventIndex {
	if len(s.Recent) == 0 {
		return 0
	}
	return s.Recent[len(s.Recent)-1].Index
}

// AppendHead appends a ChunkHead.
func AppendHead(dst []byte, head *Head) []byte {
	dst = class.AppendEpoch(append(dst, byte(ChunkHead)), &head.Epoch)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, head.Index), head.LastRelease), head.FinalIndex)
}

func readHead(r *codec.Reader) Head {
	return Head{Epoch: class.ReadEpoch(r), Index: readEventIndex(r), LastRelease: readEventIndex(r), FinalIndex: readEventIndex(r)}
}

func appendWatermark(dst []byte, watermark Watermark) []byte {
	return codec.AppendUint(codec.AppendUint(dst, watermark.Time), watermark.Mark)
}

func readWatermark(r *codec.Reader) Watermark {
	return Watermark{Time: readClassTime(r), Mark: readEventIndex(r)}
}

// AppendStamps appends a ChunkStamps. Each of the recent stamps is relative to the one before it.
func AppendStamps(dst []byte, stamps *Stamps) []byte {
	dst = appendWatermark(codec.AppendUint(append(dst, byte(ChunkStamps)), stamps.Epoch), stamps.Watermark)
	dst = codec.AppendUint(append(dst, packFlags(stamps.IsClaiming)), stamps.PreviousEpoch)
	dst = codec.AppendUint(codec.AppendUint(dst, stamps.FinalIndex), len(stamps.Recent))
	previous := Stamp{Index: stamps.FinalIndex}
	for _, stamp := range stamps.Recent {
		dst = codec.AppendUint(codec.AppendUint(dst, stamp.Index-previous.Index), stamp.Time-previous.Time)
		previous = stamp
	}
	return dst
}

func readStamps(r *codec.Reader) Stamps {
	stamps := Stamps{Epoch: readEventIndex(r), Watermark: readWatermark(r)}
	stamps.IsClaiming, stamps.PreviousEpoch, stamps.FinalIndex = r.ReadUint(1) == 1, readEventIndex(r), readEventIndex(r)
	previous := Stamp{Index: stamps.FinalIndex}
	for range r.ReadUint(MaxStampCount) {
		stamp := Stamp{Index: previous.Index + readEventIndex(r), Time: previous.Time + readClassTime(r)}
		if stamp.Index <= previous.Index || stamp.Time == 0 || stamp.Time > maxTime {
			r.Fail()
		}
		stamps.Recent, previous = append(stamps.Recent, stamp), stamp
	}
	return stamps
}
