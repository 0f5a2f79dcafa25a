package stream

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// The interval between MTU probes doubles between these limits.
	minMTUProbeInterval = time.Second
	maxMTUProbeInterval = 10 * time.Minute
	// blackHoleSpan exceeds a tick, so that one lost batch is not taken for a smaller MTU.
	blackHoleSpan = 150 * time.Millisecond
)

// pathMTU discovers, as in RFC 8899, whether a path carries datagrams of link.LargeDatagramSize.
// journal/decisions/datagram-size.md has the gain.
type pathMTU struct {
	probeAt       timeline.Instant
	probeInterval time.Duration
	// lostSince is the send time of the first large packet that was lost after the last delivered one, or 0.
	lostSince timeline.Instant
	isLarge   bool
	// hasLargeBlocks is set while the session may hold a block whose shards need large datagrams.
	hasLargeBlocks bool
}

// recordOutcome takes the outcome of a packet above link.MaxDatagramSize.
func (m *pathMTU) recordOutcome(sentAt timeline.Instant, isDelivered bool) {
	switch {
	case isDelivered:
		*m = pathMTU{isLarge: true, hasLargeBlocks: true}
	case m.lostSince == 0:
		m.lostSince = sentAt
	case sentAt.Sub(m.lostSince) >= blackHoleSpan:
		m.isLarge = false
	}
}

// recordSizeOutcome takes the new state of a packet that was sent whole.
func (s *Session) recordSizeOutcome(packet *sentPacket, state packetState) {
	size, neededHalves := packet.GetDatagramSize(), s.oversize.needsHalves()
	if state != packetOverdue {
		s.oversize.recordOutcome(uint16(size), state == packetDelivered)
	}
	if s.oversize.needsHalves() != neededHalves {
		// The probes of the next size start again at their shortest interval.
		s.mtu = pathMTU{hasLargeBlocks: s.mtu.hasLargeBlocks}
	}
	if s.oversize.needsHalves() && !neededHalves {
		s.Path.ForgetLoss(s.ackedAt)
	}
	if size > link.MaxDatagramSize {
		s.mtu.recordOutcome(packet.SentAt, state == packetDelivered)
	}
}

// UsesLargeBlocks reports whether new blocks may have shards of up to wire.LargeShardSize.
func (s *Session) UsesLargeBlocks() bool { return s.mtu.isLarge && s.benefitsFromLargeBlocks() }

// benefitsFromLargeBlocks holds for a clean and wide audience link. Elsewhere, larger parity shards and
// longer transmission times cost more than the saved datagrams.
func (s *Session) benefitsFromLargeBlocks() bool {
	return s.Policy.Tick > 0 && !s.Policy.IsUrgent && !s.IsLossy() && !s.IsNarrow() && !s.Path.IsDroppingTails()
}

// writeMTUProbe adds a ping of the next larger size to the batch if one is due. It comes last and so has a send of its
// own, which an interface with a smaller MTU refuses without dropping media.
func (w *batchWriter) writeMTUProbe() {
	s, m := w.session, &w.session.mtu
	size, isUseful := link.LargeDatagramSize, !m.isLarge && len(s.host.shards) > 0 && s.benefitsFromLargeBlocks()
	if s.oversize.needsHalves() {
		size, isUseful = link.MaxDatagramSize, len(s.host.batch) > 0
	}
	if !isUseful || w.now < m.probeAt || len(s.host.batch) >= maxBatchSize {
		return
	}
	// The first interval passes without a probe, so that the path's loss and capacity are known.
	isFirstInterval := m.probeInterval == 0
	m.probeInterval = min(max(2*m.probeInterval, minMTUProbeInterval), maxMTUProbeInterval)
	m.probeAt = w.now.Add(m.probeInterval)
	if isFirstInterval {
		return
	}
	w.startDatagram()
	*w.datagram = append(*w.datagram, make([]byte, size-len(*w.datagram))...)
	w.hasMTUProbe = true
}

// replaceLargeBlocks queues the undelivered large blocks again, in shards that every path carries, once
// large datagrams no longer arrive, or would overfill the queue of a path that has become narrow.
func (s *Session) replaceLargeBlocks() {
	hadLargeBlocks := s.mtu.hasLargeBlocks
	s.mtu.hasLargeBlocks = s.mtu.isLarge && !s.IsNarrow()
	if !hadLargeBlocks || s.mtu.hasLargeBlocks {
		return
	}
	for index, end := s.blocks.Start(), s.blocks.End(); index != end; index++ {
		switch sent := s.blocks.At(index); {
		case sent.block == nil || sent.block.encoder.GetShardSize() <= wire.MaxShardSize:
		case s.blocks.Len() >= maxBlockCount:
			s.expireBlock(sent)
		default:
			block := NewBlock(sent.block.encoder.GetParts(), sent.block.content)
			sent.block = nil
			s.blocks.Push(sentBlock{
				block: block, openTracks: sent.openTracks, priority: sent.priority, missingCount: int16(block.encoder.GetSourceCount()),
				queuedAt: sent.queuedAt, deadline: sent.deadline, lastDeadline: sent.lastDeadline,
			})
		}
	}
}
