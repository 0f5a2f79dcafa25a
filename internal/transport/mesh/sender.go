package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"zuhra.academy/classroom/internal/auth"
	"zuhra.academy/classroom/internal/link"
)

type message struct {
	sourcePort, destinationPort uint8
	payload                     []byte
	queuedAt                    time.Time
}

// peerSender is a bounded queue of messages to one node and the goroutine that keeps a connection for it.
type peerSender struct {
	mesh           *Mesh
	node           link.NodeID
	capacity       int
	silenceTimeout time.Duration
	wake, redial   chan struct{}
	stop           context.CancelFunc
	// usedAt is guarded by the mesh's mutex.
	usedAt time.Time
	// isPermanent is set by Connect, and heldUntil by KeepConnected.
	isPermanent atomic.Bool
	heldUntil   atomic.Pointer[time.Time]

	mutex      sync.Mutex
	queue      []message
	queuedSize int
}

func (l *peerSender) enqueue(m message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	size := len(m.payload) + messageOverhead
	if l.queuedSize+size > l.capacity {
		l.mesh.queueFullDrops.Add(1)
		return
	}
	l.queue, l.queuedSize = append(l.queue, m), l.queuedSize+size
	notify(l.wake)
}

func notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (l *peerSender) newKeepalive() message {
	if heldUntil := l.heldUntil.Load(); l.isPermanent.Load() || heldUntil != nil && time.Now().Before(*heldUntil) {
		return message{destinationPort: holdPort}
	}
	return message{}
}

// takeQueue returns the queued messages and continues with the storage of spare.
func (l *peerSender) takeQueue(spare []message) []message {
	clear(spare)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken := l.queue
	l.queue, l.queuedSize = spare[:0], 0
	return taken
}

func (l *peerSender) dropExpiredMessages() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := 0
	for ; count < len(l.queue) && time.Since(l.queue[count].queuedAt) > queueTimeout; count++ {
		l.queuedSize -= len(l.queue[count].payload) + messageOverhead
	}
	l.queue = slices.Delete(l.queue, 0, count)
	l.mesh.expiredDrops.Add(uint64(count))
}

func (l *peerSender) run(ctx context.Context) {
	for {
		connection := l.dialPeer(ctx)
		if connection == nil {
			return
		}
		// TLS 1.3 reports a refused client certificate only after the handshake, so a connection can
		// fail at once. The timer paces that case.
		earliestRedial := time.After(dialInterval)
		err := l.useConnection(ctx, connection)
		if ctx.Err() != nil {
			return
		}
		l.mesh.disconnections.Add(1)
		l.mesh.config.Logger.Info("control connection lost", "peer", l.node, "error", err)
		<-earliestRedial
	}
}

// dialPeer returns the first of overlapping dials to succeed, or nil once ctx is canceled.
func (l *peerSender) dialPeer(ctx context.Context) *tls.Conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	config := l.mesh.newTLSConfig(auth.GetServerName(l.node))
	started := time.Now()
	select {
	case <-l.redial:
	default:
	}
	var warnOnce sync.Once
	connections := make(chan *tls.Conn)
	for {
		interval := dialInterval
		if !l.isPermanent.Load() {
			interval = min(max(time.Since(started)/dialBackoffDivisor, dialInterval), maxDialInterval)
		}
		address := l.mesh.getPeerAddress(l.node).String()
		l.mesh.group.Go(func() {
			dialContext, cancelDial := context.WithTimeout(ctx, dialTimeout)
			defer cancelDial()
			connection, err := l.mesh.dialTLS(dialContext, address, config)
			if err != nil {
				if ctx.Err() == nil && time.Since(started) > dialTimeout {
					warnOnce.Do(func() {
						l.mesh.config.Logger.Warn("peer is unreachable", "peer", l.node, "address", address, "error", err)
					})
				}
				return
			}
			select {
			case connections <- connection:
			case <-ctx.Done():
				connection.Close()
			}
		})
		select {
		case connection := <-connections:
			return connection
		case <-time.After(interval):
		case <-l.redial:
		case <-ctx.Done():
			return nil
		}
		l.dropExpiredMessages()
	}
}

func (m *Mesh) dialTLS(ctx context.Context, address string, config *tls.Config) (*tls.Conn, error) {
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	plain = m.wrapConnection(plain)
	connection := tls.Client(plain, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		plain.Close()
		return nil, err
	}
	return connection, nil
}

// useConnection sends until the connection fails or ctx is canceled, closes it, and returns the cause.
func (l *peerSender) useConnection(ctx context.Context, connection *tls.Conn) error {
	defer l.mesh.trackConnection(connection)()
	ctx, cancel := context.WithCancelCause(ctx)
	// Closing the TCP connection interrupts a blocked write; closing the TLS one would write an alert.
	context.AfterFunc(ctx, func() { connection.NetConn().Close() })
	monitor := &progressMonitor{connection: connection, keepalive: time.NewTimer(0), silenceTimeout: l.silenceTimeout}
	defer monitor.keepalive.Stop()
	l.mesh.group.Go(func() { cancel(monitor.readReports()) })
	cancel(l.writeMessages(ctx, connection, monitor))
	return context.Cause(ctx)
}

// progressMonitor fails a connection on which a write is not followed by a progress report.
type progressMonitor struct {
	connection     *tls.Conn
	keepalive      *time.Timer
	silenceTimeout time.Duration

	mutex             sync.Mutex
	isReportRequested bool
}

// Setting a deadline fails only on a closed connection, whose next read or write fails too.
func (m *progressMonitor) readReports() error {
	var reports [64]byte
	for {
		if _, err := m.connection.Read(reports[:]); err != nil {
			return err
		}
		m.mutex.Lock()
		m.isReportRequested = false
		_ = m.connection.SetReadDeadline(time.Time{})
		// A long write needs further reports.
		_ = m.connection.SetWriteDeadline(time.Now().Add(m.silenceTimeout))
		m.keepalive.Reset(keepaliveInterval)
		m.mutex.Unlock()
	}
}

// requestReport precedes each write.
func (m *progressMonitor) requestReport() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isReportRequested {
		m.isReportRequested = true
		_ = m.connection.SetDeadline(time.Now().Add(m.silenceTimeout))
		m.keepalive.Reset(reminderDelay)
	}
}

func (l *peerSender) writeMessages(ctx context.Context, connection *tls.Conn, monitor *progressMonitor) error {
	writer := bufio.NewWriterSize(connection, bufferSize)
	// The first keepalive makes the peer dial back at once. A bufio.Writer keeps its first error for Flush.
	writeMessage(writer, l.newKeepalive())
	var batch []message
	for {
		batch = l.takeQueue(batch)
		l.mesh.sentMessages.Add(uint64(len(batch)))
		if len(batch) == 0 {
			select {
			case <-l.wake:
				continue
			case <-monitor.keepalive.C:
				batch = append(batch, l.newKeepalive())
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		monitor.requestReport()
		for _, m := range batch {
			writeMessage(writer, m)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
}

func writeMessage(writer *bufio.Writer, m message) {
	header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(m.payload)))
	_, _ = writer.Write(append(header, m.sourcePort, m.destinationPort))
	_, _ = writer.Write(m.payload)
}
