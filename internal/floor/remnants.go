package floor

// recordRemnant follows a command for state in the entry at index.
func (s *Shard) recordRemnant(index uint64, state *classState, command *Command) {
	if state.firstFile >= FirstAuditFile && (command.User != "" || command.Visits != nil) {
		s.remnantIndex = index
	}
}

// GetRemnantIndex implements StateMachine. A deletion itself requires a snapshot, so only later entries count.
func (s *Shard) GetRemnantIndex() uint64 { return s.remnantIndex }
