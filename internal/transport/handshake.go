package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"

	"zuhra.academy/classroom/internal/transport/dtlssrtp"
)

// runningHandshake is the loop's state for a connection in stateHandshaking.
type runningHandshake struct {
	machine *dtlssrtp.Handshake
	// isQueued is set while the connection is in the loop's computeQueue.
	isQueued bool
	// lastDatagram is the newest from the peer, who sends several copies of each.
	lastDatagram []byte
	// flight is repeated until the peer has answered it.
	flight      [][]byte
	computeTime time.Duration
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

func (l *Loop) getHandshakeCount(c *connection) (count *int, limit int) {
	if c.kind == kindAccepted {
		return &l.acceptedHandshakeCount, maxAcceptedHandshakeCount
	}
	return &l.dialedHandshakeCount, maxDialedHandshakeCount
}

// startHandshake moves c from stateChecking to stateHandshaking, unless too many handshakes run.
func (l *Loop) startHandshake(c *connection) {
	count, limit := l.getHandshakeCount(c)
	if *count >= limit {
		return
	}
	*count++
	h := &runningHandshake{}
	c.state, c.setup.handshake = stateHandshaking, h
	if c.kind == kindAccepted {
		// The ticket and setup.sendBudget replace the cookie exchange, which costs a round trip.
		h.machine = dtlssrtp.NewServer(c.setup.credentials)
		return
	}
	machine, flight, err := dtlssrtp.NewClient(c.setup.credentials)
	h.machine = machine
	l.handleFlight(c, flight, err)
}

// receiveHandshakeDatagram passes a copy of datagram to c's handshake, and queues its computation once the peer's flight is complete.
func (l *Loop) receiveHandshakeDatagram(c *connection, datagram []byte) {
	if c.state != stateHandshaking {
		l.countDrop(DropHandshakeLimit)
		return
	}
	h := c.setup.handshake
	if bytes.Equal(datagram, h.lastDatagram) {
		return
	}
	h.lastDatagram = bytes.Clone(datagram)
	if h.machine.AddDatagram(h.lastDatagram) != nil {
		l.closeConnection(c, notifyMachine)
	} else if !h.isQueued && h.machine.CanCompute() {
		h.isQueued, h.flight = true, nil
		l.computeQueue.addConnection(c)
	}
}

func (l *Loop) computeFlight(c *connection) {
	h, start := c.setup.handshake, l.now
	flight, err := h.machine.Compute()
	h.isQueued, h.computeTime = false, h.computeTime+l.readClock().Sub(start)
	l.handleFlight(c, flight, err)
}

// handleFlight acts on a result of c's handshake. flight may be empty.
func (l *Loop) handleFlight(c *connection, flight [][]byte, err error) {
	h := c.setup.handshake
	if keys := h.machine.GetKeys(); keys != nil {
		l.completeHandshake(c, keys, slices.Concat(flight...))
		return
	}
	if len(flight) > 0 {
		h.flight, c.setup.flightStart, c.setup.quietUntil = flight, l.now, 0
		l.sendFlight(c)
	}
	if err != nil {
		l.closeConnection(c, notifyMachine)
	}
}

func (l *Loop) sendFlight(c *connection) {
	c.setup.nextRepeat = l.now.Add(flightInterval)
	if l.now.Sub(c.setup.flightStart) >= fastCheckDuration {
		c.setup.nextRepeat = l.now.Add(slowFlightInterval)
	}
	for _, datagram := range c.setup.handshake.flight {
		copyCount := flightCopyCount
		if c.kind == kindAccepted {
			copyCount = min(copyCount, c.setup.sendBudget/len(datagram))
			c.setup.sendBudget -= copyCount * len(datagram)
			if copyCount == 0 {
				l.countDrop(DropAmplificationLimit)
			}
		}
		l.sendCopies(c, datagram, copyCount)
	}
}

func (l *Loop) stopHandshake(c *connection) {
	if c.setup != nil && c.setup.entry != nil {
		c.setup.entry.Remove()
	}
	if c.setup != nil && c.setup.handshake != nil {
		c.setup.handshake = nil
		count, _ := l.getHandshakeCount(c)
		*count--
	}
}

// completeHandshake opens c. finalFlight is a server's last datagram.
func (l *Loop) completeHandshake(c *connection, keys *dtlssrtp.Keys, finalFlight []byte) {
	send, sendErr := newSRTPCipher(keys.Send.Key[:], keys.Send.Salt[:])
	receive, receiveErr := newSRTPCipher(keys.Receive.Key[:], keys.Receive.Salt[:])
	if errors.Join(sendErr, receiveErr) != nil {
		l.closeConnection(c, notifyMachine)
		return
	}
	if c.kind == kindAccepted {
		l.backlog.AddCostSample(c.setup.handshake.computeTime)
	}
	l.stopHandshake(c)
	l.counters.completedHandshakes.Add(1)
	c.sender = srtpSender{srtpCipher: send, origin: l.now, ssrc: ServerSSRC, payloadType: defaultPayloadType}
	c.receiver = srtpReceiver{srtpCipher: receive}
	c.recordKeys, c.finalFlight = keys.Records, finalFlight
	c.state = stateOpen
	identity := c.setup.identity
	if c.kind == kindAccepted {
		c.setup.nextRepeat = l.now
		l.advanceSetup(c)
	} else {
		c.setup, c.nextCheck = nil, l.now.Add(consentInterval)
		delete(c.endpoint.unprovenAddresses, c.credential.node)
		c.sender.ssrc = rand.Uint32()
	}
	l.openConnection(c, identity)
}
