package tombstone

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"zuhra.academy/classroom/internal/class"
	"zuhra.academy/classroom/internal/floor/replicated"
)

// maxPageSize bounds the estimated encoding of a page.
const maxPageSize = 64 << 10

// Set is a set of tombstones. The zero value is empty.
type Set struct {
	// all is in ascending order of ID.
	all    []*Tombstone
	digest uint64
	// erasures holds every KindErasure, and byClass every other tombstone but KindEnd under each of its classes.
	erasures []*Tombstone
	byClass  map[class.ID][]*Tombstone
	// endIDs has the lowest KindEnd of each class, and lastEndID the highest of all.
	endIDs    map[class.ID]ID
	lastEndID ID
	// idByContent has the highest ID for each result of hashContent.
	idByContent map[Digest]ID
}

func hashContent(t Tombstone) Digest {
	t.ID = 0
	return sha256.Sum256(replicated.Encode(&t))
}

func (s *Set) findIndex(id ID) (index int, isFound bool) {
	return slices.BinarySearchFunc(s.all, id, func(t *Tombstone, id ID) int { return cmp.Compare(t.ID, id) })
}

// Add adds the elements of tombstones whose IDs s lacks, and returns them. It retains them.
func (s *Set) Add(tombstones ...*Tombstone) (added []*Tombstone) {
	if s.byClass == nil {
		s.byClass, s.endIDs, s.idByContent = map[class.ID][]*Tombstone{}, map[class.ID]ID{}, map[Digest]ID{}
	}
	for _, t := range tombstones {
		if t == nil || t.ID == 0 {
			continue
		}
		if index, isFound := s.findIndex(t.ID); !isFound {
			s.all, added = slices.Insert(s.all, index, t), append(added, t)
			s.indexTombstone(t)
		}
	}
	return added
}

func (s *Set) indexTombstone(t *Tombstone) {
	content := hashContent(*t)
	s.idByContent[content] = max(s.idByContent[content], t.ID)
	idHash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(t.ID)))
	s.digest += binary.BigEndian.Uint64(idHash[:])
	if t.Kind == KindErasure {
		s.erasures = append(s.erasures, t)
	}
	if t.Kind == KindEnd {
		s.lastEndID = max(s.lastEndID, t.ID)
	}
	for _, id := range t.Classes {
		if t.Kind == KindEnd {
			s.endIDs[id] = min(cmp.Or(s.endIDs[id], t.ID), t.ID)
		} else {
			s.byClass[id] = append(s.byClass[id], t)
		}
	}
}

// GetDigest is equal for sets with the same IDs.
func (s *Set) GetDigest() uint64 { return s.digest }

// GetLastID returns the highest ID, or 0.
func (s *Set) GetLastID() ID {
	if len(s.all) == 0 {
		return 0
	}
	return s.all[len(s.all)-1].ID
}

// ListAfter returns the tombstones with higher IDs than after, in ascending order. The result aliases s, and the next Add changes it.
func (s *Set) ListAfter(after ID) []*Tombstone {
	index, isFound := s.findIndex(after)
	if isFound {
		index++
	}
	return s.all[index:]
}

// HasEquivalent reports whether adding t with a new ID would select no further data. t is no deletion, because an undeletion can have
// revoked an equal one.
func (s *Set) HasEquivalent(t *Tombstone) bool {
	id := s.idByContent[hashContent(*t)]
	return id != 0 && (!t.coversEndedClasses() || id > s.lastEndID)
}

func (t *Tombstone) coversEndedClasses() bool {
	return t.Kind == KindErasure && t.Course == "" && t.Cutoff == nil
}

// HasEnd reports whether a KindEnd lists the class id.
func (s *Set) HasEnd(id class.ID) bool { return s.endIDs[id] != 0 }

