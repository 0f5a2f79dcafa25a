package bridge

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"zuhra.academy/classroom/client"
)

const (
	// pollInterval applies while packets wait. A read that is blocked does not see a packet of the RTX stream.
	pollInterval = 2 * time.Millisecond
	// maxPacketLead spares a packet the wait for jitter alone.
	maxPacketLead = 20 * time.Millisecond
	// maxPacketSize is that of pion's sockets.
	maxPacketSize = 8192
)

type packetHandler func(packet *rtp.Packet, clock *captureClock, lostCount int)

// packetSequencer passes on a track's packets in order, once their capture times are known.
type packetSequencer struct {
	clock  captureClock
	buffer reorderBuffer
	handle packetHandler
	// held has the packets that wait while the clock may step, or until their capture time.
	held []heldPacket
}

type heldPacket struct {
	packet    *rtp.Packet
	lostCount int
}

func (s *packetSequencer) addPacket(now client.Instant, packet *rtp.Packet) {
	if len(packet.Payload) > 0 {
		s.clock.addArrival(now, packet.Timestamp)
	}
	s.buffer.addPacket(now, packet, func(packet *rtp.Packet, lostCount int) { s.held = append(s.held, heldPacket{packet, lostCount}) })
}

// releasePackets handles the packets that are due, and reports whether others wait for the clock or for a retransmission.
func (s *packetSequencer) releasePackets(now client.Instant) (isWaiting bool) {
	if !s.clock.decideStep(now) {
		return true
	}
	for ; len(s.held) > 0; s.held = s.held[1:] {
		// The timestamp of padding is arbitrary.
		packet := s.held[0].packet
		lead := s.clock.getCapture(packet.Timestamp).Sub(now)
		if len(packet.Payload) > 0 && lead > maxPacketLead && lead <= maxHeldDuration {
			return true
		}
		s.handle(packet, &s.clock, s.held[0].lostCount)
	}
	return len(s.buffer.packets) > 0 && now.Sub(s.buffer.gapSince) < s.buffer.timeout
}

// readPackets passes the packets of track to handle in order, until the session ends.
func (p *publisher) readPackets(track *webrtc.TrackRemote, clockRate int64, timeout time.Duration, handle packetHandler) {
	sequencer := packetSequencer{clock: captureClock{clockRate: clockRate}, buffer: reorderBuffer{timeout: timeout}}
	sequencer.handle = func(packet *rtp.Packet, clock *captureClock, lostCount int) {
		p.server.lostPackets.Add(uint64(lostCount))
		handle(packet, clock, lostCount)
	}
	for data := make([]byte, maxPacketSize); p.ctx.Err() == nil; {
		var deadline time.Time
		if sequencer.releasePackets(client.ReadClock()) {
			deadline = time.Now().Add(pollInterval)
		}
		_ = track.SetReadDeadline(deadline) // It fails only for a track without a stream, which pion does not announce.
		size, _, err := track.Read(data)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) {
			p.cancel(fmt.Errorf("read %s track: %w", track.Kind(), err))
			return
		}
		// Any other error is the deadline, or concerns one packet. One of an unknown payload type counts as padding.
		isUnknown := errors.Is(err, webrtc.ErrCodecNotFound)
		if packet := new(rtp.Packet); (err == nil || isUnknown) && packet.Unmarshal(slices.Clone(data[:size])) == nil {
			if isUnknown {
				packet.Payload = nil
			}
			sequencer.addPacket(client.ReadClock(), packet)
		}
	}
}
