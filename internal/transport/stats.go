package transport

import (
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/transport/udp"
)

// DropReason says why a packet, a datagram or a posted function was discarded.
type DropReason uint8

// Drop reasons.
const (
	// DropMalformed is a packet that is not well-formed STUN, DTLS or RTP.
	DropMalformed DropReason = iota
	// DropUnknownPeer is DTLS or SRTP that belongs to no session.
	DropUnknownPeer
	// DropNotOpen is SRTP that arrived before the keys, or a send on a connection that is not open.
	DropNotOpen
	// DropBadTicket is a STUN request whose ticket ServerConfig.OpenTicket refused.
	DropBadTicket
	// DropUnauthenticated is a packet with a wrong STUN integrity, authentication tag or SSRC.
	DropUnauthenticated
	// DropReplayed is SRTP that was already received or is older than the replay window.
	DropReplayed
	// DropSessionLimit is a STUN request of a ticket holder who has too many sessions.
	DropSessionLimit
	// DropHandshakeLimit is DTLS that found the handshake pool or its handshake's queue full, or a student's first
	// STUN request that found the backlog full, and was answered with a retry delay.
	DropHandshakeLimit
	// DropAmplificationLimit is a DTLS flight withheld from an address that has not proved itself.
	DropAmplificationLimit
	// DropBadSize is a datagram to send that is empty or larger than link.LargeDatagramSize.
	DropBadSize
	// DropInboxFull is a posted function, or a packet from another worker, that found the inbox full.
	DropInboxFull
	// DropStaleInput is a packet from an unknown address, in a receive queue that has not drained for udp.MaxInputDelay.
	DropStaleInput
	// DropReasonCount is the number of reasons.
	DropReasonCount
)

var dropReasonNames = [DropReasonCount]string{
	"malformed", "unknown_peer", "not_open", "bad_ticket", "unauthenticated", "replayed", "session_limit",
	"handshake_limit", "amplification_limit", "bad_size", "inbox_full", "stale_input",
}

// String returns the reason as a metric label.
func (r DropReason) String() string { return dropReasonNames[r] }

// LagBucketCount is the number of buckets in Stats.LagCounts.
const LagBucketCount = 14

// GetLagBound returns the exclusive upper bound of a bucket of Stats.LagCounts: 125 µs, doubling with
// each index. The last bucket also holds everything above its bound.
func GetLagBound(index int) time.Duration { return 125 * time.Microsecond << index }

// Stats describes a loop, or the sum of a server's loops. Counters start when the loop is created.
type Stats struct {
	UDP udp.Stats
	// ConnectionCount is the current number of connections, including those being set up.
	ConnectionCount int
	// CompletedHandshakes and FailedHandshakes count set-ups that ended in and without HandleOpen.
	CompletedHandshakes, FailedHandshakes uint64
	// LocalDialErrors counts dials that failed on this host, for example at the file limit.
	LocalDialErrors uint64
	// Migrations counts changes of a peer's address.
	Migrations uint64
	// ForwardedPackets counts packets passed to the worker that owns their session.
	ForwardedPackets uint64
	// BusyMicroseconds is the time not spent waiting for a packet or a deadline, or that whose CPU quota was used if that is longer.
	BusyMicroseconds uint64
	Drops            [DropReasonCount]uint64
	// LagCounts is a histogram of how long after its deadline each due Advance was called.
	LagCounts [LagBucketCount]uint64
}

// Add adds other to s.
func (s *Stats) Add(other *Stats) {
	s.UDP.Add(other.UDP)
	s.ConnectionCount += other.ConnectionCount
	s.CompletedHandshakes += other.CompletedHandshakes
	s.FailedHandshakes += other.FailedHandshakes
	s.LocalDialErrors += other.LocalDialErrors
	s.Migrations += other.Migrations
	s.BusyMicroseconds += other.BusyMicroseconds
	s.ForwardedPackets += other.ForwardedPackets
	for reason := range s.Drops {
		s.Drops[reason] += other.Drops[reason]
	}
	for index := range s.LagCounts {
		s.LagCounts[index] += other.LagCounts[index]
	}
}

type counters struct {
	busyMicroseconds                                       atomic.Uint64
	connectionCount, maxLag                                atomic.Int64
	completedHandshakes, failedHandshakes, localDialErrors atomic.Uint64
	migrations, forwardedPackets                           atomic.Uint64
	drops                                                  [DropReasonCount]atomic.Uint64
	lagCounts                                              [LagBucketCount]atomic.Uint64
}

func (l *Loop) countDrop(reason DropReason) { l.counters.drops[reason].Add(1) }

func (l *Loop) recordLag(lag time.Duration) {
	index := 0
	for index < LagBucketCount-1 && lag >= GetLagBound(index) {
		index++
	}
	l.counters.lagCounts[index].Add(1)
	if int64(lag) > l.counters.maxLag.Load() {
		l.counters.maxLag.Store(int64(lag))
	}
}

// TakeMaxLag returns the largest timer lag since the previous call. Any goroutine may call it.
func (l *Loop) TakeMaxLag() time.Duration { return time.Duration(l.counters.maxLag.Swap(0)) }

// GetStats returns the loop's counters. Any goroutine may call it.
func (l *Loop) GetStats() Stats {
	c := &l.counters
	stats := Stats{
		UDP:                 l.poller.GetStats(),
		ConnectionCount:     int(c.connectionCount.Load()),
		CompletedHandshakes: c.completedHandshakes.Load(),
		FailedHandshakes:    c.failedHandshakes.Load(),
		LocalDialErrors:     c.localDialErrors.Load(),
		BusyMicroseconds:    c.busyMicroseconds.Load(),
		Migrations:          c.migrations.Load(),
		ForwardedPackets:    c.forwardedPackets.Load(),
	}
	for reason := range stats.Drops {
		stats.Drops[reason] = c.drops[reason].Load()
	}
	for index := range stats.LagCounts {
		stats.LagCounts[index] = c.lagCounts[index].Load()
	}
	return stats
}
