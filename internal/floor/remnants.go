package floor

// recordRemnant follows a command for state in the entry at index.
func (s *Shard) recordRemnant(index uint64, state *classState, command *Command) {
	if state.firstFile >= FirstAuditFile && (command.User != "" || command.Visits != nil) {
		s.remnantIndex = index
	}
}

// GetRemnantIndex returns the index of the last entry that can hold personal data of a class that was already deleted.
func (s *Shard) GetRemnantIndex() uint64 { return s.remnantIndex }
