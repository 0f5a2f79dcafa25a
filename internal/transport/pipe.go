package transport

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
)

// handshakePipe is the net.PacketConn between a loop and pion/dtls.
//
// It also bounds the CPU that handshakes use. pion reads the next datagram only after it has computed
// and written its answer to the previous one, so the pipe holds one of cryptoSlots from the return of
// ReadFrom until the next call. Handshakes that wait for the network hold none.
type handshakePipe struct {
	isServer    bool
	inbound     chan []byte
	send        func(datagram []byte)
	cryptoSlots chan struct{}
	closed      chan struct{}
	// renumbersRepeats lets pion repeat the flights in place of the loop. A browser that is the DTLS server repeats its lost final
	// flight only for new record numbers.
	renumbersRepeats bool

	// lastOffered belongs to the loop's goroutine.
	lastOffered []byte
	// isWaitingForPeer is set while the handshake has answered every datagram that it was offered.
	isWaitingForPeer atomic.Bool

	mutex             sync.Mutex
	hasSlot, isClosed bool
	// computeTime is the time for which the handshake had held a slot before it last took one, at acquiredAt.
	computeTime time.Duration
	acquiredAt  time.Time
	// flight holds the datagrams written since the last read that pion answered.
	flight  [][]byte
	hasRead bool
	// serverRandom and finalFlight are captured from the datagrams that pass.
	serverRandom, finalFlight []byte
}

func newHandshakePipe(isServer bool, cryptoSlots chan struct{}, send func(datagram []byte)) *handshakePipe {
	return &handshakePipe{
		isServer: isServer, send: send, cryptoSlots: cryptoSlots,
		inbound: make(chan []byte, handshakeQueueSize), closed: make(chan struct{}),
	}
}

// offerDatagram queues a copy of datagram, unless it repeats the previous one. It returns false if the
// queue is full.
func (p *handshakePipe) offerDatagram(datagram []byte) bool {
	if bytes.Equal(datagram, p.lastOffered) {
		return true
	}
	datagram = bytes.Clone(datagram)
	select {
	case p.inbound <- datagram:
		p.lastOffered = datagram
		return true
	default:
		return false
	}
}

// acquireSlot waits for a slot, and returns false if the pipe closes first.
func (p *handshakePipe) acquireSlot() bool {
	select {
	case p.cryptoSlots <- struct{}{}:
	case <-p.closed:
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		<-p.cryptoSlots
		return false
	}
	p.hasSlot, p.hasRead, p.acquiredAt = true, true, time.Now()
	return true
}

func (p *handshakePipe) releaseSlot() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasSlot {
		p.hasSlot = false
		p.computeTime += time.Since(p.acquiredAt)
		<-p.cryptoSlots
	}
}

func (p *handshakePipe) getComputeTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeTime
}

// ReadFrom implements net.PacketConn.
func (p *handshakePipe) ReadFrom(buffer []byte) (int, net.Addr, error) {
	p.releaseSlot()
	p.isWaitingForPeer.Store(true)
	select {
	case datagram := <-p.inbound:
		p.isWaitingForPeer.Store(false)
		if p.acquireSlot() {
			if !p.isServer {
				p.captureServerRandom(datagram)
			}
			return copy(buffer, datagram), p.LocalAddr(), nil
		}
	case <-p.closed:
	}
	return 0, nil, net.ErrClosed
}

// WriteTo implements net.PacketConn. It holds back a server's final flight, which the loop sends once
// it has the keys for the SRTP that will follow. A closed pipe discards what is written.
func (p *handshakePipe) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	if p.isServer {
		p.captureServerRandom(datagram)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.isClosed || len(datagram) == 0:
	case p.isServer && protocol.ContentType(datagram[0]) == protocol.ContentTypeChangeCipherSpec:
		p.finalFlight = bytes.Clone(datagram)
	default:
		if p.hasRead {
			p.flight, p.hasRead = nil, false
		}
		p.flight = append(p.flight, bytes.Clone(datagram))
		p.send(datagram)
	}
	return len(datagram), nil
}

// captureServerRandom keeps the random of the first ServerHello, which always starts its datagram.
func (p *handshakePipe) captureServerRandom(datagram []byte) {
	const offset = recordlayer.FixedHeaderSize + handshake.HeaderLength + 2 // After the version.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.serverRandom == nil && startsWithMessage(datagram, handshake.TypeServerHello) && len(datagram) >= offset+handshake.RandomLength {
		p.serverRandom = bytes.Clone(datagram[offset:][:handshake.RandomLength])
	}
}

// startsWithMessage reports whether datagram's first record is a plaintext message of messageType.
func startsWithMessage(datagram []byte, messageType handshake.Type) bool {
	return len(datagram) > recordlayer.FixedHeaderSize &&
		protocol.ContentType(datagram[0]) == protocol.ContentTypeHandshake &&
		datagram[3] == 0 && datagram[4] == 0 && // Epoch 0.
		handshake.Type(datagram[recordlayer.FixedHeaderSize]) == messageType
}

// getRecordBody returns what follows the first record header of a datagram that startsWithMessage has accepted.
func getRecordBody(datagram []byte) []byte { return datagram[recordlayer.FixedHeaderSize:] }

// getFlight returns the datagrams of the last flight, which the caller must not modify.
func (p *handshakePipe) getFlight() [][]byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.flight
}

func (p *handshakePipe) getCaptures() (serverRandom, finalFlight []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.serverRandom, p.finalFlight
}

// Close implements net.PacketConn.
func (p *handshakePipe) Close() error {
	p.mutex.Lock()
	if !p.isClosed {
		p.isClosed = true
		close(p.closed)
	}
	p.mutex.Unlock()
	p.releaseSlot()
	return nil
}

// LocalAddr implements net.PacketConn. The loop knows the addresses; pion only needs a value.
func (*handshakePipe) LocalAddr() net.Addr { return &net.UDPAddr{} }

// SetDeadline implements net.PacketConn.
func (p *handshakePipe) SetDeadline(deadline time.Time) error { return p.SetReadDeadline(deadline) }

// SetReadDeadline implements net.PacketConn. pion sets one only to end the handshake's reader.
func (p *handshakePipe) SetReadDeadline(deadline time.Time) error {
	if deadline.IsZero() {
		return nil
	}
	return p.Close()
}

// SetWriteDeadline implements net.PacketConn. Writes never block.
func (*handshakePipe) SetWriteDeadline(time.Time) error { return nil }
