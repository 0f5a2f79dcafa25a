package wire

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// StartKind says what a Start states.
type StartKind uint32

// Kinds of a Start, in ascending order of precedence within an epoch.
const (
	// StartAbsent states that the class had not started when Session took Epoch, and so voids the start of a replaced session.
	StartAbsent StartKind = iota
	// StartAfterBoardChange follows an unanswered page turn or erasure. Only its own session can commit it.
	StartAfterBoardChange
	// StartUnconditional may be committed by a core.
	StartUnconditional
	startKindCount
)

// Start is the content of an AttestationStart.
type Start struct {
	Epoch   class.EventIndex
	Kind    StartKind
	Session uint64
	// Index is the last event that the teacher knew at the start. An earlier state can have a page that students must not see.
	Index class.EventIndex
}

// NewStartAttestation returns start without a signature.
func NewStartAttestation(start Start) Attestation {
	version := uint32(start.Epoch)*uint32(startKindCount) + uint32(start.Kind)
	return Attestation{Kind: AttestationStart, Version: version, Value: codec.AppendUint(codec.AppendUint(nil, start.Session), start.Index)}
}

// GetStart decodes the AttestationStart. The result is zero if there is none.
func (a *Attestations) GetStart() Start {
	version, reader := a[AttestationStart].Version, codec.NewReader(a[AttestationStart].Value)
	return Start{
		Epoch: class.EventIndex(version / uint32(startKindCount)), Kind: StartKind(version) % startKindCount,
		Session: reader.ReadUint(math.MaxUint64), Index: class.EventIndex(reader.ReadUint(math.MaxUint32)),
	}
}
