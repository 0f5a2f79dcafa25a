package transport

import (
	"net/netip"
	"sync"

	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

type itemKind uint8

const (
	// itemControl is a task that is never dropped. Its senders bound its number: a few per endpoint,
	// connection or waiting goroutine.
	itemControl itemKind = iota
	// itemPost is a caller's task.
	itemPost
	// itemPacket is a packet of connection that another worker received.
	itemPacket
	// itemDatagram is a datagram of an in-process connection.
	itemDatagram
	// itemFlight is a DTLS datagram that connection's handshake wrote.
	itemFlight
)

type item struct {
	kind itemKind
	task func(now timeline.Instant)
	// endpoint, if set, is advanced after task.
	endpoint   *Endpoint
	connection *connection
	remote     netip.AddrPort
	local      netip.Addr
	// payloadSize is the item's share of itemQueue.payloads.
	payloadSize int
}

type itemQueue struct {
	items                  []item
	payloads               []byte
	postCount, packetCount int
}

// inbox is the only way into a loop from other goroutines. It is one ordered queue with two buffers,
// so the loop takes the lock once per iteration and nothing is allocated per item.
type inbox struct {
	mutex    sync.Mutex
	filling  itemQueue
	isClosed bool
	// draining belongs to the loop's goroutine.
	draining itemQueue
}

// push copies entry and payload.
func (b *inbox) push(entry *item, payload []byte) (isQueued, isFull bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := &b.filling
	switch {
	case b.isClosed:
		return false, false
	case entry.kind == itemControl:
	case entry.kind == itemPost:
		if queue.postCount >= maxQueuedPostCount {
			return false, true
		}
		queue.postCount++
	default:
		if queue.packetCount >= maxQueuedPacketCount || len(queue.payloads)+len(payload) > maxQueuedBytes {
			return false, true
		}
		queue.packetCount++
	}
	entry.payloadSize = len(payload)
	queue.items = append(queue.items, *entry)
	queue.payloads = append(queue.payloads, payload...)
	return true, false
}

// takeAll returns the queued items, which are valid until the next call.
func (b *inbox) takeAll() *itemQueue {
	clear(b.draining.items)
	empty := itemQueue{items: b.draining.items[:0], payloads: b.draining.payloads[:0]}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.draining, b.filling = b.filling, empty
	return &b.draining
}

func (b *inbox) close() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed, b.filling = true, itemQueue{}
}

// enqueue queues entry and wakes the loop. Any goroutine may call it.
func (l *Loop) enqueue(entry *item, payload []byte) bool {
	isQueued, isFull := l.inbox.push(entry, payload)
	if isQueued {
		l.poller.Wake()
	} else if isFull {
		l.countDrop(DropInboxFull)
	}
	return isQueued
}

func (l *Loop) enqueueControl(task func(now timeline.Instant)) bool {
	return l.enqueue(&item{kind: itemControl, task: task}, nil)
}

func (l *Loop) drainInbox() {
	queue := l.inbox.takeAll()
	payloads := queue.payloads
	for index := range queue.items {
		entry := &queue.items[index]
		payload := payloads[:entry.payloadSize:entry.payloadSize]
		payloads = payloads[entry.payloadSize:]
		l.readClock()
		c := entry.connection
		if c != nil && c.state == stateClosed {
			continue
		}
		switch entry.kind {
		case itemControl, itemPost:
			l.runTask(entry)
		case itemPacket:
			l.receiveForwardedPacket(c, &udp.Packet{Socket: l.listener, Remote: entry.remote, Local: entry.local, Payload: payload})
		case itemDatagram:
			l.deliverDatagram(c, payload)
		case itemFlight:
			l.beginFlight(c, payload)
		}
	}
}

func (l *Loop) runTask(entry *item) {
	if e := entry.endpoint; e != nil {
		e.Schedule()
	}
	entry.task(l.now)
}
