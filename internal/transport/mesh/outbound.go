package mesh

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"sync"
	"time"
)

// outbound is a dialed connection. It is silent from the timeout of a reminder without a progress report until the next report.
// A silent connection takes no messages, so that they expire in the queue and a paused peer finds no backlog of repetitions.
type outbound struct {
	sender     *peerSender
	connection *tls.Conn
	// ctx ends with the connection, and writerDone is closed once the connection takes no more messages from the queue.
	ctx                context.Context
	cancel             context.CancelCauseFunc
	writerDone         chan struct{}
	keepalive, silence *time.Timer

	mutex                                   sync.Mutex
	isReportRequested, isWriting, hasReport bool
	// remindedAt is when the first reminder since the last report was written, or zero. silentAt is the deadline of the silence timer.
	remindedAt, silentAt time.Time
	delays               reportDelayMeter
	// cancelDial ends the dial of a successor. It is set only while the connection is silent.
	cancelDial context.CancelFunc
}

// startOutbound sends the queued messages on connection until it fails or ctx is canceled.
func (l *peerSender) startOutbound(ctx context.Context, connection *tls.Conn) *outbound {
	o := &outbound{
		sender: l, connection: connection, writerDone: make(chan struct{}),
		keepalive: time.NewTimer(0), silence: time.NewTimer(0),
	}
	o.restartSilenceTimer(reminderDelay)
	o.ctx, o.cancel = context.WithCancelCause(ctx)
	// Closing the TCP connection interrupts a blocked write; closing the TLS one would write an alert.
	context.AfterFunc(o.ctx, func() { connection.NetConn().Close() })
	l.mesh.group.Go(func() { o.cancel(o.readReports()) })
	l.mesh.group.Go(func() {
		defer close(o.writerDone)
		defer l.mesh.trackConnection(connection)()
		o.cancel(o.writeMessages())
	})
	return o
}

// waitForOutage returns once the connection is silent or has ended. A later report calls cancelDial.
// hasWorked reports whether the peer has reported progress since the previous call.
func (o *outbound) waitForOutage(cancelDial context.CancelFunc) (hasWorked bool, cause error) {
	cause = o.waitForSilence()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	hasWorked, o.hasReport, o.cancelDial = o.hasReport, false, cancelDial
	// A report can have arrived since the timer fired. The keepalive requests the one that ends the silence.
	o.keepalive.Reset(reminderDelay)
	return hasWorked, cause
}

// waitForSlowPeer delays the dial of a successor while the peer's kernel acknowledges the silent connection's data. The path then works,
// and a handshake would only add to the load of the process that has no time for a report. It also returns once ctx is canceled.
func (o *outbound) waitForSlowPeer(ctx context.Context) {
	tcp := o.connection.NetConn().(*handshakeConn).tcp
	for deadline := time.Now().Add(slowPeerTimeout); !isRetransmitting(tcp) && time.Now().Before(deadline); {
		select {
		case <-time.After(reminderDelay):
			// Only data in flight shows whether the path still works.
			o.keepalive.Reset(0)
		case <-o.ctx.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

// waitForSilence returns errSilent at the silence timer's deadline, or the cause of the connection's end. A timer that fires late shows
// a stall of this process, during which it could not read a report. The wait is therefore extended once by that lateness.
func (o *outbound) waitForSilence() error {
	for extendedDeadline := (time.Time{}); ; {
		select {
		case <-o.silence.C:
		case <-o.ctx.Done():
			return context.Cause(o.ctx)
		}
		o.mutex.Lock()
		isExtended := o.silentAt.Equal(extendedDeadline)
		if !isExtended && o.isAwaitingReport() {
			extendedDeadline = o.silentAt
			o.silence.Reset(min(time.Since(o.silentAt).Abs(), maxReportTimeout))
		}
		o.mutex.Unlock()
		if isExtended {
			return errSilent
		}
	}
}

// isAwaitingReport needs the mutex.
func (o *outbound) isAwaitingReport() bool { return o.isReportRequested || o.isWriting }

// restartSilenceTimer sets the deadline for a reminder that is written after delay. It needs the mutex.
func (o *outbound) restartSilenceTimer(delay time.Duration) {
	timeout := delay + o.delays.getTimeout(o.sender.isBulk)
	o.silentAt = time.Now().Add(timeout)
	o.silence.Reset(timeout)
}

func (o *outbound) closeConnection() {
	o.cancel(nil)
	<-o.writerDone
}

func (o *outbound) readReports() error {
	var reports [64]byte
	for {
		if _, err := o.connection.Read(reports[:]); err != nil {
			return err
		}
		o.handleReport()
	}
}

func (o *outbound) handleReport() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	o.delays.addSample(now.Sub(cmp.Or(o.remindedAt, now)))
	o.hasReport, o.isReportRequested, o.remindedAt = true, false, time.Time{}
	o.keepalive.Reset(keepaliveInterval)
	if o.isWriting {
		// A long write needs further reports.
		o.restartSilenceTimer(reminderDelay)
	} else {
		o.silence.Stop()
	}
	if o.cancelDial != nil {
		o.cancelDial()
		o.cancelDial = nil
		notify(o.sender.wake)
	}
}

func (o *outbound) isSilent() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.cancelDial != nil
}

func (o *outbound) startWrite(isKeepalive bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isWriting = true
	if !o.isReportRequested {
		o.isReportRequested = true
		o.restartSilenceTimer(reminderDelay)
		o.keepalive.Reset(reminderDelay)
	} else if isKeepalive && o.remindedAt.IsZero() {
		// The peer must answer this write. The timeout counts from now, because a stall of this process can have delayed it.
		o.remindedAt = time.Now()
		o.restartSilenceTimer(0)
	}
}

func (o *outbound) finishWrite() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isWriting = false
	if !o.isReportRequested {
		o.silence.Stop()
	}
}

func (o *outbound) writeMessages() error {
	l, writer := o.sender, bufio.NewWriterSize(o.connection, bufferSize)
	// The first keepalive makes the peer dial back at once. A bufio.Writer keeps its first error for Flush.
	writeMessage(writer, l.newKeepalive())
	var batch []message
	for {
		clear(batch)
		if batch = batch[:0]; !o.isSilent() {
			batch = l.takeQueue(batch)
		}
		l.mesh.sentMessages.Add(uint64(len(batch)))
		if len(batch) == 0 {
			select {
			case <-l.wake:
				continue
			case <-o.keepalive.C:
				batch = append(batch, l.newKeepalive())
			case <-o.ctx.Done():
				return o.ctx.Err()
			}
		}
		o.startWrite(len(batch[0].payload) == 0)
		for _, m := range batch {
			writeMessage(writer, m)
		}
		if err := writer.Flush(); err != nil {
			return err
		}
		o.finishWrite()
	}
}

func writeMessage(writer *bufio.Writer, m message) {
	header := binary.BigEndian.AppendUint32(writer.AvailableBuffer(), uint32(len(m.payload)))
	_, _ = writer.Write(append(header, m.sourcePort, m.destinationPort))
	_, _ = writer.Write(m.payload)
}
