package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/transport/v5/packetio"
	"github.com/pion/webrtc/v4"
)

// videoPlayer is a connected WHEP viewer of one video track.
type videoPlayer struct {
	*peerPair
	track                *outputTrack
	packetCount          atomic.Int64
	newestSequenceNumber atomic.Uint32
}

func connectVideoPlayer(t *testing.T) *videoPlayer {
	player := &videoPlayer{peerPair: createPeerPair(t, false, false)}
	v := &viewer{session: player.session}
	requireSuccess(t, v.addTracks(0, true))
	player.track = v.video
	requireValue(player.remote.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo,
		webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly}))
	player.remote.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
		for packet, _, err := track.ReadRTP(); err == nil; packet, _, err = track.ReadRTP() {
			player.packetCount.Add(1)
			player.newestSequenceNumber.Store(max(player.newestSequenceNumber.Load(), uint32(packet.SequenceNumber)))
		}
	})
	player.connectPeers(t)
	player.waitForVideo(t)
	return player
}

func (p *videoPlayer) sendPacket() {
	p.track.writeFrame(&packetizedFrame{codec: webrtc.MimeTypeVP8, payloads: [][]byte{{0x10, 0x11}}})
}

func (p *videoPlayer) waitForVideo(t *testing.T) {
	t.Helper()
	previous := uint32(p.track.sequenceNumber)
	waitUntil(t, "new video arrives", func() bool {
		p.sendPacket()
		return p.newestSequenceNumber.Load() > previous
	})
}

// requestRetransmission sends a NACK of the newest 17 packets.
func (p *videoPlayer) requestRetransmission(t *testing.T) {
	requireSuccess(t, p.remote.WriteRTCP([]rtcp.Packet{&rtcp.TransportLayerNack{
		MediaSSRC: p.track.binding.Load().ssrc, Nacks: []rtcp.NackPair{{PacketID: p.track.sequenceNumber - 16, LostPackets: 0xffff}},
	}}))
}

func TestViewerThatNamesManySSRCsIsDisconnected(t *testing.T) {
	player, report := connectVideoPlayer(t), &rtcp.ReceiverEstimatedMaximumBitrate{}
	for ssrc := range uint32(255) {
		report.SSRCs = append(report.SSRCs, ssrc)
	}
	requireSuccess(t, player.remote.WriteRTCP([]rtcp.Packet{report}))
	waitUntil(t, "the session ends", func() bool { return errors.Is(context.Cause(player.ctx), errTooManyStreams) })
}

func TestRTPWithoutATrackIsNotRetained(t *testing.T) {
	pair := createPeerPair(t, true, false)
	for _, acceptsRTP := range []bool{false, true} {
		buffer := (&streamLimiter{session: pair.session, acceptsRTP: acceptsRTP}).createBuffer(packetio.RTPBufferPacket, 7)
		for range maxUnidentifiedCount - 1 {
			if _, err := buffer.Write([]byte{0}); (err == nil) != acceptsRTP {
				t.Fatalf("acceptsRTP is %t, and the error is %v", acceptsRTP, err)
			}
		}
		waitUntil(t, "the stream's packets are dropped", func() bool {
			_, err := buffer.Write([]byte{0})
			return err != nil
		})
	}
}

