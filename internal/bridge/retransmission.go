package bridge

import (
	"sync"

	"github.com/pion/interceptor"
	"github.com/pion/rtp"
)

const (
	// retransmissionRatio is the number of bytes that a viewer may request again for each byte of a track. 40% loss needs 0.67.
	retransmissionRatio     = 2
	maxRetransmissionCredit = retransmissionRatio * retransmissionHistorySize * maxRTPPayloadSize
	// packetOverhead makes a small packet cost its share of the work.
	packetOverhead = 200
)

// retransmissionLimiter drops what the NACK responder resends beyond retransmissionRatio. Register it before the responder.
type retransmissionLimiter struct{ interceptor.NoOp }

func (l *retransmissionLimiter) NewInterceptor(string) (interceptor.Interceptor, error) {
	return l, nil
}

func (*retransmissionLimiter) BindLocalStream(_ *interceptor.StreamInfo, writer interceptor.RTPWriter) interceptor.RTPWriter {
	return &retransmissionWriter{writer: writer}
}

type retransmissionWriter struct {
	writer interceptor.RTPWriter

	mutex                sync.Mutex
	hasStarted           bool
	newestSequenceNumber uint16
	creditBytes          int
}

func (w *retransmissionWriter) Write(header *rtp.Header, payload []byte, attributes interceptor.Attributes) (int, error) {
	if !w.admitPacket(header.SequenceNumber, len(payload)+packetOverhead) {
		return 0, nil
	}
	return w.writer.Write(header, payload, attributes)
}

func (w *retransmissionWriter) admitPacket(sequenceNumber uint16, size int) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case !w.hasStarted || int16(sequenceNumber-w.newestSequenceNumber) > 0:
		w.hasStarted, w.newestSequenceNumber = true, sequenceNumber
		w.creditBytes = min(w.creditBytes+retransmissionRatio*size, maxRetransmissionCredit)
	case w.creditBytes < size:
		return false
	default:
		w.creditBytes -= size
	}
	return true
}
