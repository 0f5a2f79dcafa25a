package stream

import (
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

// The students of one school have several parents, and one that serves few of them has too little evidence to find their shared line.
// It would take all that the others give up. So each student tells its active parents the bound that its other parents report.

// getForeignBound returns wire.Subscription.PrefixKbps for this source.
func (s *Source) getForeignBound() (kbps uint32) {
	if !s.demand.Active {
		return 0
	}
	for _, other := range s.upstream.sources {
		if other != s && other.prefixKbps != 0 && (kbps == 0 || other.prefixKbps < kbps) {
			kbps = other.prefixKbps
		}
	}
	return kbps
}

// isSimilarBound reports whether two bounds differ by at most an eighth, which is not worth a subscription.
func isSimilarBound(a, b uint32) bool { return max(a, b)-min(a, b) <= min(a, b)/8 }

// SetForeignBound applies the bound that the subscriber's other parents have found.
func (s *Session) SetForeignBound(now timeline.Instant, subscription *wire.Subscription) {
	s.Path.SetForeignBound(now, congestion.Rate(subscription.PrefixKbps)*congestion.Kbps)
}
