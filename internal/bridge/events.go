package bridge

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"zuhra.academy/classroom/client"
)

const (
	// Each page turn queues a whole page, so the queue's size is limited too. A message counts as at most maxChargedSize, so that
	// a page of any size passes.
	maxEventQueueSize, maxChargedSize = 16 << 20, 4 << 20
	// endTimeout is the time for a stream's last events after the end of its session.
	endTimeout     = 3 * time.Second
	eventChunkSize = 16 << 10
	// Video whose events take longer than maxEventDelay is dropped, because the player would add that time to its jitter buffer.
	maxEventDelay = time.Second
)

// eventStream is one request for a viewer's events.
type eventStream struct {
	// messages is closed at the end of the stream.
	messages chan []byte
	// abort stops the request without its queued messages.
	ctx   context.Context
	abort context.CancelFunc
	// queuedSize counts the messages that are not completely written.
	queuedSize, queuedCount atomic.Int64
	// deliveredCount counts the messages that TCP has delivered to the peer.
	deliveredCount atomic.Int64
}

func newEventStream() *eventStream {
	stream := &eventStream{messages: make(chan []byte, eventQueueLength)}
	stream.ctx, stream.abort = context.WithCancel(context.Background())
	return stream
}

func getChargedSize(message []byte) int64 { return int64(min(len(message), maxChargedSize)) }

// queueMessage returns false if the queue is full.
func (s *eventStream) queueMessage(message []byte) bool {
	if len(s.messages) == eventQueueLength || s.queuedSize.Load() >= maxEventQueueSize {
		return false
	}
	s.queuedSize.Add(getChargedSize(message))
	s.queuedCount.Add(1)
	s.messages <- message
	return true
}

// writeMessages returns at the end of the stream, or after an error of w.
func (s *eventStream) writeMessages(w http.ResponseWriter, socket syscall.RawConn) {
	controller, interrupted := http.NewResponseController(w), make(chan struct{})
	stop := context.AfterFunc(s.ctx, func() {
		_ = controller.SetWriteDeadline(time.Now()) // It fails only for a connection that has closed.
		close(interrupted)
	})
	defer func() {
		if !stop() {
			<-interrupted
		}
	}()
	tracker := acknowledgmentTracker{socket: socket}
	// HTTP/2 passes a message to the socket after Flush has returned, so a poll covers only the sentCount messages before its timer.
	var writtenCount, sentCount int64
	var pollDue <-chan time.Time
	for keepalives := time.Tick(eventKeepaliveInterval); s.ctx.Err() == nil; {
		if pollDue == nil && tracker.acknowledgedCount < writtenCount {
			pollDue, sentCount = time.After(acknowledgmentInterval), writtenCount
		}
		select {
		case <-pollDue:
			if pollDue = nil; tracker.pollSocket(sentCount) != nil {
				return
			}
			s.deliveredCount.Store(tracker.acknowledgedCount)
		case message, isOpen := <-s.messages:
			if !isOpen || !s.writeMessage(w, message) {
				return
			}
			s.queuedSize.Add(-getChargedSize(message))
			writtenCount++
		case <-keepalives:
			if !s.writeMessage(w, []byte(":\n\n")) {
				return
			}
		case <-s.ctx.Done():
		}
	}
}

// writeMessage checks for an abort between chunks, because the gateway's writer keeps extending the deadline.
func (s *eventStream) writeMessage(w http.ResponseWriter, message []byte) (isWritten bool) {
	for chunk := range slices.Chunk(message, eventChunkSize) {
		if _, err := w.Write(chunk); err != nil || s.ctx.Err() != nil {
			return false
		}
	}
	return http.NewResponseController(w).Flush() == nil
}

// heldFrame is video that waits until stream has delivered eventCount messages.
type heldFrame struct {
	frame      *packetizedFrame
	stream     *eventStream
	eventCount int64
}

// getReleasedFrame keeps the wait for the network from counting toward maxQueueDelay, which measures the gateway's load.
func (h heldFrame) getReleasedFrame(now client.Instant) *packetizedFrame {
	if delay := now.Sub(h.frame.queuedAt); delay <= 0 || delay > maxEventDelay {
		return h.frame
	}
	released := *h.frame
	released.queuedAt = now
	return &released
}

func (v *viewer) holdVideo(frame *packetizedFrame) {
	held := heldFrame{frame: frame, stream: v.stream}
	if v.stream != nil {
		held.eventCount = v.stream.queuedCount.Load()
	}
	v.heldVideo = append(v.heldVideo, held)
}

// releaseVideo queues the frames whose events are delivered. It drops them if the queue is full or their stream has ended.
func (v *viewer) releaseVideo(now client.Instant) {
	for len(v.heldVideo) > 0 {
		switch held := v.heldVideo[0]; {
		case len(v.frames) == frameQueueLength || held.stream != nil && held.stream != v.stream:
			v.heldVideo, v.hasReferences = nil, false
		case held.stream != nil && held.stream.deliveredCount.Load() < held.eventCount:
			return
		default:
			v.frames <- held.getReleasedFrame(now)
			v.heldVideo = slices.Delete(v.heldVideo, 0, 1)
		}
	}
}

// unsubscribeEvents releases the queue of a stream whose request has ended.
func (f *feed) unsubscribeEvents(v *viewer, stream *eventStream) {
	stream.abort()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if v.stream == stream {
		v.closeEvents()
		v.stream = nil
	}
}
