package bridge

import (
	"context"
	"net"
	"syscall"
	"time"
)

// acknowledgmentInterval is the time between two queries of a socket that has unacknowledged events.
const acknowledgmentInterval = 10 * time.Millisecond

type socketKey struct{}

// AttachSocket is an http.Server.ConnContext. With it, a viewer's video waits until TCP has delivered the events before it.
func AttachSocket(ctx context.Context, conn net.Conn) context.Context {
	// TLS and the listener that is shared with TURN both wrap a connection.
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return AttachSocket(ctx, wrapper.NetConn())
	}
	if tcp, isTCP := conn.(*net.TCPConn); isTCP {
		if socket, err := tcp.SyscallConn(); err == nil {
			return context.WithValue(ctx, socketKey{}, socket)
		}
	}
	return ctx
}

// checkpoint says that the first messageCount messages end within the connection's first offset bytes.
type checkpoint struct {
	messageCount int64
	offset       uint64
}

// acknowledgmentTracker counts the messages that the peer's kernel has acknowledged. TLS and HTTP/2 hide their sizes on the wire,
// so it takes their offsets from the socket.
type acknowledgmentTracker struct {
	// socket is nil if the connection is unknown. Written messages then count as acknowledged.
	socket      syscall.RawConn
	checkpoints []checkpoint
	// Checkpoints cover the messages after acknowledgedCount, up to markedCount.
	acknowledgedCount, markedCount int64
}

// pollSocket updates acknowledgedCount. The first sentCount messages must have reached the socket.
func (t *acknowledgmentTracker) pollSocket(sentCount int64) (err error) {
	var acknowledgedSize, pendingSize uint64
	if t.socket != nil {
		if acknowledgedSize, pendingSize, err = readSendQueue(t.socket); err != nil {
			return err
		}
	}
	if sentCount > t.markedCount && len(t.checkpoints) < eventQueueLength {
		t.checkpoints, t.markedCount = append(t.checkpoints, checkpoint{sentCount, acknowledgedSize + pendingSize}), sentCount
	}
	for len(t.checkpoints) > 0 && (pendingSize == 0 || t.checkpoints[0].offset <= acknowledgedSize) {
		t.acknowledgedCount, t.checkpoints = t.checkpoints[0].messageCount, t.checkpoints[1:]
	}
	return nil
}
