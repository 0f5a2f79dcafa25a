package stream

// parityAllowance bounds a link's parity shards: perSource for each source shard in the long term, after a burst.
type parityAllowance struct{ perSource, burst float32 }

var (
	// A person's link with 40% loss needs 1.1 for each source shard. The burst covers an outage of a few seconds.
	personParity = parityAllowance{perSource: 1.5, burst: 512}
	// A link between nodes is not paced, so only this keeps its repairs from multiplying the load on a full interface.
	nodeParity = parityAllowance{perSource: 1.2, burst: 96}
)

// parityLimit keeps a peer that reports everything missing from multiplying its stream. Deadlines alone
// allowed 13 times the bytes. The zero value has its whole burst.
type parityLimit struct {
	debt float32
	// hasRefused is set once a parity shard has been refused.
	hasRefused bool
}

// admitShard accounts for a shard and reports whether it may be sent. A source shard always may.
func (l *parityLimit) admitShard(isParity bool, allowance parityAllowance) bool {
	switch {
	case !isParity:
		l.debt = max(l.debt-allowance.perSource, 0)
	case l.debt >= allowance.burst:
		l.hasRefused = true
		return false
	default:
		l.debt++
	}
	return true
}

func (s *Session) getParityAllowance() parityAllowance {
	if s.Policy.IsProvisioned {
		return nodeParity
	}
	return personParity
}

// TakeParityRefusal reports whether the session has wanted more parity than its allowance since the last call.
func (s *Session) TakeParityRefusal() bool {
	hasRefused := s.parityLimit.hasRefused
	s.parityLimit.hasRefused = false
	return hasRefused
}
