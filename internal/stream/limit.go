package stream

const (
	// parityPerSource is the long-term limit of parity shards for each source shard. 40% loss needs 1.1.
	parityPerSource = 1.5
	// parityBurst covers the repairs during an outage of a few seconds.
	parityBurst = 512
)

// parityLimit keeps a peer that reports everything missing from multiplying its stream. Deadlines alone
// allowed 13 times the bytes. The zero value has its whole burst.
type parityLimit struct {
	debt float32
}

// admitShard accounts for a shard and reports whether it may be sent. A source shard always may.
func (l *parityLimit) admitShard(isParity bool) bool {
	switch {
	case !isParity:
		l.debt = max(l.debt-parityPerSource, 0)
	case l.debt >= parityBurst:
		return false
	default:
		l.debt++
	}
	return true
}
