package bridge

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/transport/v5/packetio"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
	"zuhra.academy/classroom/internal/timeline"
	"zuhra.academy/classroom/internal/wire"
)

const (
	// maxStreamCount is twice the RTP and RTCP streams of an encoder with five layers and their retransmissions.
	maxStreamCount                = 48
	rtpBufferSize, rtcpBufferSize = 5 * wire.MaxPictureSize / 4, 32 << 10
	maxRTCPSize                   = 1500
	// rtcpCost is charged for each part of a compound packet, and each SSRC that the part names.
	rtcpCost = 200 * time.Microsecond
	// maxUnidentifiedCount is the number of packets within which an RTP stream must name its track.
	maxUnidentifiedCount = 1024
)

var (
	errTooManyStreams = fmt.Errorf("the peer uses more than %d RTP streams, RTCP streams and data channels", maxStreamCount)
	errRTCPRate       = errors.New("the peer exceeds its rate of RTCP packets")
)

// streamLimiter bounds the streams of one session. pion opens one for each SSRC that a packet names, and keeps it until the
// session ends. It is safe for concurrent use.
type streamLimiter struct {
	session     *session
	acceptsRTP  bool
	streamCount atomic.Int64

	mutex      sync.Mutex
	rtcpBudget timeline.Bucket
}

// admitStream ends the session at the limit.
func (l *streamLimiter) admitStream() bool {
	isAdmitted := l.streamCount.Add(1) <= maxStreamCount
	if !isAdmitted {
		l.session.cancel(errTooManyStreams)
	}
	return isAdmitted
}

func (l *streamLimiter) refuseDataChannel(channel *webrtc.DataChannel) {
	l.admitStream()
	_ = channel.Close() // It fails only if the session is ending.
}

// createBuffer implements webrtc.SettingEngine.BufferFactory.
func (l *streamLimiter) createBuffer(kind packetio.BufferPacketType, ssrc uint32) io.ReadWriteCloser {
	buffer := packetBuffer{packetio.NewBuffer()}
	if !l.admitStream() {
		_ = buffer.Close() // It never fails.
	}
	if kind == packetio.RTCPBufferPacket {
		buffer.SetLimitSize(rtcpBufferSize)
		return &rtcpBuffer{buffer, l}
	}
	buffer.SetLimitSize(rtpBufferSize)
	return &rtpBuffer{packetBuffer: buffer, limiter: l, ssrc: webrtc.SSRC(ssrc)}
}

type packetBuffer struct{ *packetio.Buffer }

func (b packetBuffer) Read(packet []byte) (int, error) {
	size, _, err := b.Buffer.Read(packet, nil)
	return size, err
}

type rtcpBuffer struct {
	packetBuffer
	limiter *streamLimiter
}

// Write drops a packet that would make the stream's reader fail. After an error, pion drops the rest of the compound packet.
func (b *rtcpBuffer) Write(packet []byte) (int, error) {
	b.limiter.mutex.Lock()
	isAdmitted := b.limiter.rtcpBudget.Take(client.ReadClock(), rtcpCost, inputBurst)
	b.limiter.mutex.Unlock()
	if !isAdmitted {
		return 0, errRTCPRate
	}
	if len(packet) <= maxRTCPSize {
		if _, err := rtcp.Unmarshal(packet); err == nil {
			return b.Buffer.Write(packet, nil)
		}
	}
	return len(packet), nil
}

type rtpBuffer struct {
	packetBuffer
	limiter     *streamLimiter
	ssrc        webrtc.SSRC
	packetCount int
}

func (b *rtpBuffer) Write(packet []byte) (int, error) {
	if !b.limiter.acceptsRTP {
		return 0, packetio.ErrFull
	}
	b.packetCount++
	if b.packetCount == maxUnidentifiedCount {
		// The caller must not wait for the peer connection's locks.
		go b.closeUnlessIdentified()
	}
	return b.Buffer.Write(packet, nil)
}

// closeUnlessIdentified ends pion's search for the stream's track, which retains any number of padding packets.
func (b *rtpBuffer) closeUnlessIdentified() {
	// Chromium probes the bandwidth with SSRC 0.
	isIdentified := b.ssrc == 0
	for _, receiver := range b.limiter.session.peer.GetReceivers() {
		for _, track := range receiver.Tracks() {
			isIdentified = isIdentified || track.SSRC() == b.ssrc || track.RtxSSRC() == b.ssrc
		}
	}
	if !isIdentified {
		_ = b.Close() // It never fails.
	}
}
