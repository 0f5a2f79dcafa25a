// Package icetcp carries the transport's packets over TCP (RFC 6544, with the framing of RFC 4571) for
// networks that block UDP. Both ends decorate a udp.Poller, so the transport has one code path.
package icetcp

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"zuhra.academy/classroom/internal/ring"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/transport/udp"
)

const (
	// maxFrameSize is the transport's limit for inbound packets. A larger frame closes the connection.
	maxFrameSize = 2048
	lengthSize   = 2
	// MaxQueueDelay is the longest time for which a packet waits for TCP before it is dropped. The stream protocol repeats what is
	// still useful, audio first. See journal/decisions/standard-endpoints.md.
	MaxQueueDelay = 60 * time.Millisecond
	// A packet is also dropped if maxQueuedBytes wait behind it.
	maxQueuedBytes = 256 << 10
	// maxUnsentBytes bounds one write from the queue, and what the kernel holds unsent. Neither can be dropped any more.
	maxUnsentBytes = 2 << 10
	// maxInboxPacketCount bounds the packets of one connection that wait for its event loop.
	maxInboxPacketCount = 512
)

// Stats describes the TCP connections of a Listener.
type Stats struct {
	ConnectionCount int
	// RefusedConnections counts connections closed at once because of the limit on their number.
	RefusedConnections uint64
	// SendDrops counts packets that TCP did not accept in time, and ReceiveDrops those that found the
	// inbox full.
	SendDrops, ReceiveDrops uint64
}

type queuedFrame struct {
	data     []byte
	queuedAt timeline.Instant
}

// stream is one TCP connection.
type stream struct {
	conn net.Conn
	// socket is nil if conn has no descriptor.
	socket syscall.RawConn
	inbox  *inbox
	// queueDelay is MaxQueueDelay, except in tests.
	queueDelay time.Duration
	// inboxPacketCount is guarded by inbox.mutex.
	inboxPacketCount int

	mutex       sync.Mutex
	queue       ring.Queue[queuedFrame]
	queuedBytes int
	// isWriting is set while writeFrames runs, and stays set after a write has failed.
	isWriting bool
}

func newStream(conn net.Conn, inbox *inbox, queueDelay time.Duration) *stream {
	s := &stream{conn: conn, inbox: inbox, queueDelay: queueDelay}
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		s.socket, _ = tcp.SyscallConn() // After an error every message is queued.
	}
	return s
}

// LimitUnsentBytes makes a write to a slow TCP connection block early, so that its backlog stays where the caller can drop it.
func LimitUnsentBytes(conn net.Conn) error {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return nil
	}
	socket, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return limitUnsentBytes("", "", socket)
}

func appendFrame(destination, segment []byte) []byte {
	return append(binary.BigEndian.AppendUint16(destination, uint16(len(segment))), segment...)
}

var writeBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writeDirectly returns how many bytes of the framed message an idle socket accepts in one call. On a connection
// that keeps up, that is all of them, so a batch needs no goroutine and no allocation.
func (s *stream) writeDirectly(message *udp.Message) int {
	if s.isWriting || s.socket == nil {
		return 0
	}
	buffer := writeBuffers.Get().(*[]byte)
	defer writeBuffers.Put(buffer)
	*buffer = (*buffer)[:0]
	for index := range message.CountSegments() {
		*buffer = appendFrame(*buffer, message.GetSegment(index))
	}
	return writeWithoutBlocking(s.socket, *buffer)
}

// sendMessage writes or queues the segments of message without blocking.
func (s *stream) sendMessage(message *udp.Message) {
	now := udp.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenSize := s.writeDirectly(message)
	// remainder completes a frame that is partly written, so it must not be dropped.
	var remainder []byte
	for index := range message.CountSegments() {
		segment := message.GetSegment(index)
		if writtenSize <= 0 {
			s.queue.Push(queuedFrame{appendFrame(nil, segment), now})
			s.queuedBytes += lengthSize + len(segment)
		} else if writtenSize < lengthSize+len(segment) {
			remainder = appendFrame(nil, segment)[writtenSize:]
		}
		writtenSize -= lengthSize + len(segment)
	}
	s.dropExpiredFrames(now)
	if !s.isWriting && writtenSize < 0 {
		s.isWriting = true
		go s.writeFrames(remainder)
	}
}

func (s *stream) dropExpiredFrames(now timeline.Instant) {
	for s.queue.Len() > 0 && (s.queuedBytes > maxQueuedBytes || now.Sub(s.queue.Front().queuedAt) > s.queueDelay) {
		s.popFrame()
		s.inbox.sendDrops.Add(1)
	}
}

func (s *stream) popFrame() []byte {
	data := s.queue.Front().data
	s.queue.Pop()
	s.queuedBytes -= len(data)
	return data
}

func (s *stream) takeFrames() (frames net.Buffers) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredFrames(udp.Now())
	for start := s.queuedBytes; s.queue.Len() > 0 && start-s.queuedBytes < maxUnsentBytes; {
		frames = append(frames, s.popFrame())
	}
	s.isWriting = frames != nil
	return frames
}

func (s *stream) writeFrames(remainder []byte) {
	frames := net.Buffers{remainder}
	if remainder == nil {
		frames = s.takeFrames()
	}
	for ; frames != nil; frames = s.takeFrames() {
		if _, err := frames.WriteTo(s.conn); err != nil {
			s.conn.Close()
			return
		}
	}
}

// readFrames passes each frame to the inbox as the payload of packet. It closes the connection at the first error.
func (s *stream) readFrames(packet udp.Packet) {
	defer s.conn.Close()
	reader := bufio.NewReader(s.conn)
	for {
		var length [lengthSize]byte
		if _, err := io.ReadFull(reader, length[:]); err != nil {
			return
		}
		size := binary.BigEndian.Uint16(length[:])
		if size > maxFrameSize {
			return
		}
		packet.Payload = make([]byte, size)
		if _, err := io.ReadFull(reader, packet.Payload); err != nil {
			return
		}
		s.inbox.postPacket(s, packet)
	}
}

type inboxItem struct {
	stream *stream
	packet udp.Packet
}

// inbox passes packets from the connections' goroutines to one event loop.
type inbox struct {
	poller                  udp.Poller
	sendDrops, receiveDrops atomic.Uint64

	mutex    sync.Mutex
	items    []inboxItem
	isClosed bool
}

func (b *inbox) postPacket(s *stream, packet udp.Packet) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isClosed || s.inboxPacketCount == maxInboxPacketCount {
		b.receiveDrops.Add(1)
		return
	}
	s.inboxPacketCount++
	b.items = append(b.items, inboxItem{s, packet})
	if len(b.items) == 1 {
		b.poller.Wake()
	}
}

func (b *inbox) drainPackets(receive func(*stream, *udp.Packet)) {
	b.mutex.Lock()
	items := b.items
	b.items = nil
	for index := range items {
		items[index].stream.inboxPacketCount = 0
	}
	b.mutex.Unlock()
	for index := range items {
		receive(items[index].stream, &items[index].packet)
	}
}

// closePoller closes the decorated poller, which is not woken afterwards.
func (b *inbox) closePoller() error {
	b.mutex.Lock()
	b.isClosed, b.items = true, nil
	b.mutex.Unlock()
	return b.poller.Close()
}
