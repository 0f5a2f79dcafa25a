package floor

import (
	"maps"
	"slices"

	"zuhra.academy/classroom/internal/class"
)

// ArchiveVersion describes an archived class after the entry at Index. Replicas with an equal Index must have equal files.
type ArchiveVersion struct {
	Class      class.ID `cbor:"1,keyasint"`
	Index      uint64   `cbor:"2,keyasint"`
	FirstFile  FileID   `cbor:"3,keyasint,omitempty"`
	AuditCount uint32   `cbor:"4,keyasint,omitempty"`
}

// ListArchivedClasses returns the archived classes in ascending order.
func (s *Shard) ListArchivedClasses() []class.ID { return slices.Sorted(maps.Keys(s.archives)) }

// GetArchiveVersion returns the Index 0 unless the class id is archived.
func (s *Shard) GetArchiveVersion(id class.ID) ArchiveVersion {
	archived := s.archives[id]
	return ArchiveVersion{Class: id, Index: archived.version.ChangedIndex, FirstFile: archived.firstFile, AuditCount: archived.auditCount}
}
