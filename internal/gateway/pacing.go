package gateway

import (
	"io"
	"net/http"
	"time"

	"zuhra.academy/classroom/internal/gateway/httpapi"
)

// replyTimeout is the time in which a client must read httpapi.TransferUnit bytes of a reply. A phone at 40% loss stalls for seconds,
// and the kernel accepts a reply in steps of a third of its buffer.
const replyTimeout = 30 * time.Second

// NewHTTP2Config returns the settings with which the gateway's queues and timeouts hold over HTTP/2.
func NewHTTP2Config() *http.HTTP2Config {
	const streamCount, streamWindow = 30, 128 << 10
	return &http.HTTP2Config{
		// A waiting upload reads nothing. The connection's window exceeds all streams' together, so the others still receive.
		MaxConcurrentStreams:          streamCount,
		MaxReceiveBufferPerStream:     streamWindow,
		MaxReceiveBufferPerConnection: (streamCount + 1) * streamWindow,
		// A stream's write deadline only queues a reset behind the blocked write.
		WriteByteTimeout: replyTimeout,
	}
}

// pacedWriter bounds the time for which a client that reads nothing holds its reply.
type pacedWriter struct {
	http.ResponseWriter
	timeout time.Duration
}

// Unwrap serves http.ResponseController.
func (w pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w pacedWriter) extendDeadline() {
	// This fails only for a connection that has closed, which the next write reports.
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(w.timeout))
}

func (w pacedWriter) Write(data []byte) (writtenSize int, err error) {
	for isFirst := true; err == nil && (isFirst || writtenSize < len(data)); isFirst = false {
		w.extendDeadline()
		var size int
		size, err = w.ResponseWriter.Write(data[writtenSize:min(writtenSize+httpapi.TransferUnit, len(data))])
		writtenSize += size
	}
	return writtenSize, err
}

// pacedBody bounds the time for which a client that sends nothing holds a buffer.
type pacedBody struct {
	io.ReadCloser
	controller *http.ResponseController
	timeout    time.Duration
	// remainingSize is what must still arrive before the current deadline.
	remainingSize int
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	// Setting a deadline fails only for a connection that has closed, which the read reports.
	if b.remainingSize <= 0 {
		b.remainingSize = httpapi.TransferUnit
		_ = b.controller.SetReadDeadline(time.Now().Add(b.timeout))
	}
	size, err := b.ReadCloser.Read(buffer)
	b.remainingSize -= size
	if err == io.EOF {
		// The server goes on reading to detect a closed connection, and would cancel the request at the deadline.
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	return size, err
}
