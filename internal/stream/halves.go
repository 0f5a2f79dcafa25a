package stream

import (
	"slices"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxHalfSize is the size of a half of a datagram of link.MaxDatagramSize. With IPv4 it needs an MTU of 646 bytes.
	maxHalfSize = wire.HeaderSize + 1 + (wire.MaxChunkSize+1)/2
	// A path is taken to have a small MTU after oversizeLossCount losses in a row of its largest datagrams, with smaller ones arriving
	// between them. Random loss of 40% does that about once in two million such runs.
	oversizeLossCount = 16
	// pendingHalfCount halves wait for their other half, which normally is the next datagram.
	pendingHalfCount = 4
)

// oversizeDetector finds a path that drops datagrams of less than link.MaxDatagramSize because of their size, as some tunnels do.
// The session then sends each datagram above maxHalfSize in two halves, until a probe of the full size has arrived.
type oversizeDetector struct {
	// The current run has lostCount losses, of at least lostSize bytes. passedSize is the largest size that has arrived meanwhile.
	lostSize, passedSize uint16
	lostCount            uint8
	// hasNewDelivery is set if a datagram has arrived since the last loss. Losses without one between them may be one burst.
	hasNewDelivery bool
}

func (d *oversizeDetector) needsHalves() bool { return d.lostCount >= oversizeLossCount }

// recordOutcome takes the outcome of a datagram that was sent whole.
func (d *oversizeDetector) recordOutcome(size uint16, isDelivered bool) {
	switch {
	case isDelivered && size >= d.lostSize:
		*d = oversizeDetector{}
	case isDelivered:
		d.passedSize, d.hasNewDelivery = max(d.passedSize, size), true
	case size <= max(d.passedSize, maxHalfSize) || size > link.MaxDatagramSize || d.needsHalves():
	case d.lostCount == 0:
		d.lostSize, d.lostCount = size, 1
	case d.hasNewDelivery:
		d.lostSize, d.lostCount, d.hasNewDelivery = min(d.lostSize, size), d.lostCount+1, false
	}
}

// splitBatch returns the host's batch with each datagram above maxHalfSize in halves, except for an MTU probe.
func (w *batchWriter) splitBatch() [][]byte {
	s, host := w.session, w.session.host
	// The halves alias halfStorage, so it must not grow while they are added.
	host.halves, host.halfStorage = host.halves[:0], slices.Grow(host.halfStorage[:0], len(host.batch)*datagramBufferSize)
	for index, datagram := range host.batch {
		if len(datagram) <= maxHalfSize || w.hasMTUProbe && index == len(host.batch)-1 {
			host.halves = append(host.halves, datagram)
			continue
		}
		s.sent.At(s.sent.End() - uint32(len(host.batch)-index)).isSplit = true
		for _, isSecond := range [...]bool{false, true} {
			start := len(host.halfStorage)
			host.halfStorage = wire.AppendHalf(host.halfStorage, datagram, isSecond)
			host.halves = append(host.halves, host.halfStorage[start:])
		}
		host.Stats.SentDatagrams++
		host.Stats.SentBytes += datagramOverhead + 2
	}
	return host.halves
}

// pendingHalf is a half of the datagram with packetNumber, or nothing if data is empty.
type pendingHalf struct {
	packetNumber uint32
	isSecond     bool
	data         []byte
}

// halfAssembler restores datagrams from their halves. Its index is the packet number modulo pendingHalfCount.
type halfAssembler [pendingHalfCount]pendingHalf

// addHalf returns the chunks of the datagram that data completes, or nil. They are valid until the next call.
func (a *halfAssembler) addHalf(packetNumber uint32, isSecond bool, data []byte) []byte {
	pending := &a[packetNumber%pendingHalfCount]
	if len(pending.data) == 0 || pending.packetNumber != packetNumber || pending.isSecond == isSecond {
		*pending = pendingHalf{packetNumber, isSecond, append(pending.data[:0], data...)}
		return nil
	}
	index := 0
	if isSecond {
		index = len(pending.data)
	}
	chunks := slices.Insert(pending.data, index, data...)
	pending.data = chunks[:0]
	return chunks
}
