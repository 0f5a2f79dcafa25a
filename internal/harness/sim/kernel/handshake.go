package kernel

import (
	"time"

	"zuhra.academy/classroom/internal/link"
	"zuhra.academy/classroom/internal/transport/admission"
)

// The constants and the table in this file mirror internal/transport.
const (
	// DialTimeout ends a handshake that has not completed.
	DialTimeout = 10 * time.Second
	// IdleTimeout closes a connection on which neither a datagram nor a consent check has arrived.
	IdleTimeout = 30 * time.Second

	consentInterval = 2500 * time.Millisecond
	// A dialer that has had no answer for fastCheckDuration repeats its check at slowCheckInterval.
	fastCheckDuration, slowCheckInterval = time.Second, 200 * time.Millisecond
	// slowFlightInterval is the same for a DTLS flight.
	slowFlightInterval = 500 * time.Millisecond
	// Checks go on at slowCheckInterval during the handshake, and an answer counts for answerLifetime.
	answerLifetime = 5 * slowCheckInterval
	// finalFlightDuration is how long the acceptor repeats its last flight unless a datagram arrives.
	finalFlightDuration = 550 * time.Millisecond
	// amplificationFactor bounds the bytes that an acceptor sends during a handshake, per byte that it has received.
	amplificationFactor     = 3
	challengeInterval       = 20 * time.Millisecond
	challengeRepeatInterval = 2 * challengeInterval
	// challengeCost is the size of a challenge's copies.
	challengeCost      = 2 * (srtpOverhead + link.ProbeSize)
	maxCandidateBudget = 2 * link.MaxDatagramSize
)

// flight is a STUN or DTLS packet. Its content is not simulated.
type flight uint8

// Flights, in the order of a connection's life.
const (
	flightCheck flight = iota
	flightCheckResponse
	flightClientHello
	flightServerHello
	flightClientFinished
	flightServerFinished
	flightCloseAlert
	flightAddressNotice
	flightHandshakeFailure
	flightChallenge
	flightChallengeResponse
	flightRefusal
	flightAbandonment
)

// flightShapes gives each flight's UDP payload size, its copies per transmission, and the interval at
// which its sender repeats it.
var flightShapes = [...]struct {
	size, copyCount int
	interval        time.Duration
}{
	flightCheck:            {280, 1, 50 * time.Millisecond},
	flightCheckResponse:    {64, 1, 0},
	flightClientHello:      {170, 2, 100 * time.Millisecond},
	flightServerHello:      {700, 2, 100 * time.Millisecond},
	flightClientFinished:   {560, 2, 100 * time.Millisecond},
	flightServerFinished:   {75, 3, 100 * time.Millisecond},
	flightCloseAlert:       {39, 3, 0},
	flightAddressNotice:    {srtpOverhead, 3, 0},
	flightHandshakeFailure: {15, 1, 0},
	flightRefusal:          {72, 1, 0},
	flightAbandonment:      {284, 1, 0},

	flightChallenge:         {srtpOverhead + link.ProbeSize, 2, 0},
	flightChallengeResponse: {srtpOverhead + link.ProbeSize, 1, 0},
}

// handshake is an endpoint's progress through the flights.
type handshake struct {
	// target and ticket are set on the dialer.
	target *Process
	ticket link.Identity
	// current is the flight that the endpoint repeats, from the time start until before end.
	current    flight
	start, end time.Duration
	// checkAt is when a dialer that has had an answer sends its next check.
	checkAt time.Duration
	// hasMoved is set on a dialer whose address has changed since its ClientHello. The next answer to a check ends the dial.
	hasMoved bool
	// sendBudget is the number of bytes that an acceptor may still send. It ends the flights to a dialer that has closed.
	sendBudget int
	admissionState
}

// beginFlight sends f and repeats it until the handshake moves on.
func (e *endpoint) beginFlight(f flight) {
	// A dialer's checks need no state at the acceptor, so they find a node that starts or restarts during the dial.
	if e.identity == nil && (e.peer == nil || e.peer.host.isStopped) {
		if host := e.selectAcceptorHost(); host != nil {
			e.attachAcceptor(host)
		}
	}
	now, interval := e.host.kernel.now, flightShapes[f].interval
	if f != e.handshake.current {
		e.handshake.current, e.handshake.start, e.handshake.quietUntil = f, now, 0
	}
	e.sendFlight(f)
	if f == flightCheck && DialTimeout-(e.handshake.end-now) >= fastCheckDuration {
		interval = slowCheckInterval
	} else if f != flightCheck && now-e.handshake.start >= fastCheckDuration {
		interval = slowFlightInterval
	}
	e.scheduleEvent(now+interval, eventRetransmit).flight = f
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
	socket := uint64(e.host.process.index)<<32 | uint64(e.id)<<8 | uint64(e.host.port)
	return workers[mixBits(e.host.kernel.seed, socket)%uint64(len(workers))]
}

