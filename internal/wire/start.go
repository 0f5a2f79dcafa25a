package wire

import (
	"math"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/codec"
)

// Start is the content of an AttestationStart. It lets a scheduled class begin while floor control cannot commit class.EventStart.
type Start struct {
	// HasStarted is false if the class had not started when Session took Epoch. That voids the start of a replaced session.
	HasStarted bool
	Epoch      class.EventIndex
	Session    uint64
	// Index is the last event that the teacher knew at the start. In an earlier state, Page can have a slide that students must not see.
	Index class.EventIndex
	// Page is what the class shows from the state with Index until class.EventStart.
	Page class.FirstPage
}

// NewStartAttestation returns start without a signature. Within an epoch, a start replaces the statement that there was none.
func NewStartAttestation(start Start) Attestation {
	version, page := 2*uint32(start.Epoch), uint32(0)
	if start.HasStarted {
		version++
	}
	if start.Page.IsNamed {
		page = uint32(min(start.Page.Index, class.NoPage)) + 1
	}
	value := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, start.Session), start.Index), page)
	return Attestation{Kind: AttestationStart, Version: version, Value: value}
}

// GetStart decodes the AttestationStart. The result is zero if there is none.
func (a *Attestations) GetStart() Start {
	version, reader := a[AttestationStart].Version, codec.NewReader(a[AttestationStart].Value)
	start := Start{
		HasStarted: version%2 == 1, Epoch: class.EventIndex(version / 2),
		Session: reader.ReadUint(math.MaxUint64), Index: class.EventIndex(reader.ReadUint(math.MaxUint32)),
	}
	if page := reader.ReadUint(class.NoPage + 1); page > 0 {
		start.Page = class.FirstPage{IsNamed: true, Index: uint16(page - 1)}
	}
	return start
}