func TestRetransmissionsAreBoundedAndOutliveMalformedFeedback(t *testing.T) {
	player := connectVideoPlayer(t)
	first := player.track.sequenceNumber - uint16(player.packetCount.Load())
	for range 17 {
		player.sendPacket()
	}
	player.waitForVideo(t)
	// A NACK without an entry, and one that exceeds the reader's buffer.
	ssrc := player.track.binding.Load().ssrc
	for _, size := range []int{12, 2000} {
		packet := rtcp.RawPacket(make([]byte, size))
		copy(packet, requireValue(rtcp.Header{
			Count: rtcp.FormatTLN, Type: rtcp.TypeTransportSpecificFeedback, Length: uint16(size/4 - 1),
		}.Marshal()))
		binary.BigEndian.PutUint32(packet[8:], ssrc)
		requireSuccess(t, player.remote.WriteRTCP([]rtcp.Packet{&packet}))
	}
	initialCount := player.packetCount.Load()
	for range 50 {
		player.requestRetransmission(t)
		time.Sleep(10 * time.Millisecond)
	}
	waitUntil(t, "the packets are resent", func() bool { return player.packetCount.Load() >= initialCount+17 })
	// The margin covers the packets that were sent before the track was ready.
	limit := retransmissionRatio * int64(player.track.sequenceNumber-first+100)
	if count := player.packetCount.Load() - initialCount; count > limit {
		t.Errorf("%d packets were resent, expected at most %d", count, limit)
	}
}

func TestHonestViewerAtFortyPercentLossMeetsNoLimit(t *testing.T) {
	var writer retransmissionWriter
	limiter, feedback := packetLimiter{unitCost: viewerUnitCost}, append([]byte{0x81, 205}, make([]byte, 200)...)
	// A minute of 5 Mbit/s. Each loss, also of a retransmission, causes two requests.
	for index := range 60 * 500 {
		now := origin.Add(time.Duration(index) * 2 * time.Millisecond)
		writer.admitPacket(uint16(index), 1200)
		for range []int{2, 2, 0}[index%3] {
			if !limiter.admitPacket(now, feedback, netip.AddrPort{}) || !writer.admitPacket(uint16(index), 1200) {
				t.Fatalf("the repair of packet %d was refused", index)
			}
		}
	}
}

func TestPacketsAddressesAndRTCPSendersOfAPeerAreBounded(t *testing.T) {
	for _, step := range []struct{ portStep, ssrcStep, expectedCount int }{
		{0, 0, int(inputBurst / viewerUnitCost)}, {1, 0, maxAddressCount}, {0, 1, maxStreamCount},
	} {
		limiter, count := packetLimiter{unitCost: viewerUnitCost}, 0
		for index := range 10_000 {
			packet := binary.BigEndian.AppendUint32([]byte{0x80, 201, 0, 1}, uint32(index*step.ssrcStep))
			if limiter.admitPacket(origin, packet, netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index*step.portStep))) {
				count++
			}
		}
		if count != step.expectedCount {
			t.Errorf("step %+v: %d packets were admitted", step, count)
		}
	}
}

func TestSessionFollowsANATRebinding(t *testing.T) {
	player := connectVideoPlayer(t)
	player.socket.changePort()
	player.sendPacket()
	player.waitForVideo(t)
}

// failingListener fails once, and then returns conn.
type failingListener struct {
	net.Listener
	conn      net.Conn
	hasFailed bool
}

func (l *failingListener) Accept() (net.Conn, error) {
	if !l.hasFailed {
		l.hasFailed = true
		return nil, syscall.EMFILE
	}
	return l.conn, nil
}

func TestTCPListenerOutlivesAnErrorAndBoundsUnansweredConnections(t *testing.T) {
	for _, step := range []struct {
		isAnswered       bool
		size             int
		expectedLifetime time.Duration
	}{{false, 100, tcpAdmissionTimeout}, {false, 1 << 20, 0}, {true, 1 << 20, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			conn, err := tcpListener{&failingListener{conn: local}}.Accept()
			requireSuccess(t, err)
			defer conn.Close()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			go func() { _, _ = remote.Write(make([]byte, step.size)) }()
			if step.isAnswered {
				requireValue(conn.Write([]byte{0}))
			}
			start := time.Now()
			requireSuccess(t, conn.SetReadDeadline(start.Add(time.Hour)))
			if _, err := io.ReadAll(conn); time.Since(start) != step.expectedLifetime {
				t.Errorf("step %+v: reading ended after %v with the error %v", step, time.Since(start), err)
			}
		})
	}
}
