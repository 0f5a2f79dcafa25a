package transport

import (
	"unsafe"

	"zuhra.academy/classroom/internal/cpu/prefetch"
	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/udp"
)

// sealLineCount cache lines load in the time that the encryption of one datagram takes.
const sealLineCount = 16

// Send implements link.Network. It encrypts datagrams straight into the loop's arena, and each run
// of equal sizes becomes one segmented message.
func (e *Endpoint) Send(conn link.ConnID, datagrams [][]byte) {
	l, c := e.loop, e.findConnection(conn)
	if c == nil || c.state != stateOpen {
		l.counters.drops[DropNotOpen].Add(uint64(len(datagrams)))
		return
	}
	c.sender.prefetchKeys()
	if e.config.FindSourceAddress != nil {
		e.followSourceAddress(c)
	}
	if c.candidate != nil && len(datagrams) > 0 {
		// A batch starts with its audio, which then resumes a round trip before the move is complete.
		l.sendToCandidate(c, datagrams[0], challengeCopyCount*challengeSize)
		l.challengeCandidate(c, challengeRepeatInterval)
		if !c.candidate.isOldAddressActive {
			// The rest would only queue ahead of the challenges.
			l.counters.drops[DropAmplificationLimit].Add(uint64(len(datagrams) - 1))
			return
		}
	}
	for len(datagrams) > 0 {
		count := 1
		switch {
		case len(datagrams[0]) == 0 || len(datagrams[0]) > link.LargeDatagramSize:
			l.countDrop(DropBadSize)
		case c.kind == kindInProcess:
			c.peer.loop.enqueue(&item{kind: itemDatagram, connection: c.peer}, datagrams[0])
		default:
			count = measureRun(datagrams)
			l.sendRun(c, datagrams[:count])
		}
		datagrams = datagrams[count:]
	}
	l.prefetches.LoadAll()
}

// PrefetchConnection implements link.Prefetcher. The keys follow one call later, when their address is in the cache.
func (e *Endpoint) PrefetchConnection(pending *prefetch.Queue, conn link.ConnID) {
	l := e.loop
	if c := l.connections.find(l.prefetchedConn); c != nil {
		c.sender.prefetchKeys()
	}
	l.prefetchedConn, l.prefetches = conn, pending
	if index := int(getSlotIndex(conn)); index < len(l.connections.slots) {
		pending.AddRange(uintptr(unsafe.Pointer(l.connections.slots[index])), unsafe.Offsetof(connection{}.receiver))
	}
}

// measureRun returns how many of the leading datagrams one segmented message can carry.
func measureRun(datagrams [][]byte) int {
	size := len(datagrams[0])
	limit := min(len(datagrams), udp.MaxSegmentCount, udp.MaxMessageSize/(size+srtpOverhead))
	count := 1
	for count < limit && len(datagrams[count]) == size {
		count++
	}
	if count < limit && len(datagrams[count]) > 0 && len(datagrams[count]) < size {
		count++
	}
	return count
}

func (l *Loop) sendRun(c *connection, datagrams [][]byte) {
	segmentSize := len(datagrams[0]) + srtpOverhead
	start := l.reserveMessage(segmentSize * len(datagrams))
	for _, datagram := range datagrams {
		l.prefetches.LoadNext(sealLineCount)
		l.arena = c.sender.appendPacket(l.arena, datagram, l.now, &l.nonce)
	}
	l.batch = append(l.batch, udp.Message{
		Socket: c.socket, Remote: c.remote, Local: c.local, Payload: l.arena[start:], SegmentSize: segmentSize,
	})
}

// sendCopies queues copyCount copies of a STUN or DTLS packet as one segmented message.
func (l *Loop) sendCopies(c *connection, packet []byte, copyCount int) {
	l.sendPacket(udp.Message{Socket: c.socket, Remote: c.remote, Local: c.local}, packet, copyCount)
}

// sendPacket is sendCopies to the socket and addresses of destination.
func (l *Loop) sendPacket(destination udp.Message, packet []byte, copyCount int) {
	if len(packet)*copyCount == 0 {
		return
	}
	start := l.reserveMessage(len(packet) * copyCount)
	for range copyCount {
		l.arena = append(l.arena, packet...)
	}
	destination.Payload, destination.SegmentSize = l.arena[start:], len(packet)
	l.batch = append(l.batch, destination)
}

// reserveMessage makes room for one message of size bytes and returns its offset in the arena.
func (l *Loop) reserveMessage(size int) int {
	if len(l.batch) == maxBatchSize || len(l.arena)+size > arenaSize {
		l.flushBatch()
	}
	return len(l.arena)
}

func (l *Loop) flushBatch() {
	if len(l.batch) > 0 {
		l.poller.Send(l.batch)
		l.batch, l.arena = l.batch[:0], l.arena[:0]
	}
}
