package stream

import (
	"slices"
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/stream/congestion"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// smallDatagramSize fits an MTU of 300 bytes, and holds an audio frame of 64 kbit/s.
	smallDatagramSize = 300 - congestion.PacketOverhead
	// The delivery of minFullDatagramSize bytes refutes a small MTU. A probe tests that in each smallMTUProbeInterval.
	minFullDatagramSize   = link.MaxDatagramSize * 7 / 8
	smallMTUProbeInterval = 250 * time.Millisecond
)

// smallMTUState is set while a path may drop all but small datagrams (journal/bugs/k51-silence.md).
type smallMTUState struct {
	// suspectedAt is 0 on a path that carries full datagrams.
	suspectedAt, probeAt timeline.Instant
}

// SuspectSmallMTU sends audio in datagrams of smallDatagramSize, until a full one that was sent from now on has arrived.
func (s *Session) SuspectSmallMTU(now timeline.Instant) {
	if !s.MayHaveSmallMTU() {
		s.smallMTU.suspectedAt = now
	}
}

// MayHaveSmallMTU reports whether no full datagram has arrived since SuspectSmallMTU.
func (s *Session) MayHaveSmallMTU() bool { return s.smallMTU.suspectedAt != 0 }

func (m *smallMTUState) recordDelivery(packet *sentPacket) {
	if packet.GetDatagramSize() >= minFullDatagramSize && packet.SentAt >= m.suspectedAt {
		m.suspectedAt = 0
	}
}

// writeSmallDatagrams writes the selected audio that fits smallDatagramSize. It leaves room for the rest of the batch, which takes
// at most reservedCount datagrams.
func (w *batchWriter) writeSmallDatagrams(reservedCount int) {
	s := w.session
	isSmallAudio := func(chunk selectedChunk) bool {
		return chunk.queueID.isAudio() && wire.HeaderSize+len(chunk.data) <= smallDatagramSize
	}
	for len(s.host.batch)+reservedCount < maxBatchSize && slices.ContainsFunc(s.host.chunks, isSmallAudio) {
		w.startDatagram()
		w.fillDatagram(smallDatagramSize)
	}
	w.finishDatagram()
}

// writeSmallMTUProbe ends the batch with a full datagram if one is due.
func (w *batchWriter) writeSmallMTUProbe() {
	if s := w.session; s.MayHaveSmallMTU() && w.now >= s.smallMTU.probeAt && len(s.host.batch) < maxBatchSize {
		s.smallMTU.probeAt = w.now.Add(smallMTUProbeInterval)
		w.startDatagram()
		*w.datagram = append(*w.datagram, make([]byte, minFullDatagramSize-len(*w.datagram))...)
	}
}