// ListErasures returns the erasures that cover c, in ascending order of ID.
func (s *Set) ListErasures(c Class) (erasures []*Tombstone) {
	endID := s.endIDs[c.Route.ID]
	for _, t := range s.erasures {
		if t.coversEndedClasses() && endID != 0 && endID < t.ID || t.coversLostClass(&c) {
			erasures = append(erasures, t)
		}
	}
	for _, t := range s.byClass[c.Route.ID] {
		if t.Kind == KindErasure || t.Kind == KindClassErasure {
			erasures = append(erasures, t)
		}
	}
	slices.SortFunc(erasures, func(a, b *Tombstone) int { return cmp.Compare(a.ID, b.ID) })
	return slices.Compact(erasures)
}

// Removals is what the tombstones of one class remove from its record in the directory.
type Removals struct {
	// ClassDeletionID and RecordingDeletionID are those of the newest deletions, or 0 if those are revoked.
	ClassDeletionID, RecordingDeletionID ID
	// HasDeletions is set even if every deletion is revoked.
	HasDeletions  bool
	Voices, Names []class.UserID
}

// GetRemovals returns the removals from the class id. They do not depend on the order in which s has got its tombstones.
func (s *Set) GetRemovals(id class.ID) (r Removals) {
	var classThrough, recordingThrough ID
	for _, t := range s.byClass[id] {
		switch t.Kind {
		case KindClassDeletion:
			r.ClassDeletionID, r.RecordingDeletionID = max(r.ClassDeletionID, t.ID), max(r.RecordingDeletionID, t.ID)
		case KindRecordingDeletion:
			r.RecordingDeletionID = max(r.RecordingDeletionID, t.ID)
		case KindClassUndeletion:
			classThrough = max(classThrough, t.Through)
		case KindRecordingUndeletion:
			recordingThrough = max(recordingThrough, t.Through)
		default:
			r.Voices, r.Names = append(r.Voices, t.Voices...), append(r.Names, t.Names...)
		}
	}
	r.HasDeletions = r.RecordingDeletionID != 0
	if r.ClassDeletionID <= classThrough {
		r.ClassDeletionID = 0
	}
	if r.RecordingDeletionID <= recordingThrough {
		r.RecordingDeletionID = 0
	}
	slices.Sort(r.Voices)
	slices.Sort(r.Names)
	return r
}

// TakePage returns a prefix of tombstones that fits in one message. It is empty only if tombstones is.
func TakePage(tombstones []*Tombstone) []*Tombstone {
	size := 0
	for index, t := range tombstones {
		size += 64 + len(t.Course) + 5*(len(t.Classes)+len(t.ShardEpochs)) + 48*(len(t.Voices)+len(t.Names))
		if size > maxPageSize && index > 0 {
			return tombstones[:index]
		}
	}
	return tombstones
}

// Request is a step in making two sets equal. The directory and every copy answer it alike.
type Request struct {
	// Added holds tombstones that the receiver may lack.
	Added []*Tombstone `cbor:"1,keyasint,omitempty"`
	// ReadsPage asks for the first tombstones that follow After.
	ReadsPage bool `cbor:"2,keyasint,omitempty"`
	After     ID   `cbor:"3,keyasint,omitempty"`
	// IsComplete says that the receiver has been sent every tombstone that an erasure or a deletion has acknowledged.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
}

// Reply describes a set after a Request.
type Reply struct {
	Digest uint64       `cbor:"1,keyasint,omitempty"`
	LastID ID           `cbor:"2,keyasint,omitempty"`
	Page   []*Tombstone `cbor:"3,keyasint,omitempty"`
	// IsComplete is unset for a new or lost copy, and for the directory after a rollback, until a Request with IsComplete.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
}

// BuildReply answers request, whose tombstones s has.
func (s *Set) BuildReply(request *Request, isComplete bool) Reply {
	reply := Reply{Digest: s.digest, LastID: s.GetLastID(), IsComplete: isComplete}
	if request.ReadsPage {
		reply.Page = slices.Clone(TakePage(s.ListAfter(request.After)))
	}
	return reply
}
