package floor

import "zuhra.academy/classroom/internal/link"

// LogEpochTermCount is the number of Raft terms in a link.LogEpoch.
const LogEpochTermCount = 1 << 32

// GetLogEpoch returns the epoch of a Raft term.
func GetLogEpoch(term uint64) link.LogEpoch { return link.LogEpoch(term / LogEpochTermCount) }
