// Package tombstone holds the record of all erasures and deletions. The record is a set that only grows. The directory assigns the IDs,
// and floor nodes and gateways keep copies that no restore replaces, so that the union of any copies is a valid record too.
//
// A tombstone never selects data by a date. It names class IDs, each of which has only one history, or log epochs that had ended.
package tombstone

import (
	"crypto/sha256"
	"fmt"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
)

// ID exceeds that of every tombstone which the directory had at the time. Its high 32 bits are at least the directory's log epoch, so
// two histories of the directory assign different IDs.
type ID uint64

// Kind discriminates Tombstone. The values are part of the disk format.
type Kind uint8

// Kinds of tombstones.
const (
	// KindEnd says that Classes had ended, so that a KindErasure with a higher ID covers them.
	KindEnd Kind = iota + 1
	// KindErasure erases Student from every class that had ended, or from those of Course, which Classes then lists. It also covers the
	// classes that a rollback had dropped from the directory, which are from earlier log epochs than ShardEpochs.
	KindErasure
	// KindClassErasure erases Student from Classes.
	KindClassErasure
	// KindRedaction adds Voices and Names to the settings of the recording of Classes.
	KindRedaction
	// KindClassDeletion deletes Classes with their recordings, and KindRecordingDeletion only the recordings.
	KindClassDeletion
	KindRecordingDeletion
	// KindClassUndeletion revokes the deletions of Classes up to Through, except for the recordings. KindRecordingUndeletion revokes
	// them for the recordings.
	KindClassUndeletion
	KindRecordingUndeletion
)

// Digest identifies a student without the ID.
type Digest = [sha256.Size]byte

// AllClasses is the class of a Digest that is the same in every class.
const AllClasses class.ID = 0

// ComputeDigest returns the digest of user in the class id.
func ComputeDigest(id class.ID, user class.UserID) Digest {
	return sha256.Sum256(fmt.Append(nil, id, "/", user))
}

// Tombstone is one element of a Set. It is never modified.
type Tombstone struct {
	ID      ID         `cbor:"1,keyasint,omitempty"`
	Kind    Kind       `cbor:"2,keyasint"`
	Classes []class.ID `cbor:"3,keyasint,omitempty"`
	// Student is the digest for AllClasses, or for the only element of Classes.
	Student Digest `cbor:"4,keyasint,omitzero"`
	Course  string `cbor:"5,keyasint,omitempty"`
	// ShardEpochs holds the log epoch of each shard at a KindErasure.
	ShardEpochs []link.LogEpoch `cbor:"6,keyasint,omitempty"`
	// LogEpoch is that in which a KindClassErasure, or a KindErasure with Cutoff, was carried out.
	LogEpoch link.LogEpoch `cbor:"7,keyasint,omitempty"`
	// Cutoff, if set, spares the student's later data.
	Cutoff *Cutoff `cbor:"8,keyasint,omitzero"`
	// Voices and Names hold hashes, as recording.AddUser makes them.
	Voices  []class.UserID `cbor:"9,keyasint,omitempty"`
	Names   []class.UserID `cbor:"10,keyasint,omitempty"`
	Through ID             `cbor:"11,keyasint,omitempty"`
}

// Cutoff limits an erasure from a lesson that had not started, to which the student can return. It also limits every erasure from before
// disk format 10, when a restore could give a class ID a second history.
type Cutoff struct {
	// Generation and VisitsThrough are as in floor.ErasureCutoff.
	Generation    replicated.Generation `cbor:"1,keyasint,omitempty"`
	VisitsThrough timeline.ClassTime    `cbor:"2,keyasint,omitempty"`
	// UnixSeconds is the time of an erasure from before disk format 10, and otherwise 0.
	UnixSeconds uint32 `cbor:"3,keyasint,omitempty"`
}

// GetLogEpoch returns the log epoch of shard in which the erasure t was carried out. In any other, a rollback may have undone it.
func (t *Tombstone) GetLogEpoch(shard uint8) link.LogEpoch {
	if t.Cutoff == nil && int(shard) < len(t.ShardEpochs) {
		return t.ShardEpochs[shard]
	}
	return t.LogEpoch
}

// Class is what the directory knows about a class that an erasure may cover.
type Class struct {
	Route  link.ClassRoute
	Course string
	// LastID is that of the directory's newest tombstone at the creation of the class.
	LastID ID
}

// coversLostClass reports whether the KindErasure t follows the end of the log epoch of c. Log epochs follow the wall clocks, which can
// be wrong, so a class that was created after t is never covered.
func (t *Tombstone) coversLostClass(c *Class) bool {
	route := &c.Route
	isEarlier := int(route.Shard) < len(t.ShardEpochs) && route.LogEpoch < t.ShardEpochs[route.Shard] && c.LastID < t.ID
	if t.Cutoff != nil {
		isEarlier = isEarlier && route.StartUnixSeconds != 0 && route.StartUnixSeconds <= t.Cutoff.UnixSeconds
	}
	return isEarlier && (t.Course == "" || t.Course == c.Course)
}
