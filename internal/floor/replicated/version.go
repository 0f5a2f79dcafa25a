package replicated

// Version is the position in the log of one part of a state machine: a class, or the directory.
type Version struct {
	// ChangedIndex is the last entry that changed the part.
	ChangedIndex uint64
	// RestoredIndex is the last entry in the snapshot from which the part was restored, or 0.
	RestoredIndex uint64
}

// NewRestoredVersion returns the Version of a part whose snapshot ends with the entry at index.
func NewRestoredVersion(index uint64) Version {
	return Version{ChangedIndex: index, RestoredIndex: index}
}

// AdmitEntry reports whether the part lacks the entry at index, and if so records the change.
func (v *Version) AdmitEntry(index uint64) bool {
	if index <= v.RestoredIndex {
		return false
	}
	v.ChangedIndex = index
	return true
}
