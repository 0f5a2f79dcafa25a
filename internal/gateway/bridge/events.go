package bridge

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/client"
)

const (
	// Each erasure queues a whole page, so the queue's size is limited too. A message counts as at most maxChargedSize, so that
	// a page of any size passes.
	maxEventQueueSize, maxChargedSize = 16 << 20, 4 << 20
	// endTimeout is the time for a stream's last events after the end of its session.
	endTimeout     = 3 * time.Second
	eventChunkSize = 16 << 10
)

// eventStream is one request for a viewer's events.
type eventStream struct {
	// messages is closed at the end of the stream.
	messages chan []byte
	// abort stops the request without its queued messages.
	ctx   context.Context
	abort context.CancelFunc
	// queuedSize counts the messages that are not completely written. It has been above 0 since the client.Instant busySince.
	queuedSize, busySince atomic.Int64
}

func newEventStream() *eventStream {
	stream := &eventStream{messages: make(chan []byte, eventQueueLength)}
	stream.ctx, stream.abort = context.WithCancel(context.Background())
	return stream
}

func getChargedSize(message []byte) int64 { return int64(min(len(message), maxChargedSize)) }

// queueMessage returns false if the queue is full.
func (s *eventStream) queueMessage(message []byte) bool {
	queuedSize := s.queuedSize.Load()
	if len(s.messages) == eventQueueLength || queuedSize >= maxEventQueueSize {
		return false
	}
	if queuedSize == 0 {
		s.busySince.Store(int64(client.ReadClock()))
	}
	s.queuedSize.Add(getChargedSize(message))
	s.messages <- message
	return true
}

// isBehind reports whether video that is sent at now would overtake the stream's events.
func (s *eventStream) isBehind(now client.Instant) bool {
	return s.queuedSize.Load() > 0 && now.Sub(client.Instant(s.busySince.Load())) > maxQueueDelay && s.ctx.Err() == nil
}

// writeMessages returns at the end of the stream, or after an error of w.
func (s *eventStream) writeMessages(w http.ResponseWriter) {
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
	for keepalives := time.Tick(eventKeepaliveInterval); s.ctx.Err() == nil; {
		select {
		case message, isOpen := <-s.messages:
			if !isOpen || !s.writeMessage(w, message) {
				return
			}
			s.queuedSize.Add(-getChargedSize(message))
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
