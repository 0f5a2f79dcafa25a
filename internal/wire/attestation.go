package wire

import (
	"math"
	"time"

	"zuhra.academy/classroom/internal/codec"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ChunkAttestation carries an Attestation in either direction.
const ChunkAttestation ChunkKind = 21

// AttestationKind says what an Attestation states.
type AttestationKind uint8

// Kinds of attestations.
const (
	// AttestationCores has a generation as its version, and that generation's cores as its value.
	AttestationCores AttestationKind = iota
	// AttestationStart has the version 1, and states that the teacher has started a scheduled class.
	AttestationStart
	// AttestationSeal has an epoch as its version, and a ChunkStamping with that epoch's sealed stamps as its value.
	AttestationSeal
	// AttestationGap states that a relay could not report its students. Its value is the period's start, and its version the
	// period's end, both in seconds of class time.
	AttestationGap
	AttestationKindCount
)

// Attestation is a node's signed statement about a class, which media needs also without floor control. Every node and
// client keeps the highest Version of each Kind and passes it on, so it crosses partitions and outlives restarts.
type Attestation struct {
	Kind      AttestationKind
	Version   uint32
	Value     []byte
	Signature uint64
}

// Attestations is indexed by kind. An element with Version 0 is absent.
type Attestations [AttestationKindCount]Attestation

// AppendAttestation appends a ChunkAttestation.
func AppendAttestation(dst []byte, a *Attestation) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkAttestation), byte(a.Kind)), a.Version)
	return codec.AppendUint(codec.AppendBytes(dst, a.Value), a.Signature)
}

func readAttestation(r *codec.Reader) Attestation {
	return Attestation{
		Kind: AttestationKind(r.ReadUint(uint64(AttestationKindCount - 1))), Version: uint32(r.ReadUint(math.MaxUint32)),
		Value: r.ReadBytes(MaxBodySize), Signature: r.ReadUint(math.MaxUint64),
	}
}

// FindAttestation returns the first attestation of kind in datagram, which it aliases, or nil.
func FindAttestation(datagram []byte, kind AttestationKind) *Attestation {
	_, reader, err := ReadHeader(datagram)
	var chunk Chunk
	var audio AudioContext
	for err == nil && reader.Len() > 0 {
		audio.ReadChunk(&reader, &chunk)
		if err = reader.Err(); err == nil && chunk.Kind == ChunkAttestation && chunk.Attestation.Kind == kind {
			return &chunk.Attestation
		}
	}
	return nil
}

// NewCoresAttestation returns change without a signature.
func NewCoresAttestation(change link.CoreChange) Attestation {
	attestation := Attestation{Kind: AttestationCores, Version: change.Generation}
	for _, core := range change.Cores {
		attestation.Value = codec.AppendUint(attestation.Value, core)
	}
	return attestation
}

// DecodeCoreChange decodes an AttestationCores of the class of route.
func (a *Attestation) DecodeCoreChange(route link.ClassRoute) link.CoreChange {
	reader, change := codec.NewReader(a.Value), link.CoreChange{Class: route.ID, Generation: a.Version}
	for index := range change.Cores {
		change.Cores[index] = link.NodeID(reader.ReadUint(math.MaxUint16))
	}
	return change
}

// NewSealAttestation returns sealed stamps without a signature.
func NewSealAttestation(stamps *Stamps) Attestation {
	value := AppendStampingState(nil, &StampingState{Stamps: *stamps})
	return Attestation{Kind: AttestationSeal, Version: uint32(stamps.Epoch), Value: value}
}

// DecodeStamps decodes an AttestationSeal.
func (a *Attestation) DecodeStamps() *Stamps {
	reader := codec.NewReader(a.Value)
	reader.ReadByteValue()
	return &readStampingState(&reader).Stamps
}

// NewGapAttestation returns the period from start to end without a signature.
func NewGapAttestation(start, end timeline.ClassTime) Attestation {
	getSeconds := func(classTime timeline.ClassTime) uint32 { return uint32(max(classTime.Sub(0), 0) / time.Second) }
	return Attestation{Kind: AttestationGap, Version: getSeconds(end), Value: codec.AppendUint(nil, getSeconds(start))}
}

// DecodeGap decodes an AttestationGap.
func (a *Attestation) DecodeGap() (start, end timeline.ClassTime) {
	reader := codec.NewReader(a.Value)
	return start.Add(time.Duration(reader.ReadUint(math.MaxUint32)) * time.Second), end.Add(time.Duration(a.Version) * time.Second)
}
