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
	// AttestationCores has a generation as its version, and that generation's cores and the replaced ones as its value.
	AttestationCores AttestationKind = iota
	// AttestationStart states that the teacher has started a scheduled class.
	AttestationStart
	// AttestationSeal has an epoch as its version, and a ChunkStamping with that epoch's sealed stamps as its value.
	AttestationSeal
	// AttestationGap states that a core with the teacher could not report. Its version is the period's end, and its value the
	// period's start, both in seconds of class time, and then the cores that it knows.
	AttestationGap
	// AttestationClock states that a core's class clock has reached its version, in seconds. Only nodes get it.
	AttestationClock
	AttestationKindCount
)

// Attestation is a core's or gateway's signed statement about a class, which media needs also without floor control. Every node and
// client keeps the highest Version of each Kind and passes it on, so it crosses partitions and outlives restarts.
type Attestation struct {
	Kind      AttestationKind
	Version   uint32
	Value     []byte
	Signature string
}

// Attestations is indexed by kind. An element with Version 0 is absent.
type Attestations [AttestationKindCount]Attestation

// AppendAttestation appends a ChunkAttestation.
func AppendAttestation(dst []byte, a *Attestation) []byte {
	dst = codec.AppendUint(append(dst, byte(ChunkAttestation), byte(a.Kind)), a.Version)
	return codec.AppendBytes(codec.AppendBytes(dst, a.Value), a.Signature)
}

func readAttestation(r *codec.Reader) Attestation {
	return Attestation{
		Kind: AttestationKind(r.ReadUint(uint64(AttestationKindCount - 1))), Version: uint32(r.ReadUint(math.MaxUint32)),
		Value: r.ReadBytes(MaxBodySize), Signature: string(r.ReadBytes(link.CoreSignatureSize)),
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

// NewCoresAttestation returns change with its own signature.
func NewCoresAttestation(change link.CoreChange) Attestation {
	value := appendCores(appendCores(nil, change.Cores), change.ReplacedCores)
	return Attestation{Kind: AttestationCores, Version: change.Generation, Value: value, Signature: change.Signature}
}

func appendCores(dst []byte, cores link.Cores) []byte {
	for _, core := range cores {
		dst = codec.AppendUint(dst, core)
	}
	return dst
}

func readCores(reader *codec.Reader) (cores link.Cores) {
	for index := range cores {
		cores[index] = link.NodeID(reader.ReadUint(math.MaxUint16))
	}
	return cores
}

// DecodeCoreChange decodes an AttestationCores of the class of route.
func (a *Attestation) DecodeCoreChange(route link.ClassRoute) link.CoreChange {
	reader := codec.NewReader(a.Value)
	return link.CoreChange{
		Class: route.ID, Generation: a.Version, Cores: readCores(&reader), ReplacedCores: readCores(&reader), Signature: a.Signature,
	}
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

// NewClockAttestation returns the last whole second before classTime, without a signature.
func NewClockAttestation(classTime timeline.ClassTime) Attestation {
	return Attestation{Kind: AttestationClock, Version: uint32(classTime.Sub(0) / time.Second)}
}

// DecodeClassTime decodes an AttestationClock.
func (a *Attestation) DecodeClassTime() timeline.ClassTime {
	return timeline.ClassTime(0).Add(time.Duration(a.Version) * time.Second)
}

// NewGapAttestation returns a period that includes start and end, without a signature.
func NewGapAttestation(start, end timeline.ClassTime, cores link.Cores) Attestation {
	getSeconds := func(classTime timeline.ClassTime) uint32 { return uint32(max(classTime.Sub(0), 0) / time.Second) }
	value := appendCores(codec.AppendUint(nil, getSeconds(start)), cores)
	return Attestation{Kind: AttestationGap, Version: getSeconds(end) + 1, Value: value}
}

// DecodeGap decodes an AttestationGap.
func (a *Attestation) DecodeGap() (start, end timeline.ClassTime, cores link.Cores) {
	reader := codec.NewReader(a.Value)
	start = start.Add(time.Duration(reader.ReadUint(math.MaxUint32)) * time.Second)
	return start, end.Add(time.Duration(a.Version) * time.Second), readCores(&reader)
}
