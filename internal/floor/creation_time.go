package floor

// maxCreationSkewSeconds covers a creation's wait for its commit, and ordinary differences between wall clocks.
const maxCreationSkewSeconds = 60

// selectCreationTime returns the time that a gateway has proposed, unless the replicas' clocks contradict it. Attendance, retention
// and the audit count from it.
func (c Conditions) selectCreationTime(proposedUnixSeconds uint32) uint32 {
	isPlausible := proposedUnixSeconds+maxCreationSkewSeconds >= c.UnixSeconds &&
		proposedUnixSeconds <= max(c.UnixSeconds, c.MaxUnixSeconds)+maxCreationSkewSeconds
	if isPlausible || c.UnixSeconds == 0 || !c.HasRules(RulesOfFormat5) {
		return proposedUnixSeconds
	}
	return c.UnixSeconds
}
