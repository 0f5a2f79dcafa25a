package bridge

import (
	"encoding/binary"
	"net"
	"sync/atomic"
	"time"

	"github.com/pion/ice/v4"

	"zuhra.academy/classroom/client"
)

const (
	// lastFlightInterval is DTLS's own timeout. If a repeated flight reaches ffmpeg after its handshake, ffmpeg waits for an incoming
	// packet before each one that it sends. With flightInterval, every longer round trip would cause that.
	lastFlightInterval = time.Second

	// RFC 6347, section 4.1.
	recordHeaderSize, recordEpochOffset, recordLengthOffset = 13, 3, 11
	contentChangeCipherSpec, contentHandshake               = 20, 22
)

// lastFlightConn drops the handshake's datagrams for lastFlightInterval after each Finished message.
type lastFlightConn struct {
	net.PacketConn
	// droppedUntil is a client.Instant.
	droppedUntil atomic.Int64
}

func (c *lastFlightConn) WriteTo(datagram []byte, destination net.Addr) (int, error) {
	if isHandshakeDatagram(datagram) && !c.admitHandshake(client.ReadClock(), datagram) {
		return len(datagram), nil
	}
	return c.PacketConn.WriteTo(datagram, destination)
}

func (c *lastFlightConn) admitHandshake(now client.Instant, datagram []byte) bool {
	if int64(now) < c.droppedUntil.Load() {
		return false
	}
	if hasFinishedMessage(datagram) {
		c.droppedUntil.Store(int64(now.Add(lastFlightInterval)))
	}
	return true
}

func isHandshakeDatagram(datagram []byte) bool {
	return len(datagram) > 0 && (datagram[0] == contentHandshake || datagram[0] == contentChangeCipherSpec)
}

// hasFinishedMessage relies on Finished being the only encrypted handshake message of DTLS 1.2, and the last of its flight.
func hasFinishedMessage(datagram []byte) bool {
	for len(datagram) >= recordHeaderSize {
		if datagram[0] == contentHandshake && binary.BigEndian.Uint16(datagram[recordEpochOffset:]) > 0 {
			return true
		}
		datagram = datagram[min(recordHeaderSize+int(binary.BigEndian.Uint16(datagram[recordLengthOffset:])), len(datagram)):]
	}
	return false
}

type lastFlightMux struct{ ice.UDPMux }

func (m lastFlightMux) GetConn(ufrag string, address net.Addr) (net.PacketConn, error) {
	conn, err := m.UDPMux.GetConn(ufrag, address)
	return &lastFlightConn{PacketConn: conn}, err
}
