package selection

// IsPrimaryFull reports whether this node waits for media at a primary that answers, but has no CPU time for it.
func (s *Selector) IsPrimaryFull() bool {
	return s.primary != nil && s.primary.defects&(isFull|isDown) == isFull
}

// CanDialsWait reports whether the primary works and may stay the primary, so that the dials of other nodes are more urgent.
// That includes a full primary, because this node has a position in its list already.
func (s *Selector) CanDialsWait() bool {
	return s.primary != nil && !s.isPrimaryLate && s.primary.defects&(isDown|isInOtherTier|isDraining) == 0
}

// mustWaitAtChallenger reports whether the best other parent is full, and the failed primary has no connection or is a core that
// no longer serves this student. A full parent sends no heartbeats, by which it could otherwise take over. A shorter silence is no
// reason to give up a relay that serves this viewer.
func (s *Selector) mustWaitAtChallenger() bool {
	return s.challenger.defects&isFull != 0 && (!s.primary.observed.IsOpen || s.primary.Tier != s.conditions.Tier)
}

// isTrialFutile reports whether the primary is only late for its overload, and the challenger would make this viewer wait. The trials
// of a late relay's viewers would then overload the other relay too.
func (s *Selector) isTrialFutile() bool {
	return s.challenger != nil && s.challenger.defects&isFull != 0 && s.primary.observed.State.IsOverloaded && s.primary.defects < isDown
}
