package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/link"
)

const (
	// DialTimeout ends a handshake that has not completed.
	DialTimeout = 10 * time.Second

	retransmissionInterval = 100 * time.Millisecond
)

// flight is one step of the handshake: datagrams with these UDP payload sizes, each sent copyCount times.
type flight struct {
	sizes     []int
	copyCount int
}

// flights models STUN and the DTLS handshake. The dialer sends the even indexes until the next flight
// is complete. The acceptor answers each arrival that completes or repeats a flight.
var flights = [...]flight{
	{sizes: []int{280}, copyCount: 1}, // STUN binding request
	{sizes: []int{64}, copyCount: 1},  // STUN binding response
	{sizes: []int{170}, copyCount: 1}, // ClientHello
	{sizes: []int{700}, copyCount: 3}, // ServerHello to ServerHelloDone
	{sizes: []int{560}, copyCount: 1}, // Certificate to Finished
	{sizes: []int{75}, copyCount: 3},  // Finished
}

// handshake is an endpoint's progress through flights.
type handshake struct {
	// target, ticket and start are set on the dialer.
	target *Process
	ticket link.Identity
	start  time.Duration
	// sentFlight is the dialer's current flight.
	sentFlight uint8
	// receivedParts holds, for each flight, one bit for each datagram that has arrived.
	receivedParts [len(flights)]uint8
}

func (e *endpoint) sendDialerFlight(index uint8) {
	// The first flight is stateless, so it finds a node that starts or restarts during the dial.
	if index == 0 && (e.peer == nil || e.peer.host.isStopped) {
		if host := e.selectAcceptorHost(); host != nil {
			e.attachAcceptor(host)
		}
	}
	e.handshake.sentFlight = index
	if e.peer != nil {
		e.sendFlight(index)
	}
	e.scheduleEvent(e.host.kernel.now+retransmissionInterval, eventRetransmit).flight = index
}

// selectAcceptorHost picks a worker by the dialer's socket, as SO_REUSEPORT does.
func (e *endpoint) selectAcceptorHost() *Host {
	var workers []*Host
	for _, host := range e.handshake.target.hosts {
		if host.machine != nil {
			workers = append(workers, host)
		}
	}
	if len(workers) == 0 {
		return nil
	}
	socket := uint64(e.host.process.index)<<32 | uint64(e.host.port)<<16 | uint64(e.handshake.target.node)
	return workers[mixBits(e.host.kernel.seed, socket)%uint64(len(workers))]
}

func (e *endpoint) sendFlight(index uint8) {
	for range flights[index].copyCount {
		for part, size := range flights[index].sizes {
			delivery := e.transmitPacket(size)
			for _, arrival := range delivery.Arrivals[:delivery.Count] {
				scheduled := e.peer.scheduleEvent(arrival, eventHandshake)
				scheduled.flight, scheduled.part = index, uint8(part)
			}
		}
	}
}

func (e *endpoint) retransmitFlight(index uint8) {
	switch {
	case e.state != stateHandshaking || index != e.handshake.sentFlight:
	case e.host.kernel.now-e.handshake.start >= DialTimeout:
		e.failConnection()
	default:
		e.sendDialerFlight(index)
	}
}

func (e *endpoint) receiveFlightPart(index, part uint8) {
	e.handshake.receivedParts[index] |= 1 << part
	if e.state == stateClosed || e.handshake.receivedParts[index] != 1<<len(flights[index].sizes)-1 {
		return
	}
	switch isAcceptor := index%2 == 0; {
	case isAcceptor:
		e.sendFlight(index + 1)
		if int(index) == len(flights)-2 {
			e.openConnection()
		}
	case index != e.handshake.sentFlight+1:
	case int(index) == len(flights)-1:
		e.openConnection()
	default:
		e.sendDialerFlight(index + 1)
	}
}