func (e *endpoint) sendFlight(f flight) {
	if e.peer == nil {
		return
	}
	if f == flightCheck && e.state == stateHandshaking {
		e.handshake.isStandby = e.host.hasStandbyDials
	}
	size, copyCount := flightShapes[f].size, flightShapes[f].copyCount
	if e.identity != nil && e.state == stateHandshaking {
		copyCount = min(copyCount, e.handshake.sendBudget/size)
		e.handshake.sendBudget -= copyCount * size
	}
	for range copyCount {
		delivery := e.transmitPacket(size)
		for _, arrival := range delivery.Arrivals[:delivery.Count] {
			packet := e.peer.scheduleEvent(arrival, eventFlight)
			packet.flight, packet.advice = f, e.handshake.advice
			if f == flightChallenge {
				packet.address = e.candidate
			}
		}
	}
}

func (e *endpoint) retransmitFlight(f flight) {
	switch {
	case e.state == stateClosed || f != e.handshake.current:
	case e.host.kernel.now < e.handshake.end && e.isQuiet():
		e.scheduleEvent(e.host.kernel.now+admission.TickInterval, eventRetransmit).flight = f
	case e.host.kernel.now < e.handshake.end:
		e.beginFlight(f)
		if now := e.host.kernel.now; e.identity == nil && f != flightCheck && now >= e.handshake.checkAt {
			e.handshake.checkAt = now + slowCheckInterval
			e.sendFlight(flightCheck)
		}
	case e.state == stateHandshaking:
		e.failConnection()
	}
}

func (e *endpoint) receiveFlight(f flight, advice time.Duration) {
	now, h := e.host.kernel.now, &e.handshake
	if e.state == stateClosed {
		return
	}
	e.lastArrival = now
	h.sendBudget += amplificationFactor * flightShapes[f].size
	switch {
	case f == flightCloseAlert && e.state == stateOpen, f == flightHandshakeFailure && e.state == stateHandshaking:
		e.failConnection()
	case h.hasMoved && f == flightCheckResponse:
		e.failConnection()
	case h.hasMoved:
	case f == flightCheck:
		e.answerCheck()
	case f == flightAbandonment:
		e.leaveBacklog()
	case f == flightRefusal && h.current == flightCheck, f == flightCheckResponse && h.current == flightClientHello && advice > 0:
		h.quietUntil, h.isRefused = now+advice, h.isRefused || f == flightRefusal
	case f == flightChallenge:
		e.sendFlight(flightChallengeResponse)
	default:
		e.advanceHandshake(f)
	}
}

// advanceHandshake answers a flight of the peer with the next one.
func (e *endpoint) advanceHandshake(f flight) {
	switch now, h := e.host.kernel.now, &e.handshake; {
	case f == flightClientHello && h.current == flightCheck:
		h.end = now + DialTimeout
		e.answerHello()
	case f == flightClientFinished && h.current == flightCheck:
		e.sendFlight(flightHandshakeFailure)
	case f == flightClientFinished && e.state == stateOpen:
		e.sendFlight(flightServerFinished)
	case f == flightClientFinished:
		h.end = now + finalFlightDuration
		e.beginFlight(flightServerFinished)
		e.openConnection()
	case e.identity != nil || f != h.current+1:
		// The remaining cases are the dialer's, on the answer to its current flight.
	case f == flightServerFinished:
		h.end = now
		e.openConnection()
	default:
		h.checkAt = max(h.checkAt, now+slowCheckInterval)
		e.beginFlight(f + 1)
	}
}

// maintainConnection expires an open connection, and sends the dialer's consent checks.
func (e *endpoint) maintainConnection() {
	switch now := e.host.kernel.now; {
	case e.state != stateOpen:
	case now-e.lastArrival > IdleTimeout:
		e.sendFlight(flightCloseAlert)
		e.failConnection()
	default:
		if e.identity == nil {
			e.sendFlight(flightCheck)
		}
		e.scheduleEvent(now+consentInterval, eventMaintenance)
	}
}
